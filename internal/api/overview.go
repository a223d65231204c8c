package api

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// What a keeper tells the dashboard. Unlike [Status], no reply grows with the swarm.
var (
	// Overview sums up the swarm, now and over the last two deadlines.
	Overview = rpc.Call[rpc.None, SwarmOverview]{Path: "/v1/overview", Class: rpc.Control, Limit: 1 << 20, RequestLimit: rpc.SmallMessage}
	// LastOverview is to [Overview] as [LastStatus] is to [Status].
	LastOverview = rpc.Call[rpc.None, SwarmOverview]{Path: "/v1/last-overview", Class: rpc.Control, Limit: Overview.Limit, RequestLimit: rpc.SmallMessage}
	// ListHosts returns one page of hosts, the least healthy first.
	ListHosts = rpc.Call[HostQuery, HostList]{Path: "/v1/hosts", Class: rpc.Control, Limit: 1 << 20, RequestLimit: rpc.SmallMessage}
	// StatHost reports on one host. An unknown one is NotFound.
	StatHost = rpc.Call[identity.ID, HostDetail]{Path: "/v1/host", Class: rpc.Control, Limit: 1 << 20, RequestLimit: rpc.SmallMessage}
)

// The bounds on those replies.
const (
	MaxRegions = 24  // in an overview
	MaxSamples = 240 // in its history
	HostsAPage = 50
	MaxShelves = 48 // in a host's detail
)

// Standings lists them all, from best to worst.
var Standings = []Standing{Good, Slow, Leaving, Silent, Gone, Banned}

// SwarmOverview is the swarm as one keeper last saw it.
type SwarmOverview struct {
	Report   SwarmReport      `cbor:"1,keyasint"` // without its hosts
	Settings settings.Network `cbor:"2,keyasint"`
	Age      time.Duration    `cbor:"3,keyasint"` // when it was sent. In a great storm a keeper makes few
	Now      Sample           `cbor:"4,keyasint"`
	History  []Sample         `cbor:"5,keyasint"` // oldest first, ending with Now; it begins when that keeper did

	// Spare counts the files by how many more slots each could lose and still
	// be read. The slots of silent hosts count as lost.
	Spare      []int64 `cbor:"6,keyasint"`
	Unreadable int64   `cbor:"7,keyasint"` // files with fewer than k slots in reach
	// FullSpare has, for each count in Spare, the largest n−k of those files. See [SwarmOverview.WhenWhole].
	FullSpare []int `cbor:"13,keyasint,omitempty"`
	Slots     int64 `cbor:"14,keyasint,omitempty"` // of all files, each under its own code

	Hosts         Headcount      `cbor:"8,keyasint"`
	DepartedHosts int            `cbor:"9,keyasint"`  // not counted elsewhere: gone or banned for longer than a full history, and holding nothing
	Regions       []Region       `cbor:"10,keyasint"` // the least healthy first
	MoreRegions   int            `cbor:"11,keyasint"` // that were left out
	Keepers       []KeeperReport `cbor:"12,keyasint"`
}

// WhenWhole returns the most slots that any of the files with so many to spare could lose if it were whole.
// If there is no such file, it goes by the code for new files.
func (o SwarmOverview) WhenWhole(spare int) int {
	if spare >= 0 && spare < len(o.FullSpare) && o.FullSpare[spare] > 0 {
		return o.FullSpare[spare]
	}
	return o.Settings.Code.N - o.Settings.Code.K
}

// Weakest returns how many more slots the weakest readable file could lose, or -1 if there is no such file.
// That is the file with the smallest part of its spare slots left, since codes differ.
func (o SwarmOverview) Weakest() int {
	least := -1
	for spare, files := range o.Spare {
		if files > 0 && (least < 0 || spare*o.WhenWhole(least) < least*o.WhenWhole(spare)) {
			least = spare
		}
	}
	return least
}

// Sample is the figures that are worth following over time.
type Sample struct {
	UnixMS    int64         `cbor:"1,keyasint"`
	Lost      int64         `cbor:"2,keyasint"` // slots waiting to be rebuilt
	AtRisk    int64         `cbor:"3,keyasint"` // slots on silent hosts, inside the grace
	Oldest    time.Duration `cbor:"4,keyasint"` // since the oldest of either was lost
	Floor     time.Duration `cbor:"5,keyasint"` // the least that the links need to rebuild them all
	ProofRate float64       `cbor:"6,keyasint"` // checked a second, by all keepers
}

// Headcount is how many hosts have each standing.
type Headcount map[Standing]int

// Total returns how many there are in all.
func (h Headcount) Total() (n int) {
	for _, count := range h {
		n += count
	}
	return n
}

// Region is the hosts that gave one label. They chose it: trust it nowhere.
type Region struct {
	Name  string    `cbor:"1,keyasint"`
	Hosts Headcount `cbor:"2,keyasint"`
}

// KeeperReport is one keeper that is at work, or a member that should be.
type KeeperReport struct {
	Peer    rpc.Peer `cbor:"1,keyasint"`
	Member  bool     `cbor:"2,keyasint"`
	Down    bool     `cbor:"3,keyasint"`
	Resting string   `cbor:"4,keyasint"` // why it asks the others to do its work, if it does
	Hosts   int      `cbor:"5,keyasint"`
}

// HostQuery picks out hosts. Its zero value picks all.
type HostQuery struct {
	Region   *string  `cbor:"1,keyasint"` // nil for any; hosts need not give one
	Standing Standing `cbor:"2,keyasint"`
	Prefix   string   `cbor:"3,keyasint"` // of the ID
	Page     int      `cbor:"4,keyasint"` // from zero
}

// HostList is a page of the hosts that a query picked.
type HostList struct {
	Total int          `cbor:"1,keyasint"`
	Hosts []HostReport `cbor:"2,keyasint"`
}

// HostDetail is what the keepers know of one host.
type HostDetail struct {
	Host        HostReport `cbor:"1,keyasint"`
	Keeper      rpc.Peer   `cbor:"2,keyasint"`
	SinceMS     int64      `cbor:"3,keyasint"` // when it took its standing
	HeardMS     int64      `cbor:"4,keyasint"` // when it last answered a ping; zero if not known
	Lies        int        `cbor:"5,keyasint"` // recent lies
	FailedReads int        `cbor:"6,keyasint"` // recent complaints that were upheld

	// Its own word.
	Free     int64 `cbor:"7,keyasint"`
	Up       int64 `cbor:"8,keyasint"`
	Down     int64 `cbor:"9,keyasint"`
	Building int   `cbor:"10,keyasint"`

	Slots   int64         `cbor:"11,keyasint"`
	Bytes   int64         `cbor:"12,keyasint"` // on all its shelves
	Shelves []ShelfReport `cbor:"13,keyasint"` // the least healthy first

	Standbys int `cbor:"600,keyasint,omitempty"` // which are not among those
}

// ShelfReport is one shelf in a [HostDetail].
type ShelfReport struct {
	ID      group.ShelfID `cbor:"1,keyasint"`
	Slots   int64         `cbor:"2,keyasint"`
	Bytes   int64         `cbor:"3,keyasint"`
	State   string        `cbor:"4,keyasint"` // held, suspect or lost
	ProofMS int64         `cbor:"5,keyasint"` // when it last passed; zero if not known
}
