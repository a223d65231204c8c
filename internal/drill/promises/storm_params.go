package promises

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"math"
	"time"

	"github.com/ferrowood/holdfast/internal/app/plan/outages"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// StormShape is what a swarm is filled with, and so cannot change when it is reused.
type StormShape struct {
	Hosts, Keepers, Regions int
	Deadline                time.Duration
	Code                    string // empty for the product's default
	K, N                    int
	Helpers                 int       // zero for the code's default
	MinSize, MeanSize       unit.Size // of the files that are not in LargeShare
	LargeShare              float64   // of the bytes, which lie in large files
	LargeMin, LargeMax      unit.Size // of those; zero for that of [LargeFiles]
	Scaled                  bool      // proofs, probes and round trips weigh as much as at the target
	Aged                    bool      `json:",omitempty"` // hosts are filled as churn leaves them
}

// Storm describes a storm. Times are in deadlines and traffic is in shares of
// the hosts' links, so that a scaled-down storm is still the same storm.
type Storm struct {
	StormShape
	Holdfast, Dir string
	Seed          uint64

	Weight    float64   // n/k of all files is what all links could send in this many deadlines, under any code
	ShelfSize unit.Size // zero for the target's proportion
	Space     unit.Size // that each host offers once the swarm is filled; zero for no limit

	Link         unit.Rate
	RoundTrip    time.Duration // added between any two machines
	Queue        unit.Size     // what Link buffers before it drops; a slow one, in proportion. With zero, only the hosts themselves keep to Link
	Unconfigured bool          // hosts are not told their limits
	SlowShare    float64       // of the hosts
	SlowSpeed    float64       // of Link
	SlowUntold   bool          // slow hosts are told that they have Link

	Calm   float64 // before the first loss
	Random float64 // the share of hosts that leaves; zero for one region
	Over   float64 // from the first departure to the last
	GiveUp float64 // after the first departure

	Reboots int // hosts that stay, and are each off for less than the grace in the storm

	Restores   int
	FetchShare float64 // of the swarm's upload
	StoreShare float64 // of its download, parity included
	// Only files up to these sizes are fetched and stored meanwhile. A few
	// percent of slow links, spent on large files, would be a dozen samples.
	FetchMax, StoreMax unit.Size

	// Outages, if set, names a mix of package outages. Hosts then go away as it says for some
	// Hours, which scale with the deadline, in place of the one loss that Random and Over describe.
	Outages string
	Hours   float64

	Liar bool // one host that stays sends rebuilders wrong shares or, with Outages, starves its readers
}

// QuickStorm is a light storm that is over in about a minute, on 1 GB of disk.
func QuickStorm() Storm {
	p := TrueWeightStorm()
	p.Hosts, p.Deadline, p.Link, p.Weight, p.MeanSize = 60, 30*time.Second, 4*unit.Mbit, 1, 512*unit.KiB
	return p
}

// TrueWeightStorm is the target's storm with its deadline and its links scaled
// down. It takes 23 GB of disk.
func TrueWeightStorm() Storm {
	return Storm{
		StormShape: StormShape{
			Hosts: 100, Keepers: 1, Regions: 20, Deadline: 3 * time.Minute,
			K: 8, N: 24, MinSize: 64 * unit.KiB, MeanSize: 2 * unit.MiB,
		},
		Weight: 6.7, // 150 GB on 100 Mbit/s and 30 minutes
		Link:   1500 * unit.Kbit, SlowShare: 0.05, SlowSpeed: 0.2,
		Queue: 192 * unit.KiB, // TCP counts in packets, so this is not scaled: 16 ms of the target's link
		Calm:  0.5, Over: 1.0 / 3, GiveUp: 20,
		Restores: 3, FetchShare: 0.02, StoreShare: 0.01, FetchMax: 256 * unit.KiB, StoreMax: 256 * unit.KiB,
	}
}

func (p Storm) validate() error {
	if _, err := outages.Named(p.Outages); err != nil && p.Outages != "" {
		return err
	}
	switch {
	case p.Outages != "" && !(p.Hours > 0):
		return errors.New("--hours must be above zero")
	case p.Outages != "" && p.Queue > 0:
		return errors.New("--outages takes --queue 0, since the links of hosts that join later would have no cap")
	case p.Queue == 0 && (p.Unconfigured || p.SlowUntold || p.Restores > 0):
		return errors.New("with --queue 0 nothing caps a link, which --unconfigured, --slow-untold and --restores need")
	case p.Deadline <= 0 || p.Link < unit.Kbit || p.Weight <= 0 || p.Calm <= 0 || p.GiveUp <= 0 || p.Regions <= 0:
		return errors.New("--deadline, --link, --weight, --calm, --give-up and --regions must be above zero")
	case p.K <= 0 || p.N <= p.K:
		return errors.New("--k must be above zero and below --n")
	case min(p.Random, p.Over, p.SlowShare, p.FetchShare, p.StoreShare) < 0 || p.SlowShare > 1 || p.slowLink() <= 0:
		return errors.New("shares lie between 0 and 1, and --slow-speed above zero")
	case !(p.LargeShare >= 0 && p.LargeShare <= 1):
		return errors.New("--large-share lies between 0 and 1")
	case p.largeFiles().Min <= 0 || p.largeFiles().Max < p.largeFiles().Min:
		return errors.New("--large-max must be at least --large-min, and that above zero")
	case p.Reboots < 0 || p.Reboots > 0 && p.Reboots >= p.Hosts-p.leaving():
		return errors.New("--reboots must be fewer than the hosts that stay, and not below zero")
	case p.Restores < 0 || p.Restores > 250:
		return errors.New("--restores lies between 0 and 250")
	case p.MinSize <= 0 || min(p.MeanSize, p.FetchMax, p.StoreMax) < p.MinSize:
		return errors.New("--mean-size, --fetch-max and --store-max must be at least --min-size, and that above zero")
	case p.Hosts-p.leaving() < p.N:
		return errors.New("fewer than n hosts would be left, so nothing could heal; add --hosts or lose fewer")
	}
	_, err := p.settings().Network()
	return err
}

// leaving is the most hosts that the storm takes.
func (p Storm) leaving() int {
	if p.Random > 0 {
		return max(1, p.shareOfHosts(p.Random))
	}
	return (p.Hosts + p.Regions - 1) / p.Regions
}

func (p Storm) shareOfHosts(share float64) int { return int(math.Round(share * float64(p.Hosts))) }

func (p Storm) deadlines(n float64) time.Duration { return time.Duration(n * float64(p.Deadline)) }

func (p Storm) slowLink() unit.Rate { return unit.Rate(float64(p.Link) * p.SlowSpeed) }

// allLinks is the bytes a second that the swarm could send, or receive.
func (p Storm) allLinks() float64 { return float64(p.Hosts) * float64(p.Link) / 8 }

// fileShare is the part of all slots' bytes that is not parity.
func (p Storm) fileShare() float64 { return float64(p.K) / float64(p.N) }

// code is that of the swarm's files. p must be valid.
func (p Storm) code() erasure.Code {
	network, _ := p.settings().Network()
	return network.Code
}

// slotScale is how many times longer a slot is than a kth of its file.
func (p Storm) slotScale() float64 { return p.code().DiskCost() * p.fileShare() }

// slotBytes is what the full swarm holds, if a slot is a kth of its file.
func (p Storm) slotBytes() float64 { return p.allLinks() * p.deadlines(p.Weight).Seconds() }

// FullShelf returns the size at which groups are sealed. Keepers that know of no
// link cannot size shelves for one. The target's 256 MiB are an 84th of what its
// link sends in a deadline.
func (p Storm) FullShelf() unit.Size {
	return cmp.Or(p.ShelfSize, max(p.Link.In(p.Deadline)/84, 256*unit.KiB))
}

// swarm returns the options for a swarm whose hosts are told of this link.
func (p Storm) swarm(link unit.Rate) swarm.Options {
	s := p.settings()
	return swarm.Options{
		Holdfast: p.Holdfast, Dir: p.Dir, Hosts: p.Hosts, Keepers: p.Keepers, Regions: p.Regions,
		Deadline: p.Deadline, Link: link, ShelfSize: p.FullShelf(), Code: p.Code, K: p.K, N: p.N, Helpers: p.Helpers,
		Period: s.Period, ProbePeriod: s.ProbePeriod,
	}
}

func (p Storm) String() string {
	return fmt.Sprintf("%d hosts on %v, deadline %v, %s %d-of-%d, seed %d", p.Hosts, p.Link, p.Deadline, cmp.Or(p.Code, "default code"), p.K, p.N, p.Seed)
}

// LargeFiles are as small as the target's large files come, since one slot of them already takes a drill's link a twentieth of the deadline.
var LargeFiles = load.Mix{Min: int64(8 * unit.MiB), Max: int64(16 * unit.MiB)}

func (p Storm) largeFiles() load.Mix {
	return load.Mix{Min: cmp.Or(int64(p.LargeMin), LargeFiles.Min), Max: cmp.Or(int64(p.LargeMax), LargeFiles.Max)}
}

// archivePart is so many bytes of files of one mix.
type archivePart struct {
	mix   load.Mix
	bytes float64
}

func (p Storm) archiveParts() []archivePart {
	total := p.slotBytes() * p.fileShare()
	return []archivePart{{load.MixWithMean(int64(p.MinSize), int64(p.MeanSize)), total * (1 - p.LargeShare)}, {p.largeFiles(), total * p.LargeShare}}
}

// archive returns the files that fill the swarm.
func (p Storm) archive(log *log.Logger) (files []load.File) {
	rng := load.NewRand(p.Seed, fillStream)
	for _, part := range p.archiveParts() {
		files = append(files, part.mix.Fill(rng, int64(part.bytes))...)
	}
	if p.LargeShare > 0 {
		files = shuffled(rng, files)
	}
	log.Printf("filling %d hosts with %d files: %.1f GB on disk", p.Hosts, len(files), p.slotBytes()*p.slotScale()/1e9)
	return files
}
