package wire

import (
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
)

// What a keeper tells the dashboard. Unlike [Status], no reply grows with the swarm.
var (
	// Overview sums up the swarm, now and over the last two deadlines.
	Overview = Call[None, SwarmOverview]{Path: "/v1/overview", Class: Control, Limit: 1 << 20}
	// LastOverview is to [Overview] as [LastStatus] is to [Status].
	LastOverview = Call[None, SwarmOverview]{Path: "/v1/last-overview", Class: Control, Limit: Overview.Limit}
	// ListHosts returns one page of hosts, the troubled ones first.
	ListHosts = Call[HostQuery, HostList]{Path: "/v1/hosts", Class: Control, Limit: 1 << 20}
	// StatHost reports on one host. An unknown one is NotFound.
	StatHost = Call[identity.ID, HostDetail]{Path: "/v1/host", Class: Control, Limit: 1 << 20}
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
	Report   SwarmReport // without its hosts
	Settings settings.Network
	Age      time.Duration // when it was sent. In a great storm a keeper makes few
	Now      Sample
	History  []Sample // oldest first, ending with Now; it begins when that keeper did

	// Spare counts the files by how many more slots each could lose and still
	// be read. The slots of silent hosts count as lost.
	Spare      []int64
	Unreadable int64 // files with fewer than k slots in reach

	Hosts       Headcount
	FormerHosts int      // not counted elsewhere: gone or banned for longer than a full history, and holding nothing
	Regions     []Region // the most troubled first
	MoreRegions int      // that were left out
	Keepers     []KeeperReport
}

// Sample is the figures that are worth following over time.
type Sample struct {
	_         struct{} `cbor:",toarray"`
	UnixMS    int64
	Lost      int64         // slots waiting to be rebuilt
	AtRisk    int64         // slots on silent hosts, inside the grace
	Oldest    time.Duration // since the oldest of either was lost
	Floor     time.Duration // the least that the links need to rebuild them all
	ProofRate float64       // checked a second, by all keepers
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
	Name  string
	Hosts Headcount
}

// KeeperReport is one keeper that is at work, or a member that should be.
type KeeperReport struct {
	Peer    Peer
	Member  bool
	Down    bool
	Resting string // why it asks the others to do its work, if it does
	Hosts   int
}

// HostQuery picks out hosts. Its zero value picks all.
type HostQuery struct {
	Region   *string // nil for any; hosts need not give one
	Standing Standing
	Prefix   string // of the ID or the address
	Page     int    // from zero
}

// HostList is a page of the hosts that a query picked.
type HostList struct {
	Total int
	Hosts []HostReport
}

// HostDetail is what the keepers know of one host.
type HostDetail struct {
	Host        HostReport
	Keeper      Peer
	SinceMS     int64 // when it took its standing
	HeardMS     int64 // when it last answered a ping; zero if not known
	Strikes     int   // recent lies
	Convictions int   // recent complaints that were upheld

	// Its own word.
	Free, Up, Down int64
	Building       int

	Slots, Bytes int64         // on all its shelves
	Shelves      []ShelfReport // the troubled ones first
}

// ShelfReport is one shelf in a [HostDetail].
type ShelfReport struct {
	ID           group.ShelfID
	Slots, Bytes int64
	State        string // held, suspect or lost
	ProofMS      int64  // when it last passed; zero if not known
}
