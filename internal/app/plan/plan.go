// Package plan works out what a network of a given size asks of its volunteers
// and its keepers, and how safe its files are. It speaks of a swarm that has aged,
// which heals more slowly than a young one; `drill model` checks it.
package plan

import (
	"cmp"
	"errors"
	"math"
	"sort"
	"time"

	"github.com/ferrowood/holdfast/internal/app/plan/outages"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

const (
	day   = 24 * 60 * 60.0 // seconds
	month = 30 * day
	year  = 365 * day

	// most keeps every product of the inputs inside an int64.
	most = 1 << 62
)

// Network is a network that someone has in mind.
type Network struct {
	settings.Network
	Hosts    int
	Link     int64       // of the average host, in bytes a second; the slower way
	Spread   float64     // links lie within this many doublings of their middle
	Disk     int64       // that a host can read, in bytes a second
	Bytes    int64       // of files, before redundancy
	FileSize int64       // on average
	Churn    float64     // the share of hosts that leaves each day
	Outages  outages.Mix // from which hosts come back; Churn stands for its departures
	Sums     bool        // stand for most routine proofs
	Storms   float64     // a year, each taking a twentieth of the hosts
}

// Figures is what to expect of a [Network].
type Figures struct {
	Files     int64 `json:"files"`
	Groups    int64 `json:"groups"`
	HostBytes int64 `json:"host_bytes"`
	// HostSpace is what a host should offer for that and its reserve and, with outages, for its trash and its standbys.
	HostSpace int64 `json:"host_space"`
	// HostReserve is the part of that which stays empty for repairs.
	HostReserve int64 `json:"host_reserve"`

	Usable float64 `json:"usable_links"` // the share that can help in a storm
	// StormHeal is the forecast by which keepers admit stores.
	StormHeal float64 `json:"storm_heal_seconds"`
	Admitted  bool    `json:"admitted"`
	MostBytes int64   `json:"most_bytes"` // that these hosts would be let hold
	// IndexBinds means that it is the keepers' index that takes no more than that.
	IndexBinds bool  `json:"index_binds"`
	IndexBytes int64 `json:"index_bytes"` // of each keeper's disk

	// A host's traffic in 30 days, without its readers'.
	RepairBytes float64 `json:"monthly_repair_bytes"` // each way
	ProofBytes  float64 `json:"monthly_proof_bytes"`  // up

	Proofs     float64 `json:"proofs_per_second"`
	Keepers    int     `json:"keepers"`
	KeeperLink float64 `json:"keeper_bytes_per_second"`
	// Under sums, an epoch begins with the keepers of Merkle proofs, who take TaggingTime to read every file.
	KeepersUntagged int     `json:"keepers_until_tagged,omitempty"`
	TaggingTime     float64 `json:"tagging_seconds,omitempty"`

	YearlyLoss float64 `json:"yearly_loss"` // the odds of losing any file
	AtOnce     []Loss  `json:"at_once"`
}

func (n Network) validate() error {
	switch slots := float64(n.Bytes) / float64(n.FileSize) * float64(n.slots(1)); {
	case n.Hosts <= n.Code.N:
		return errors.New("a lost slot needs a new host, so there must be more hosts than n")
	case min(n.Link, n.Disk, n.FileSize) <= 0 || n.Bytes < n.FileSize:
		return errors.New("links, disks and files need a size, and the bytes must make at least one file")
	case !(n.Churn >= 0 && n.Churn <= 1 && n.Storms >= 0):
		return errors.New("churn is a share between 0 and 1, and storms cannot be negative")
	case !(n.Spread >= 0 && n.Spread <= 4):
		return errors.New("the spread of links is between 0 and 4 doublings")
	case n.FileSize > slot.MaxParts*slot.DefaultPartSize:
		return errors.New("a file may have 64 TiB at most")
	case n.entry().Validate() != nil:
		return n.entry().Validate()
	case slots*float64(n.entry().Layout().Span())*n.Code.ReadCost() > most || float64(n.Hosts)*float64(max(n.Link, n.Disk)) > most:
		return errors.New("that network is too large to reckon with")
	}
	return nil
}

// Figures works the network out.
func (n Network) Figures() (Figures, error) {
	if err := n.validate(); err != nil {
		return Figures{}, err
	}
	f := Figures{Files: n.Bytes / n.FileSize, MostBytes: n.mostFiles() * n.FileSize}
	held := n.holdings(f.Files)
	f.HostBytes, f.Groups = n.hostBytes(f.Files), n.groups(f.Files)
	perDay, _ := n.outageRate()
	f.HostReserve = int64(float64(f.HostBytes) * forecast.Reserve(1/float64(n.Hosts)))
	f.HostSpace = f.HostReserve + int64(float64(f.HostBytes)*(1+trashDays*perDay))
	_, f.Usable = n.helpers(f.Groups)
	f.IndexBinds, f.IndexBytes = (f.MostBytes/n.FileSize+1)*n.entriesEach() > forecast.MaxFiles, held.Files*forecast.IndexBytes

	heal := forecast.HealTime(n.Network, held)
	f.StormHeal, f.Admitted = heal.Seconds(), forecast.Admits(n.Network, held)

	n.addProofs(&f, held.Slots)
	f.RepairBytes = float64(f.HostBytes) * n.rebuilds() * month / day * n.Code.RepairCost()

	for _, share := range []float64{0.05, 0.10, 0.15, 0.20, 0.30, 0.40} {
		f.AtOnce = append(f.AtOnce, n.atOnce(share, f.Groups))
	}
	f.YearlyLoss = n.yearlyLoss(f.Groups, max(heal, time.Duration(n.Deadline)))
	if f.RepairBytes+f.ProofBytes >= float64(n.Link)*month {
		f.YearlyLoss = 1 // repair would fall ever further behind
	}
	return f, nil
}

// entriesEach returns how many entries a file is stored as: itself, or its parts and their list.
func (n Network) entriesEach() int64 {
	if n.FileSize <= slot.DefaultPartSize {
		return 1
	}
	return 2 + (n.FileSize-1)/slot.DefaultPartSize
}

// entry returns the average entry.
func (n Network) entry() slot.Entry {
	return slot.Entry{Code: n.Code, Size: n.FileSize / n.entriesEach()}
}

// slots returns how many slots some files have.
func (n Network) slots(files int64) int64 { return files * n.entriesEach() * int64(n.Code.N) }

func (n Network) holdings(files int64) forecast.Holdings {
	perDay, away := n.outageRate()
	slots, groups, up := n.slots(files), n.groups(files), float64(n.Hosts)*(1-away)
	stored := forecast.Stored{}.Plus(n.Code, slots, slots*n.entry().Layout().Span())
	hosts, usable := n.helpers(groups)
	for i, each := 0, up/float64(len(hosts)); i < len(hosts); i++ {
		hosts[i].Up, hosts[i].Disk = int64(each*float64(n.Link)*float64(hosts[i].Up)/average), int64(each*float64(n.Disk))
	}
	return forecast.Holdings{
		Stored: stored, Shelves: groups * int64(n.Code.N), Hosts: int64(n.Hosts), Outages: int64(min(perDay, 1) * float64(stored.Bytes)),
		Links: int64(usable * up * float64(n.Link)), Disks: int64(up * float64(n.Disk)), Helpers: forecast.Sum(n.Code, hosts),
	}
}

// mostFiles returns how many files the keepers would admit.
func (n Network) mostFiles() int64 {
	limit := min(math.MaxInt, most/int64(math.Ceil(n.Code.ReadCost()))/n.slots(1)/n.entry().Layout().Span())
	return int64(sort.Search(int(limit), func(files int) bool { return !forecast.Admits(n.Network, n.holdings(int64(files)+1)) }))
}

func (n Network) hostBytes(files int64) int64 {
	return n.slots(files) * n.entry().Layout().Span() / int64(n.Hosts)
}

func (n Network) groups(files int64) int64 {
	shelf := cmp.Or(n.ShelfSize, placement.ShelfSize(n.hostBytes(files), n.Link, n.Code.RepairCost(), n.Deadline.Move()))
	each := min(group.MaxFiles, 1+(shelf-1)/n.entry().Layout().Span())
	return 1 + (files*n.entriesEach()-1)/each
}
