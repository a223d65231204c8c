package wire

import (
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
)

// The admin's calls to a keeper.
var (
	// Untrash has every host bring back the shelves in its trash, now or when it is
	// next heard from. It returns once the order is in the catalog.
	Untrash = Call[identity.Signed[UntrashOrder], None]{Path: "/v1/untrash", From: identity.Admin, Class: Control}
	// LastUntrash returns the order that is there, if any.
	LastUntrash = Call[None, identity.Signed[UntrashOrder]]{Path: "/v1/untrash/last", From: identity.Admin, Class: Control}
	// ListPurgeable returns what only a purge can free on this keeper's own hosts,
	// in the groups named or else in all.
	ListPurgeable = Call[[]group.ID, Purgeable]{Path: "/v1/purgeable", From: identity.Admin, Class: Control, Limit: 16 << 20}
	// OrderPurge returns once the host has obeyed.
	OrderPurge = Call[identity.Signed[Purge], None]{Path: "/v1/purge", From: identity.Admin, Class: Control, Limit: 1 << 20}
)

// And the keeper's calls to a host.
var (
	// RestoreTrash returns how many shelves came back. The host then gives the order's
	// number in its vitals.
	RestoreTrash = Call[identity.Signed[UntrashOrder], int]{Path: "/v1/trash/restore", From: identity.Keeper, Class: Control}
	// PurgeShelf is a Conflict if the shelf is not the one that the purge names.
	PurgeShelf = Call[PurgeOrder, None]{Path: "/v1/shelf/purge", From: identity.Keeper, Class: Control, Limit: 1 << 20}
)

// UntrashOrder is the network key's, and a host obeys it only if it has obeyed none
// with as high a number. It can leave a host with two shelves of a group, so a
// keeper that could give or repeat it could gather a whole group on one host.
type UntrashOrder struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
}

// Purpose implements [identity.Statement].
func (UntrashOrder) Purpose() string { return "holdfast untrash v1" }

// ByAdmin implements [identity.AdminStatement].
func (UntrashOrder) ByAdmin() {}

// Purge is the network key's word that some kept slots need no successor. It names
// one shelf by its whole label and each slot by its root, so a replay can free
// nothing on a later shelf, and nothing else on this one.
type Purge struct {
	_     struct{} `cbor:",toarray"`
	Label group.Label
	Slots group.List
	// Leftover means that the shelf has no seat. It goes to the trash whole, once its
	// other slots are handed over. Otherwise it stays, and these slots are freed at once.
	Leftover bool
	// Nonce is the host's, from its [Description]. A shelf that stays honours it once, and
	// only if none of the slots has been challenged or rebuilt since.
	Nonce uint64
}

// Purpose implements [identity.Statement].
func (Purge) Purpose() string { return "holdfast purge v1" }

// ByAdmin implements [identity.AdminStatement].
func (Purge) ByAdmin() {}

// PurgeOrder carries a purge to its host.
type PurgeOrder struct {
	Purge identity.Signed[Purge]
	Drop  *identity.Signed[Drop] `cbor:",omitempty"` // for a leftover shelf
}

// Purgeable is one keeper's part of what a purge would free.
type Purgeable struct {
	Items   []Purge
	Omitted int // shelves that could not be asked now, or did not fit
}

// The most in a [Purgeable].
const (
	MaxPurgeShelves = 1024
	MaxPurgeSlots   = 1 << 16
)
