// Package record is the evidence of a drill: what clients sent and got, what
// lay on the hosts' disks, and which faults were in force. It is kept as lines
// of JSON, so that records from many machines can be judged together.
//
// Nodes, groups and roots go by the first digits of their IDs.
package record

import (
	"slices"
	"time"
)

// Record is everything seen in one run. Each line of a file is a Record too,
// which holds one event.
type Record struct {
	Runs    []Run    `json:",omitempty"`
	Nodes   []Node   `json:",omitempty"`
	Faults  []Fault  `json:",omitempty"`
	Starts  []Start  `json:",omitempty"`
	Stores  []Store  `json:",omitempty"`
	Fetches []Fetch  `json:",omitempty"`
	Probes  []Probe  `json:",omitempty"`
	Sweeps  []Sweep  `json:",omitempty"`
	Lies    []Lie    `json:",omitempty"`
	Asks    []Ask    `json:",omitempty"`
	Seats   []Seats  `json:",omitempty"`
	Swaps   []Swap   `json:",omitempty"`
	Orders  []Order  `json:",omitempty"`
	Reports []Report `json:",omitempty"`
	Memory  []Memory `json:",omitempty"`
	Delays  []Delay  `json:",omitempty"`

	NameWrites []NameWrite `json:",omitempty"`
	NameReads  []NameRead  `json:",omitempty"`

	Storms      []Storm      `json:",omitempty"`
	Readings    []Reading    `json:",omitempty"`
	Inspections []Inspection `json:",omitempty"`
	Proofs      []Seats      `json:",omitempty"` // asked for often enough to see every proof
	Usage       []Usage      `json:",omitempty"`
	Work        []Work       `json:",omitempty"`
	Rebuilds    []Rebuild    `json:",omitempty"`
}

// Run is one stretch of load, and the terms that the swarm is held to.
type Run struct {
	Span
	K, N     int
	Deadline time.Duration
	Scrub    time.Duration // how long a host may take to read all that it holds
	Least    Least
	// Calm runs from the end of the last fault until the swarm had settled, or the
	// drill gave up. It is zero if the faults were not the drill's own.
	Calm Span `json:",omitzero"`
}

// Least is how much must happen for a run to count.
type Least struct {
	Deadlines       int
	Stores, Fetches int
}

// Role is what a node is.
type Role string

// The roles.
const (
	Host    Role = "host"
	Keeper  Role = "keeper"
	Gateway Role = "gateway"
)

// Node is one process of the swarm.
type Node struct {
	Name    string
	Role    Role
	Machine string `json:",omitempty"`
	Addr    string `json:",omitempty"`
	Region  string `json:",omitempty"`
	Dir     string `json:",omitempty"`
	NoEtcd  bool   `json:",omitempty"` // a keeper that is only a client of the others' etcd
	Joined  Time   `json:",omitempty"` // if that was after the start
	// Invitation is that of an invited host in a closed network. If any host has one, the others are guests.
	Invitation string `json:",omitempty"`
	// Side is that invitation's, from 1, if the network has sides.
	Side int `json:",omitempty"`
	// Space is what a host offers, in bytes, if the drill fills it. Its sweeps then have Sizes.
	Space int64 `json:",omitempty"`
}

// Outcome is how a request ended. The zero Outcome is success.
type Outcome struct {
	Code  string `json:",omitempty"` // one of the command line's, or Timeout
	Error string `json:",omitempty"`
}

// The codes that promises speak of.
const (
	NotFound    = "not_found"
	Unavailable = "unavailable"
	Busy        = "busy"
	Denied      = "denied"
	Timeout     = "timeout" // the client stopped waiting
	Stopped     = "stopped" // the drill ended a restore, or a store ended short of this part
)

// OK reports whether the request succeeded.
func (o Outcome) OK() bool { return o.Code == "" }

// Manner is how a client went about a store.
type Manner string

// The manners. An ordinary store has none.
const (
	Crowd     Manner = "crowd"     // one of many that store a new file at once
	Flood     Manner = "flood"     // one of far too many
	Vanished  Manner = "vanished"  // sent slots, and was never heard from again
	Hollow    Manner = "hollow"    // withheld a slot, and asked for the commit anyway
	Forged    Manner = "forged"    // sent slots that are not the file's
	Killed    Manner = "killed"    // died in mid-store, perhaps with its commit on the way
	Replayed  Manner = "replayed"  // used its ticket again afterwards
	Cold      Manner = "cold"      // stores a file that nobody reads until the end
	Deceived  Manner = "deceived"  // as cold, through a keeper that lies, and may not have committed it
	Guest     Manner = "guest"     // has a small quota
	Insisting Manner = "insisting" // stores a file that was lost, or whose content ID a forgery took first
	InParts   Manner = "in parts"  // stores one of a run's few large files, more than once
	Part      Manner = "part"      // is one part of a larger store
	Snapshot  Manner = "snapshot"  // has a term
	Twin      Manner = "twin"      // stores for good a file that is being stored with a term
	Published Manner = "published" // is one of a publisher's, who stays within the room that the swarm has
)

// Store is one attempt to store a file.
type Store struct {
	Span
	Outcome
	Manner Manner `json:",omitempty"`
	CID    string // worked out by the drill
	Root   string // likewise, under the network's code
	Size   int64
	Term   time.Duration `json:",omitempty"` // zero for a permanent file
	Acked  string        `json:",omitempty"` // the content ID that came back
	Copy   Copy          `json:",omitzero"`  // that the acknowledgement was for
	// Miscoded means that the slots of a forged store are the encoding of no file.
	Miscoded bool `json:",omitempty"`
	// Parts are the IDs of a large file's parts, each of which is a Store of its own. Root and Copy are then their list's.
	Parts    []string `json:",omitempty"`
	PartSize int64    `json:",omitempty"`
}

// CID returns the record's name for a file. A temporary one has its term added, since nothing that is owed of it may be met by, or asked of, a permanent twin.
func CID(cid string, term time.Duration) string {
	if term == 0 || cid == "" {
		return cid
	}
	return cid + " for " + term.String()
}

// Copy is where a client was told that its file lies. It is a claim, which the sweeps must bear out.
type Copy struct {
	Group  string
	Offset int64    // in the shelf's file, as a [Slot]'s is
	Hosts  []string // by index
}

// Fetch is one attempt to read a file, or a range of it.
type Fetch struct {
	Span
	Outcome
	Via            string
	Restore        bool `json:",omitempty"` // a part of one
	CID            string
	Offset, Length int64
	Received       int64  // bytes handed over, even if an error followed
	Got            string // their hash
	Want           string // the hash of as many of the true bytes
}

// ViaLiar is the Via of a client that knows of no keeper but one that lies.
const ViaLiar = "misled client"

// ViaKeepersOnly is the Via of a client that asks no host where a file is.
const ViaKeepersOnly = "keepers-only client"

// Probe is an attempt at something that must be refused.
type Probe struct {
	Span
	Outcome
	What string
	// Store is whether this was a store by an ordinary client, which is owed
	// the code Denied. Any refusal will do for the others.
	Store bool `json:",omitempty"`
	// Revoked is when the revocation of the key that was used was confirmed, if that is why it must be refused.
	Revoked Time `json:",omitempty"`
	// FromCatalog is whether the refusal rests on what a keeper wrote down during the span,
	// which a fault of the keepers, or of too many hosts, may prevent or undo.
	FromCatalog bool `json:",omitempty"`
}

// Slot is a slot that lies on a shelf and matches its root in every byte.
type Slot struct {
	Root   string
	Group  string
	Offset int64
	Index  int
	Term   time.Duration `json:",omitempty"` // of the entry that the root commits to
}

// Shelf is a shelf's file, by its name. It need not have a good slot.
type Shelf struct {
	Group string
	Index int
}

// Sweep is what changed on one host's disk at some moment of its span.
type Sweep struct {
	Span
	Host   string
	First  bool   `json:",omitempty"` // a new watch: whatever is not in Gained is lost
	Gained []Slot `json:",omitempty"`
	Lost   []Slot `json:",omitempty"`
	// Trashed and Emptied are Gained and Lost for the host's trash.
	Trashed []Slot `json:",omitempty"`
	Emptied []Slot `json:",omitempty"`
	// Made are the shelves that were not there at the last sweep. A first sweep cannot tell.
	Made []Shelf `json:",omitempty"`
	// Sizes are those that have changed.
	Sizes []Size `json:",omitempty"`
}

// Size is how much of a host's disk a shelf takes, in the trash or out of it. It is zero once the shelf has gone from there.
type Size struct {
	Shelf
	Trash bool `json:",omitempty"`
	Bytes int64
}

// Lie is one bad answer that a lying host really gave.
type Lie struct {
	At    Time
	Host  string
	Group string
	Proof bool `json:",omitempty"` // a wrong proof, rather than a bad read
}

// Ask is a hostile operator's request that a host prove a slot, which the host must then keep.
type Ask struct {
	Span
	Host string
	Slot Slot
}

// Seats is what the product said of a file's slots. It can only accuse it.
type Seats struct {
	Span
	CID     string
	Hosts   []string // by index; empty for a seat that nobody holds
	Doubted []int    `json:",omitempty"` // indexes not said to be held

	// The rest is for storms. K is zero unless every slot was listed.
	K      int    `json:",omitempty"`
	Files  int    `json:",omitempty"` // that the report stands for, since a group's files move together
	Size   int64  `json:",omitempty"` // of them all
	Proved []Time `json:",omitempty"` // by index, when each slot last passed a proof; zero for never
}

// Held reports whether the keepers count on a slot.
func (s Seats) Held(index int) bool { return !slices.Contains(s.Doubted, index) }

// Swap is a keeper's word that it has given a seat to a host. Only the simulator records them. They show
// the holders that came and went between two [Seats].
type Swap struct {
	At Time
	Shelf
	Host string
}

// Order is a keeper telling a host that the drill stands in for to rebuild a shelf, or asking how far it has come.
type Order struct {
	At Time
	Shelf
	Host string
}

// Report is what the product said of the swarm. It can only accuse it.
type Report struct {
	Span
	Banned      []string `json:",omitempty"`
	BanWaits    []string `json:",omitempty"` // would be banned, but for the pause in bans
	Silent      []string `json:",omitempty"` // or gone
	BannedShare float64  `json:",omitempty"` // of all bytes, held by the hosts that were banned within a day
	Proofs      int64
	Unlisted    int64 `json:",omitempty"` // slots that hosts keep and no packing list names

	Lost        int64    `json:",omitempty"` // slots that are to be rebuilt
	GivenUp     int64    `json:",omitempty"` // at most so many more are counted as retired or unprotected
	Retired     int64    `json:",omitempty"` // copies of files
	Moving      int64    `json:",omitempty"` // shelves
	Strays      int64    `json:",omitempty"` // shelves without a seat
	Stalled     bool     `json:",omitempty"` // it warns that proofs, verdicts or repairs are overdue
	Untried     bool     `json:",omitempty"` // it warns that complaints have no verdict
	Untimed     int      `json:",omitempty"` // it warns of so many shelves that were lost before the keepers started
	Incomplete  bool     `json:",omitempty"` // the catalog may be incomplete
	AwaitsHosts bool     `json:",omitempty"` // and it warns that hosts have yet to be heard
	AwaitsAdmin bool     `json:",omitempty"` // the keepers wait until hosts come back, or the admin runs end-wait
	Warnings    []string `json:",omitempty"`

	Files, Groups, Holes int64         `json:",omitempty"`
	Keepers              int           `json:",omitempty"`
	ProofLag             time.Duration `json:",omitempty"`
}

// Start is a node's process being started again, as opposed to woken or reconnected.
type Start struct {
	At   Time
	Node string
}

// Memory is the most that one process has had resident.
type Memory struct {
	At    Time
	Node  string
	Bytes int64
}

// Delay is the latest that a timer of the drill itself has fired so far. It excuses nothing.
type Delay struct {
	At   Time
	Late time.Duration
}
