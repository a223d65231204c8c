package api

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// What a host answers. Every call may be repeated without harm.
var (
	// Ping is the heartbeat. Keepers call hosts, not the reverse, since a host
	// that cannot be called is no use to readers either.
	Ping = rpc.Call[PingRequest, PingReply]{Path: "/v1/ping", From: identity.Keeper, Class: rpc.Control, Limit: withRevoked, ReplyLimit: maxPingReply, Direct: true}
	// PingForMark is a Ping whose request has AskMark, and whose reply may so be large.
	PingForMark = rpc.Call[PingRequest, PingReply]{Path: Ping.Path, From: Ping.From, Class: Ping.Class, Limit: Ping.Limit, Direct: true}
	// LinkTest is a Ping whose request is a [LinkTestPing], and whose reply is as large.
	LinkTest = rpc.Call[PingRequest, PingReply]{Path: Ping.Path, From: Ping.From, Class: Ping.Class, Limit: Ping.Limit, ReplyLimit: maxPingReply + linkTestSize, Direct: true}
	// PingProbe asks a prober, host or keeper, which of some hosts it can reach.
	PingProbe = rpc.Call[PingProbeRequest, []bool]{Path: "/v1/probe/ping", From: identity.Keeper, Class: rpc.Control}
	// Echo is how a prober finds out.
	Echo = rpc.Call[rpc.None, rpc.None]{Path: "/v1/echo", Class: rpc.Control}
	// Distrust has a host remember a list of revoked keys, on disk before it returns.
	Distrust = rpc.Call[identity.Signed[identity.Revocations], rpc.None]{Path: "/v1/distrust", From: identity.Keeper, Class: rpc.Control, Limit: identity.MaxRevoked}
	// AdoptSet has a host take up a set if it is newer, on disk before it returns.
	AdoptSet = rpc.Call[identity.SignedSet, rpc.None]{Path: "/v1/set/adopt", From: identity.Keeper, Class: rpc.Control}
	// Prove answers a challenge. A missing shelf is NotFound.
	Prove = rpc.Call[Challenge, Answer]{Path: "/v1/prove", From: identity.Keeper, Class: rpc.Control, Limit: 16 << 20}
	// Verify is an operator's own challenge, for which the host first checks each slot in full. It takes its turn, or is Busy.
	Verify = rpc.Call[Challenge, Answer]{Path: "/v1/verify", From: identity.Operator, Class: rpc.Read, Limit: 1 << 20}

	// OpenShelf makes an empty shelf, or gives a shelf a later label. Either is on disk before it returns.
	OpenShelf = rpc.Call[identity.Signed[group.Label], rpc.None]{Path: "/v1/open", From: identity.Keeper, Class: rpc.Control}
	// PutSlot stores a slot for each place of a ticket, sent as slot.Head and then
	// the body, on an open shelf. One that is missing, sealed or being rebuilt is a Conflict. The caller
	// is the one whom the ticket names: an operator, or a keeper that tests the host.
	PutSlot = rpc.Upload[SlotUpload, rpc.None]{Path: "/v1/put", Class: rpc.Store}
	// DiscardSlot frees what [PutSlot] has stored under a ticket that is given up. A slot that has been challenged or listed stays.
	DiscardSlot = rpc.Call[SlotUpload, rpc.None]{Path: "/v1/discard", From: identity.Operator, Class: rpc.Store}
	// SealShelf puts the packing list on a shelf and frees what it omits. An
	// empty list removes the shelf. A missing shelf is NotFound.
	SealShelf = rpc.Call[SealOrder, rpc.None]{Path: "/v1/seal", From: identity.Keeper, Class: rpc.Control, Limit: 1 << 20}

	// Inventory lists one page of a host's shelves, by rising ID. A page of fewer than [InventoryPage] is the last.
	Inventory = rpc.Call[InventoryRequest, []Holding]{Path: "/v1/inventory", From: identity.Keeper, Class: rpc.Control, Limit: 1 << 20, ToRevoked: true}
	// Describe reads out what a shelf says of itself.
	Describe = rpc.Call[group.ShelfID, Description]{Path: "/v1/describe", From: identity.Keeper, Class: rpc.Control, Limit: 2 << 20, ToRevoked: true}
	// DescribeTrashed is Describe for a shelf in the trash. It gives no slots but those of the packing list.
	DescribeTrashed = rpc.Call[group.ShelfID, Description]{Path: "/v1/trash/describe", From: identity.Keeper, Class: rpc.Control, Limit: Describe.Limit, ToRevoked: true}
	// ListDamage returns the offsets of the slots that a host knows to be damaged on a
	// shelf. A negative one stands for any other part of it.
	ListDamage = rpc.Call[group.ShelfID, []int64]{Path: "/v1/damage", From: identity.Keeper, Class: rpc.Control, Limit: 64 << 10}
	// ScrubShelf has a host read all of a shelf soon, and returns at once. What it finds shows in [PingReply.Damaged].
	ScrubShelf = rpc.Call[group.ShelfID, rpc.None]{Path: "/v1/scrub", From: identity.Keeper, Class: rpc.Control}

	// Rebuild starts a rebuild and returns at once, or refuses as Busy. Good
	// slots already on the shelf are kept, and a rebuild of it that is under
	// way goes on with the new label and sources.
	Rebuild = rpc.Call[RebuildOrder, rpc.None]{Path: "/v1/rebuild", From: identity.Keeper, Class: rpc.Control, Limit: 1 << 20}
	// AwaitRebuild returns when a rebuild ends or the wait is over. One that
	// the host does not know, as after a restart, is NotFound.
	AwaitRebuild = rpc.Call[RebuildWait, Progress]{Path: "/v1/rebuild/await", From: identity.Keeper, Class: rpc.Control, Limit: 1 << 20}
	// ShowOrders returns the labels of the rebuilds in [PingReply.Building], in the same order.
	ShowOrders = rpc.Call[rpc.None, []identity.Signed[group.Label]]{Path: "/v1/rebuild/orders", From: identity.Keeper, Class: rpc.Control, Limit: 64 << 10}
	// EndRebuild stops a rebuild, or forgets a finished one. The shelf stays.
	EndRebuild = rpc.Call[group.ShelfID, rpc.None]{Path: "/v1/rebuild/end", From: identity.Keeper, Class: rpc.Control}

	// ReadProbe has a host read from another as any reader would. Its finding is
	// only its word, and at most has the keeper make the same read.
	ReadProbe = rpc.Call[ReadProbeRequest, Finding]{Path: "/v1/probe/read", From: identity.Keeper, Class: rpc.Control}
)

// maxPingReply is the limit of the usual answer to a ping, which has about 20 bytes for
// each shelf that is damaged or being built, and may have a signed set of up to 18 KB.
const maxPingReply = 24 << 10

// withRevoked is the limit of a small message that carries an [identity.Revoked].
const withRevoked = rpc.SmallMessage + identity.MaxRevoked

// Source is a host that is thought to have one of a group's shelves.
type Source struct {
	Index int      `cbor:"1,keyasint"`
	Peer  rpc.Peer `cbor:"2,keyasint"`
	// Doubtful sources are silent, slow or being replaced: ask them last.
	Doubtful bool `cbor:"3,keyasint,omitempty"`
	// Silent ones do not even answer their keeper, or are banned: they are a last resort.
	Silent bool `cbor:"4,keyasint,omitempty"`

	elsewhere *Elsewhere // set by [Pool], and never sent
}

// Elsewhere is a group that has some files with the same roots as those wanted, and so the same slots.
type Elsewhere struct {
	Group   group.ID   `cbor:"1,keyasint"`
	Offsets [][2]int64 `cbor:"2,keyasint"` // a wanted file's own, and that of its copy; the first ones rise
}

// OtherCopies are the copies that one group has of some wanted files, and that group's sources.
type OtherCopies struct {
	At      Elsewhere `cbor:"1,keyasint"`
	Sources []Source  `cbor:"2,keyasint"`
}

// Pool returns some sources, and after them those of other copies, which are doubtful. Any k
// different slots of a root give its file, whichever copies they belong to.
func Pool(own []Source, others []OtherCopies) []Source {
	pooled := slices.Clone(own)
	for _, other := range others {
		for _, source := range other.Sources {
			source.elsewhere, source.Doubtful = &other.At, true
			pooled = append(pooled, source)
		}
	}
	return pooled
}

// Pooled reports whether a source's shelf is of another copy than the one that is wanted.
func (s Source) Pooled() bool { return s.elsewhere != nil }

// ShelfOf returns the shelf to ask a source for, when files of a group are wanted.
func (s Source) ShelfOf(wanted group.ID) group.ShelfID {
	if s.elsewhere != nil {
		wanted = s.elsewhere.Group
	}
	return group.ShelfID{Group: wanted, Index: s.Index}
}

// OffsetOf returns where a source has the slot of the file that is wanted at an offset, unless it is of copies that omit that file.
func (s Source) OffsetOf(wanted int64) (_ int64, ok bool) {
	if s.elsewhere == nil {
		return wanted, true
	}
	pairs := s.elsewhere.Offsets
	if i, ok := slices.BinarySearchFunc(pairs, wanted, func(pair [2]int64, offset int64) int { return cmp.Compare(pair[0], offset) }); ok {
		return pairs[i][1], true
	}
	return 0, false
}

// PingRequest is usually empty.
type PingRequest struct {
	AskMark bool   `cbor:"1,keyasint,omitempty"` // and for the tally, the set and the revocations
	News    *News  `cbor:"2,keyasint,omitempty"`
	Padding []byte `cbor:"3,keyasint,omitempty"` // to be sent back
	// SetNumber is that of the caller's set. If it is given, a host that has a later set returns it.
	SetNumber uint64 `cbor:"4,keyasint,omitempty"`
	// Generation is that of the caller's catalog. If it is given, a host whose mark is of a later one returns the mark.
	Generation uint64 `cbor:"5,keyasint,omitempty"`
	// Keep is the free bytes that uploads must leave for repairs. Only the host's own keeper gives it.
	Keep *int64 `cbor:"6,keyasint,omitempty"`
}

// PaddedPing fills a packet each way. A path that drops only large packets
// carries other pings, and no proof.
func PaddedPing() PingRequest { return PingRequest{Padding: make([]byte, 1500)} }

// linkTestSize is more than gets through a firewall that stops each connection after 16 KiB.
const linkTestSize = 24 << 10

// LinkTestPing takes many packets each way, as a proof does. A path that stops
// connections after a few carries a [PaddedPing], and few proofs.
func LinkTestPing() PingRequest { return PingRequest{Padding: make([]byte, linkTestSize)} }

// News is what a keeper tells its hosts now and then.
type News struct {
	Mark     identity.Signed[group.Mark] `cbor:"1,keyasint"`
	Tally    *SignedTally                `cbor:"2,keyasint,omitempty"` // if the host does not have this one yet
	Keepers  []rpc.Peer                  `cbor:"3,keyasint"`
	Set      identity.SignedSet          `cbor:"4,keyasint"`
	Standing Standing                    `cbor:"5,keyasint"`
	Conduct  Conduct                     `cbor:"6,keyasint"`
	Revoked  identity.Revoked            `cbor:"7,keyasint,omitempty"`
	// Voucher is the one in the host's record. A host that has another joins again.
	Voucher identity.Voucher `cbor:"40,keyasint,omitempty"`
}

// PingReply is a host's own account of itself. None of it is proof of anything.
type PingReply struct {
	Boot     uint64          `cbor:"1,keyasint"` // random, and new with each start
	Free     int64           `cbor:"2,keyasint"` // bytes that it could still take
	Up       int64           `cbor:"3,keyasint"`
	Down     int64           `cbor:"4,keyasint"`           // its link, in bytes a second; zero if unknown
	Disk     int64           `cbor:"5,keyasint,omitempty"` // bytes a second that it reads; zero if unknown
	Spare    int             `cbor:"6,keyasint"`           // more rebuilds that it would take now
	Crowded  bool            `cbor:"7,keyasint,omitempty"` // it has no link to spare for new stores
	Leaving  bool            `cbor:"8,keyasint,omitempty"`
	Shed     group.Cut       `cbor:"9,keyasint,omitempty"`  // the shelves that it has no room for any more
	Building []group.ShelfID `cbor:"10,keyasint,omitempty"` // rebuilds not yet ended by a keeper
	Damaged  []group.ShelfID `cbor:"11,keyasint,omitempty"` // some shelves that it knows to be damaged

	Trashed   int    `cbor:"12,keyasint,omitempty"` // shelves that it has dropped within a day
	Untrashed uint64 `cbor:"13,keyasint,omitempty"` // the number of the last RestoreTrash that it obeyed

	Version Version    `cbor:"50,keyasint,omitzero"`
	Roster  PageDigest `cbor:"70,keyasint,omitempty"` // of its latest page

	Padding []byte `cbor:"14,keyasint,omitempty"` // the request's

	// On request: the highest mark on any label, seal or news that it has seen, and the last tally.
	Mark    *SignedMark        `cbor:"15,keyasint,omitempty"`
	Tally   *SignedTally       `cbor:"16,keyasint,omitempty"`
	Set     identity.SignedSet `cbor:"17,keyasint,omitempty"`
	Revoked identity.Revoked   `cbor:"18,keyasint,omitempty"`
}

// SignedTally is a tally, as hosts are sent it and keep it.
type SignedTally identity.Signed[group.Tally]

// Open returns the tally, if there is one and its signer is still a keeper.
func (t *SignedTally) Open(trust *identity.Trust) (group.Tally, bool) {
	if t == nil {
		return group.Tally{}, false
	}
	if tally, err := identity.Signed[group.Tally](*t).Open(trust); err == nil {
		return tally, true
	}
	return group.Tally{}, false
}

// SignedMark is a mark, on whichever statement brought it.
type SignedMark struct {
	Mark  *identity.Signed[group.Mark]  `cbor:"1,keyasint,omitempty"`
	Label *identity.Signed[group.Label] `cbor:"2,keyasint,omitempty"`
	Seal  *identity.Signed[group.Seal]  `cbor:"3,keyasint,omitempty"`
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

// PingProbeRequest names at most [MaxPingProbe] hosts.
type PingProbeRequest struct {
	Hosts  []rpc.Peer    `cbor:"1,keyasint"`
	Within time.Duration `cbor:"2,keyasint"`
}

// MaxPingProbe is the most hosts in a probe.
const MaxPingProbe = 64

// Challenge asks for cells of some slots of one shelf.
type Challenge struct {
	Shelf   group.ShelfID `cbor:"1,keyasint"`
	Seed    slot.Seed     `cbor:"2,keyasint"`
	Offsets []int64       `cbor:"3,keyasint"` // rising; at most MaxChallenge
	List    bool          `cbor:"4,keyasint"` // and for a cell of the packing list
	// Form is that of the slots' proofs.
	Form slot.Form `cbor:"5,keyasint,omitempty"`
	// ListDigest has the list proved by [group.DigestList], in place of a cell.
	ListDigest bool `cbor:"8,keyasint,omitempty"`
	// Strict asks the host to admit only what is certain: an error of its disk, which may pass, fails the call.
	Strict bool `cbor:"6,keyasint,omitempty"`
	// Fingerprint, unless zero, is the seed for one fingerprint of all the slots. Only a keeper is given that.
	Fingerprint slot.Seed `cbor:"7,keyasint,omitzero"`
}

// ProveList returns the proof of an encoded packing list that c asks for.
func (c Challenge) ProveList(encoded []byte) []byte {
	if c.ListDigest {
		return group.DigestList(encoded, c.Seed)
	}
	return group.ProveList(encoded, c.Seed)
}

// MaxChallenge is the most slots in a challenge.
const MaxChallenge = 256

// Answer has a proof for each slot of a challenge. An empty proof admits a loss.
type Answer struct {
	Proofs [][]byte `cbor:"1,keyasint"`
	List   []byte   `cbor:"2,keyasint,omitempty"`
	// Voucher is the host's, and is given only in answer to [Confirm].
	Voucher identity.Voucher `cbor:"40,keyasint,omitempty"`
	// Fingerprint is a [slot.Fingerprinter]'s sum, if that was asked for and no slot is lost.
	Fingerprint []byte `cbor:"3,keyasint,omitempty"`
}

// Ticket lets one operator put the slots of some files in their places.
type Ticket struct {
	Group    group.ID    `cbor:"1,keyasint"`
	Places   group.List  `cbor:"2,keyasint"`
	Operator identity.ID `cbor:"3,keyasint"`
}

// SlotUpload precedes a slot's bytes.
type SlotUpload struct {
	Ticket identity.Signed[Ticket] `cbor:"1,keyasint"`
	Index  int                     `cbor:"2,keyasint"`
}

// SealOrder carries a packing list to a shelf.
type SealOrder struct {
	Index int                         `cbor:"1,keyasint"`
	Seal  identity.Signed[group.Seal] `cbor:"2,keyasint"`
	List  []byte                      `cbor:"3,keyasint"` // encoded
}

// Purpose implements [identity.Statement].
func (Ticket) Purpose() string { return "holdfast ticket v1" }

// InventoryPage is the number of shelves in a full page of an inventory, at under 100 bytes
// each. A typical host has 600, but a stolen key can order any number of empty ones.
const InventoryPage = 4096

// InventoryRequest asks for one page of an inventory.
type InventoryRequest struct {
	After     *group.ShelfID `cbor:"1,keyasint,omitempty"` // the last shelf of the page before; nil for the first page
	WithTrash bool           `cbor:"2,keyasint,omitempty"`
	// Set is the keeper's, by which the host is to tell what is void. It may not have had the news yet.
	Set identity.SignedSet `cbor:"3,keyasint,omitempty"`
	// WithUnreadable asks also for the shelves that the host cannot open.
	WithUnreadable bool `cbor:"4,keyasint,omitempty"`
}

// Includes reports whether a shelf belongs on the page that r asks for, or on a later one.
func (r InventoryRequest) Includes(shelf group.ShelfID) bool {
	return r.After == nil || shelf.Compare(*r.After) > 0
}

// Holding is a line of an inventory.
type Holding struct {
	Shelf    group.ShelfID `cbor:"1,keyasint"`
	Assigned bool          `cbor:"2,keyasint"` // its label is an assignment
	Sealed   bool          `cbor:"3,keyasint"`
	Void     bool          `cbor:"4,keyasint"` // its label or seal was signed by a key that has been revoked or removed
	// Unlisted counts the slots that a sealed shelf keeps and its packing list omits.
	Unlisted   int       `cbor:"5,keyasint"`
	List       slot.Hash `cbor:"6,keyasint"` // of that list, by its seal
	Generation uint64    `cbor:"7,keyasint"` // from its label
	// Trashed means that the shelf is in the trash. No other field but Shelf is then set.
	Trashed bool `cbor:"8,keyasint,omitempty"`
	// Unreadable means that an error of the disk or the system keeps the host from reading the shelf's head. No other field but Shelf is then set.
	Unreadable bool `cbor:"9,keyasint,omitempty"`
	// HidesFiles means that errors of the disk kept the host from counting the unlisted slots.
	HidesFiles bool `cbor:"10,keyasint,omitempty"`
}

// Description is what a shelf says of itself.
type Description struct {
	Label  identity.Signed[group.Label] `cbor:"1,keyasint"`
	Seal   *identity.Signed[group.Seal] `cbor:"2,keyasint,omitempty"`
	Places group.List                   `cbor:"3,keyasint"` // the packing list if sealed; else the slots that it keeps
	// Unlisted has the slots that a sealed shelf keeps and its packing list omits:
	// the first [group.MaxFiles] of them. They may overlap places of that list.
	Unlisted group.List `cbor:"4,keyasint,omitempty"`
	// PurgeNonce is what a [Purge] of those slots must quote.
	PurgeNonce uint64 `cbor:"5,keyasint,omitempty"`
	// EncodedList is the packing list as sealed, if that has more than Places can say. It is
	// for a keeper of the later version that wrote it.
	EncodedList []byte `cbor:"7,keyasint,omitempty"`
	// Unreadable means that an error of the disk, which may pass, kept the host from naming all of the shelf's files.
	Unreadable bool `cbor:"8,keyasint,omitempty"`
}

// RebuildOrder has a host make one shelf of a sealed group.
type RebuildOrder struct {
	Label   identity.Signed[group.Label] `cbor:"1,keyasint"`
	Seal    identity.Signed[group.Seal]  `cbor:"2,keyasint"`
	List    []byte                       `cbor:"3,keyasint"` // encoded
	Sources []Source                     `cbor:"4,keyasint"` // those with the label's own index can be copied from
	// WriteOffs are slots not to rebuild, and not to rebuild from.
	WriteOffs group.WriteOffs `cbor:"5,keyasint,omitempty"`
	// Copies are further sources, for files that have too few slots in this group.
	Copies []OtherCopies `cbor:"6,keyasint,omitempty"`
	// Extra means that the rebuild yields to those that are not, on its host's link and on its helpers'.
	Extra bool `cbor:"7,keyasint,omitempty"`
	// Beside lets the host keep another shelf of the group. Until that has gone, nothing is handed over to the new one.
	Beside bool `cbor:"8,keyasint,omitempty"`
	// Permit is the host's for the sources' shares, if the code asks for one.
	Permit *SignedPermit `cbor:"30,keyasint,omitempty"`
}

// RebuildWait asks how a rebuild is going.
type RebuildWait struct {
	Shelf group.ShelfID `cbor:"1,keyasint"`
	Wait  time.Duration `cbor:"2,keyasint"`
}

// Progress is how far a rebuild has come.
type Progress struct {
	Bytes int64   `cbor:"1,keyasint"` // of slots gathered, or checked and kept; work done twice counts twice
	Done  bool    `cbor:"2,keyasint"` // everything but the holes is synced, and the shelf is sealed
	Spare int     `cbor:"3,keyasint"` // as in PingReply
	Holes []int64 `cbor:"4,keyasint"`
	// Miscoded are slots that failed their roots, though no helper was found to have lied.
	// They are told before the end too, and only make the keeper read those files.
	Miscoded []int64 `cbor:"5,keyasint"`
}

// ReadProbeRequest names a stripe to read from a host, to see how it serves its readers.
type ReadProbeRequest struct {
	Source Source        `cbor:"1,keyasint"`
	Group  group.ID      `cbor:"2,keyasint"`
	Place  group.Place   `cbor:"3,keyasint"`
	Stripe int64         `cbor:"4,keyasint"`
	Within time.Duration `cbor:"5,keyasint"` // for each of its steps
	// Evidence is the complaint's, unchecked.
	Evidence *Evidence `cbor:"6,keyasint,omitempty"`
	// Brief has only that stripe read, and not the batch around it.
	Brief bool `cbor:"7,keyasint,omitempty"`
	// Permit is the prober's. If the code asks for one and there is none, no shares are read.
	Permit *SignedPermit `cbor:"30,keyasint,omitempty"`
}

// Finding is what a reader made of a host.
type Finding uint8

// The values of a Finding, from best to worst.
const (
	Served      Finding = iota // right bytes, in good time
	Unreachable                // no connection, or the reader's own fault: says nothing
	SharesLate                 // served to a reader, but too slowly to a rebuilder
	Withheld                   // refused, missing, or a trickle
	Wrong                      // bytes that fail the root
)
