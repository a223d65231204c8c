package api

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// InventoryPage is the number of shelves in a full page of an inventory, at under 100 bytes
// each, or 800 with a label. A typical host has 600, but a stolen key can order any number of empty ones.
const InventoryPage = 4096

// InventoryRequest asks for one page of an inventory.
type InventoryRequest struct {
	After     *group.ShelfID `cbor:"1,keyasint,omitempty"` // the last shelf of the page before; nil for the first page
	WithTrash bool           `cbor:"2,keyasint,omitempty"`
	// Set is the keeper's, by which the host is to tell what is void. It may not have had the news yet.
	Set identity.SignedSet `cbor:"3,keyasint,omitempty"`
	// WithUnreadable asks also for the shelves that the host cannot open.
	WithUnreadable bool `cbor:"4,keyasint,omitempty"`
	// WithLabels asks for each shelf's signed label, so that a lost catalog needs no call for each seat.
	WithLabels bool `cbor:"5,keyasint,omitempty"`
	// ExamineTrash has the host read the heads of the shelves in its trash too.
	ExamineTrash bool `cbor:"6,keyasint,omitempty"`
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
	// Trashed means that the shelf is in the trash. No other field but Shelf is then set, unless the
	// request has ExamineTrash and the host can read the shelf's head. Then Sealed, Void, List and Label are.
	Trashed bool `cbor:"8,keyasint,omitempty"`
	// Unreadable means that an error of the disk or the system keeps the host from reading the shelf's head. No other field but Shelf is then set.
	Unreadable bool `cbor:"9,keyasint,omitempty"`
	// HidesFiles means that errors of the disk kept the host from counting the unlisted slots.
	HidesFiles bool `cbor:"10,keyasint,omitempty"`
	// Label is there if the request has WithLabels.
	Label *identity.Signed[group.Label] `cbor:"11,keyasint,omitempty"`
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
