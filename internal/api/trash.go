package api

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// The admin's calls to a keeper.
var (
	// Untrash has every host bring back the shelves in its trash, now or when it is
	// next heard from. It returns once the order is in the catalog.
	Untrash = rpc.Call[identity.Signed[UntrashOrder], rpc.None]{Path: "/v1/untrash", From: identity.Admin, Class: rpc.Control}
	// LastUntrash returns the order that is there, if any.
	LastUntrash = rpc.Call[rpc.None, identity.Signed[UntrashOrder]]{Path: "/v1/untrash/last", From: identity.Admin, Class: rpc.Control}
	// ListPurgeable returns what only a purge can free on this keeper's own hosts,
	// in the groups named or else in all.
	ListPurgeable = rpc.Call[[]group.ID, Purgeable]{Path: "/v1/purgeable", From: identity.Admin, Class: rpc.Control, Limit: 16 << 20}
	// OrderPurge returns once the host has obeyed.
	OrderPurge = rpc.Call[identity.Signed[Purge], rpc.None]{Path: "/v1/purge", From: identity.Admin, Class: rpc.Control, Limit: 1 << 20}
	// ListAbsent returns the listed files that the hosts do not have.
	ListAbsent = rpc.Call[AbsentRequest, Absent]{Path: "/v1/absent", From: identity.Admin, Class: rpc.Control, Limit: 16 << 20}
	// OrderStrike is a Conflict if the hosts may have one of the files after all.
	OrderStrike = rpc.Call[identity.Signed[Strike], rpc.None]{Path: "/v1/strike", From: identity.Admin, Class: rpc.Control, Limit: 1 << 20}
)

// And the keeper's calls to a host.
var (
	// RestoreTrash returns how many shelves came back. The host then gives the order's
	// number in its replies to pings.
	RestoreTrash = rpc.Call[identity.Signed[UntrashOrder], int]{Path: "/v1/trash/restore", From: identity.Keeper, Class: rpc.Control}
	// ListDrops returns the labels of the last [MaxDropsKept] shelves that the host has handed over, since it last brought back its trash.
	ListDrops = rpc.Call[rpc.None, []group.Label]{Path: "/v1/drops", From: identity.Keeper, Class: rpc.Control}
	// ShowDrop returns the order under which the host handed one of those over.
	ShowDrop = rpc.Call[group.Label, ObeyedDrop]{Path: "/v1/drops/order", From: identity.Keeper, Class: rpc.Control}
	// PurgeShelf is a Conflict if the shelf is not the one that the purge names.
	PurgeShelf = rpc.Call[PurgeOrder, rpc.None]{Path: "/v1/shelf/purge", From: identity.Keeper, Class: rpc.Control, Limit: 1 << 20}
)

// MaxDropsKept is how many orders a host keeps to show. Keepers ask for them after the next ping.
const MaxDropsKept = 32

// ObeyedDrop is an order that sent a shelf to the trash.
type ObeyedDrop struct {
	Order identity.Signed[Drop] `cbor:"1,keyasint"`
	Mark  group.Mark            `cbor:"2,keyasint"` // the highest that the host had seen by then
}

// AskNeeded is a host's question to a keeper before it removes shelves from its trash: for each
// of at most [InventoryPage] shelves, how much its group needs it.
var AskNeeded = rpc.Call[[]group.ShelfID, []Need]{Path: "/v1/trash/needed", Class: rpc.Control, Limit: 256 << 10}

// AskHoles is a host's further question about a shelf that is [NeededForHoles].
var AskHoles = rpc.Call[group.ShelfID, Holes]{Path: "/v1/trash/holes", Class: rpc.Control, Limit: 1 << 20, RequestLimit: rpc.SmallMessage}

// Holes says which slots a shelf in the trash is needed for.
type Holes struct {
	Places    group.List `cbor:"1,keyasint,omitempty"` // that its seat lacks
	Otherwise Need       `cbor:"2,keyasint"`           // its need if it has no byte of any of them
}

// Need is how much a group needs a shelf that is in the trash. A higher one keeps it longer.
type Need uint

// The needs. One that a host does not know counts as Needed.
const (
	Unneeded Need = iota // It goes once it is old, or its room is wanted.
	Useful               // Its group is short of other slots. It goes only when its room is wanted.
	Needed               // It may have the last copies of its slots, and stays.
	// NeededForHoles is Needed, but perhaps only for some slots, which the shelf may not have. [AskHoles] names them.
	NeededForHoles
)

// UntrashOrder is the network key's, and a host obeys it only if it has obeyed none
// with as high a number. It can leave a host with two shelves of a group, so a
// keeper that could give or repeat it could gather a whole group on one host.
type UntrashOrder struct {
	Number uint64 `cbor:"1,keyasint"`
}

// Purpose implements [identity.Statement].
func (UntrashOrder) Purpose() string { return "holdfast untrash v1" }

// ByAdmin implements [identity.AdminStatement].
func (UntrashOrder) ByAdmin() {}

// Purge is the network key's word that some kept slots need no successor. It names
// one shelf by its whole label and each slot by its root, so a replay can free
// nothing on a later shelf, and nothing else on this one.
type Purge struct {
	Label group.Label `cbor:"1,keyasint"`
	Slots group.List  `cbor:"2,keyasint"`
	// Stray means that the shelf has no seat. It goes to the trash whole, once its
	// other slots are handed over. Otherwise it stays, and these slots are freed at once.
	Stray bool `cbor:"3,keyasint"`
	// Nonce is the host's, from its [Description], or for a stray from its [DropReply].
	// It is honoured once, and only if none of the slots has been challenged or rebuilt since.
	Nonce uint64 `cbor:"4,keyasint"`
}

// Purpose implements [identity.Statement].
func (Purge) Purpose() string { return "holdfast purge v1" }

// ByAdmin implements [identity.AdminStatement].
func (Purge) ByAdmin() {}

// PurgeOrder carries a purge to its host.
type PurgeOrder struct {
	Purge identity.Signed[Purge] `cbor:"1,keyasint"`
	Drop  *identity.Signed[Drop] `cbor:"2,keyasint,omitempty"` // for a stray shelf
}

// Purgeable is one keeper's part of what a purge would free.
type Purgeable struct {
	Items   []Purge `cbor:"1,keyasint"`
	Omitted int     `cbor:"2,keyasint"` // shelves that could not be asked now, or did not fit
}

// Strike is the network key's word that some files, which the hosts do not have, may leave their group's
// packing list. It frees nothing, and a file that k shelves prove later is listed again.
type Strike struct {
	Group group.ID         `cbor:"1,keyasint"`
	Files group.List       `cbor:"2,keyasint"`
	Junk  []slot.ContentID `cbor:"3,keyasint,omitempty"` // as in [AbsentRequest]
}

// Purpose implements [identity.Statement].
func (Strike) Purpose() string { return "holdfast strike v1" }

// ByAdmin implements [identity.AdminStatement].
func (Strike) ByAdmin() {}

// AbsentRequest asks what the admin could strike out.
type AbsentRequest struct {
	Groups []group.ID `cbor:"1,keyasint"` // none means all
	// Junk has those of [Absent.Suspects] that the admin knows to be made up. Revoked hosts' proofs do not keep them listed.
	Junk []slot.ContentID `cbor:"2,keyasint"`
}

// Absent is what the admin could strike out.
type Absent struct {
	Items   []Strike `cbor:"1,keyasint"`
	Omitted int      `cbor:"2,keyasint"` // groups that could not be looked at now, or did not fit
	// Unheard are hosts that did not answer, and but for which more files would be absent.
	Unheard []identity.ID `cbor:"3,keyasint"`
	// Suspects are files that would be absent but for revoked hosts, and that lie beyond the end of any shelf.
	// A stolen key may have planted them, or shelves may once have been larger.
	Suspects []slot.ContentID `cbor:"4,keyasint"`
}

// The most in a [Purgeable] or an [Absent].
const (
	MaxPurgeShelves = 1024
	MaxPurgeSlots   = 1 << 16
)
