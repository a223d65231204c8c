package wire

import (
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/slot"
)

// What a host answers. Every call may be repeated without harm.
var (
	// Ping is the heartbeat. Keepers call hosts, not the reverse, since a host
	// that cannot be called is no use to readers either.
	Ping = Call[PingRequest, Vitals]{Path: "/v1/ping", From: identity.Keeper, Class: Control, Limit: withRevoked, ReplyLimit: maxVitals}
	// PingForMark is a Ping whose request has AskMark, and whose reply may so be large.
	PingForMark = Call[PingRequest, Vitals]{Path: Ping.Path, From: Ping.From, Class: Ping.Class, Limit: Ping.Limit}
	// Probe asks a witness, host or keeper, which of some hosts it can reach.
	Probe = Call[ProbeRequest, []bool]{Path: "/v1/probe", From: identity.Keeper, Class: Control}
	// Echo is how a witness finds out.
	Echo = Call[None, None]{Path: "/v1/echo", Class: Control}
	// Distrust has a host remember a list of revoked keys, on disk before it returns.
	Distrust = Call[identity.Signed[identity.Revocations], None]{Path: "/v1/distrust", From: identity.Keeper, Class: Control, Limit: identity.MaxRevoked}
	// AdoptSet has a host take up a set if it is newer, on disk before it returns.
	AdoptSet = Call[identity.SignedSet, None]{Path: "/v1/set/adopt", From: identity.Keeper, Class: Control}
	// Prove answers a challenge. A missing shelf is NotFound.
	Prove = Call[Challenge, Answer]{Path: "/v1/prove", From: identity.Keeper, Class: Control, Limit: 16 << 20}
	// Verify is an operator's own challenge. It takes its turn, or is Busy.
	Verify = Call[Challenge, Answer]{Path: "/v1/verify", From: identity.Operator, Class: Read, Limit: 1 << 20}

	// OpenShelf makes an empty shelf, on disk before it returns.
	OpenShelf = Call[identity.Signed[group.Label], None]{Path: "/v1/open", From: identity.Keeper, Class: Control}
	// PutSlot stores a slot for each place of a ticket, sent as slot.Head and then
	// the body, on an open shelf. A missing or sealed shelf is a Conflict. The caller
	// is the one whom the ticket names: an operator, or a keeper that tests the host.
	PutSlot = Upload[SlotUpload, None]{Path: "/v1/put", Class: Store}
	// SealShelf puts the packing list on a shelf and frees what it omits. An
	// empty list removes the shelf. A missing shelf is NotFound.
	SealShelf = Call[SealOrder, None]{Path: "/v1/seal", From: identity.Keeper, Class: Control, Limit: 1 << 20}

	// Inventory lists a host's shelves.
	Inventory = Call[None, []Holding]{Path: "/v1/inventory", From: identity.Keeper, Class: Control, Limit: 16 << 20}
	// Describe reads out what a shelf says of itself.
	Describe = Call[group.ShelfID, Description]{Path: "/v1/describe", From: identity.Keeper, Class: Control, Limit: 1 << 20}
	// ListDamage returns the offsets of the slots that a host knows to be damaged on a
	// shelf. A negative one stands for any other part of it.
	ListDamage = Call[group.ShelfID, []int64]{Path: "/v1/damage", From: identity.Keeper, Class: Control, Limit: 64 << 10}

	// Rebuild starts a rebuild and returns at once, or refuses as Busy. Good
	// slots already on the shelf are kept, and a rebuild of it that is under
	// way goes on with the new label and sources.
	Rebuild = Call[RebuildOrder, None]{Path: "/v1/rebuild", From: identity.Keeper, Class: Control, Limit: 1 << 20}
	// AwaitRebuild returns when a rebuild ends or the wait is over. One that
	// the host does not know, as after a restart, is NotFound.
	AwaitRebuild = Call[RebuildWait, Progress]{Path: "/v1/rebuild/await", From: identity.Keeper, Class: Control, Limit: 1 << 20}
	// ShowOrders returns the labels of the rebuilds in [Vitals.Building], in the same order.
	ShowOrders = Call[None, []identity.Signed[group.Label]]{Path: "/v1/rebuild/orders", From: identity.Keeper, Class: Control, Limit: 64 << 10}
	// EndRebuild stops a rebuild, or forgets a finished one. The shelf stays.
	EndRebuild = Call[RebuildEnd, None]{Path: "/v1/rebuild/end", From: identity.Keeper, Class: Control}

	// Try has a host read from another as any reader would. Its finding is
	// only its word, and at most has the keeper make the same read.
	Try = Call[Trial, Finding]{Path: "/v1/try", From: identity.Keeper, Class: Control}
)

// maxVitals is the limit of the usual answer to a ping, which has about 20 bytes for
// each shelf that is damaged or being built.
const maxVitals = 16 << 10

// withRevoked is the limit of a small message that carries an [identity.Revoked].
const withRevoked = smallMessage + identity.MaxRevoked

// None is an empty message.
type None struct{}

// Peer is a node's key, and where to find it.
type Peer struct {
	_    struct{}    `cbor:",toarray"`
	ID   identity.ID `toml:"id"`
	Addr string      `toml:"addr"`
}

func (p Peer) String() string { return p.ID.Short() + "@" + p.Addr }

// Source is a host that is thought to have one of a group's shelves.
type Source struct {
	_     struct{} `cbor:",toarray"`
	Index int
	Peer  Peer
	// Doubtful sources are silent, slow or being replaced: ask them last.
	Doubtful bool
	// Silent ones do not even answer their keeper, or are banned: they are a last resort.
	Silent bool
}

// PingRequest is usually empty.
type PingRequest struct {
	AskMark bool   `cbor:",omitempty"` // and for the set and the revocations
	News    *News  `cbor:",omitempty"`
	Padding []byte `cbor:",omitempty"` // to be sent back
}

// PaddedPing fills a packet each way. A path that drops only large packets
// carries other pings, and no proof.
func PaddedPing() PingRequest { return PingRequest{Padding: make([]byte, 1500)} }

// News is what a keeper tells its hosts now and then.
type News struct {
	Mark     identity.Signed[group.Mark]
	Keepers  []Peer
	Set      identity.SignedSet
	Standing Standing
	Conduct  Conduct
	Revoked  identity.Revoked `cbor:",omitempty"`
}

// Vitals is a host's own account of itself. None of it is proof of anything.
type Vitals struct {
	Boot     uint64          // random, and new with each start
	Free     int64           // bytes that it could still take
	Up, Down int64           // its link, in bytes a second; zero if unknown
	Disk     int64           `cbor:",omitempty"` // bytes a second that it reads; zero if unknown
	Spare    int             // more rebuilds that it would take now
	Crowded  bool            `cbor:",omitempty"` // it has no link to spare for new stores
	Leaving  bool            `cbor:",omitempty"`
	Shed     group.Cut       `cbor:",omitempty"` // the shelves that it has no room for any more
	Building []group.ShelfID `cbor:",omitempty"` // rebuilds not yet ended by a keeper
	Damaged  []group.ShelfID `cbor:",omitempty"` // some shelves that it knows to be damaged

	Trashed   int    `cbor:",omitempty"` // shelves that it has dropped within a day
	Untrashed uint64 `cbor:",omitempty"` // the number of the last RestoreTrash that it obeyed

	Padding []byte `cbor:",omitempty"` // the request's

	// On request: the highest mark on any label, seal or news that it has seen.
	Mark    *SignedMark        `cbor:",omitempty"`
	Set     identity.SignedSet `cbor:",omitempty"`
	Revoked identity.Revoked   `cbor:",omitempty"`
}

// SignedMark is a mark, on whichever statement brought it.
type SignedMark struct {
	Mark  *identity.Signed[group.Mark]  `cbor:",omitempty"`
	Label *identity.Signed[group.Label] `cbor:",omitempty"`
	Seal  *identity.Signed[group.Seal]  `cbor:",omitempty"`
}

// OpenPast is [identity.Signed.OpenPast] for the statement that has the mark.
func (m SignedMark) OpenPast(trust *identity.Trust) (_ group.Mark, removed bool, _ error) {
	switch {
	case m.Mark != nil:
		return m.Mark.OpenPast(trust)
	case m.Label != nil:
		label, removed, err := m.Label.OpenPast(trust)
		return label.Mark, removed, err
	case m.Seal != nil:
		seal, removed, err := m.Seal.OpenPast(trust)
		return seal.Mark, removed, err
	}
	return group.Mark{}, false, errors.New("no mark")
}

// Void is [identity.Signed.Void] for the statement that has the mark.
func (m SignedMark) Void(trust *identity.Trust) bool {
	return m.Mark != nil && m.Mark.Void(trust) || m.Label != nil && m.Label.Void(trust) || m.Seal != nil && m.Seal.Void(trust)
}

// ProbeRequest names at most [MaxProbe] hosts.
type ProbeRequest struct {
	Hosts  []Peer
	Within time.Duration
}

// MaxProbe is the most hosts in a probe.
const MaxProbe = 64

// Challenge asks for cells of some slots of one shelf.
type Challenge struct {
	Shelf   group.ShelfID
	Seed    slot.Seed
	Offsets []int64 // rising; at most MaxChallenge
	List    bool    // and for a cell of the packing list
	// Abridged asks for the slots' proofs as [slot.Abridge] leaves them.
	Abridged bool `cbor:",omitempty"`
}

// MaxChallenge is the most slots in a challenge.
const MaxChallenge = 256

// Answer has a proof for each slot of a challenge. An empty proof admits a loss.
type Answer struct {
	Proofs [][]byte
	List   []byte `cbor:",omitempty"`
}

// Ticket lets one operator put one file's slots in one place, and those of any
// riders in the places after it.
type Ticket struct {
	_        struct{} `cbor:",toarray"`
	Group    group.ID
	Place    group.Place
	Operator identity.ID
	Riders   group.List
}

// Places returns all of a ticket's places, in order.
func (t Ticket) Places() group.List { return append(group.List{t.Place}, t.Riders...) }

// SlotUpload precedes a slot's bytes.
type SlotUpload struct {
	_      struct{} `cbor:",toarray"`
	Ticket identity.Signed[Ticket]
	Index  int
}

// SealOrder carries a packing list to a shelf.
type SealOrder struct {
	Index int
	Seal  identity.Signed[group.Seal]
	List  []byte // encoded
}

// Purpose implements [identity.Statement].
func (Ticket) Purpose() string { return "holdfast ticket v1" }

// Holding is a line of an inventory.
type Holding struct {
	_      struct{} `cbor:",toarray"`
	Shelf  group.ShelfID
	Order  uint32 // from its label
	Sealed bool   // a rebuilt shelf is sealed last, once it has its seat
	Void   bool   // its label or seal was signed by a key that has been revoked or removed
	// Unlisted counts the slots that a sealed shelf keeps and its packing list omits.
	Unlisted   int
	List       slot.Hash // of that list, by its seal
	Generation uint64    // from its label
}

// Description is what a shelf says of itself.
type Description struct {
	Label  identity.Signed[group.Label]
	Seal   *identity.Signed[group.Seal] `cbor:",omitempty"`
	Places group.List                   // the packing list if sealed; else the slots that it keeps
	// Unlisted has the slots that a sealed shelf keeps and its packing list omits:
	// the first [group.MaxFiles] of them. They may overlap places of that list.
	Unlisted group.List `cbor:",omitempty"`
	// PurgeNonce is what a [Purge] of those slots must quote.
	PurgeNonce uint64 `cbor:",omitempty"`
	// Unproved means that an open shelf has more slots, which nobody has challenged.
	Unproved bool `cbor:",omitempty"`
}

// RebuildOrder has a host make one shelf of a sealed group.
type RebuildOrder struct {
	Label   identity.Signed[group.Label]
	Seal    identity.Signed[group.Seal]
	List    []byte   // encoded
	Sources []Source // those with the label's own index can be copied from
	// WriteOffs are slots not to rebuild, and not to rebuild from.
	WriteOffs group.WriteOffs `cbor:",omitempty"`
	// Unseated means that the seat is another's so far. The shelf is then sealed
	// only once it has the seat, which is how a lost catalog tells that it had.
	Unseated bool `cbor:",omitempty"`
}

// RebuildEnd says what has become of a rebuild.
type RebuildEnd struct {
	Shelf  group.ShelfID
	Seated bool `cbor:",omitempty"` // so it is to be sealed
}

// RebuildWait asks how a rebuild is going.
type RebuildWait struct {
	Shelf group.ShelfID
	Wait  time.Duration
}

// Progress is how far a rebuild has come.
type Progress struct {
	Bytes int64 // of slots gathered, or checked and kept; work done twice counts twice
	Done  bool  // everything but the holes is synced, and the shelf is sealed
	Spare int   // as in Vitals
	Holes []int64
	// Miscoded are slots that failed their roots, though no helper was found to have lied.
	// They are told before the end too, and only make the keeper read those files.
	Miscoded []int64
}

// Trial names a stripe to read from a host, to see how it serves its readers.
type Trial struct {
	Source Source
	Group  group.ID
	Place  group.Place
	Stripe int64
	Within time.Duration // for each of its steps
	// Evidence is the complaint's, unchecked.
	Evidence *Evidence `cbor:",omitempty"`
}

// Finding is what a reader made of a host.
type Finding uint8

// The findings.
const (
	Served      Finding = iota // right bytes, in good time
	Unreachable                // no connection, or the reader's own fault: says nothing
	Withheld                   // refused, missing, or a trickle
	Wrong                      // bytes that fail the root
)
