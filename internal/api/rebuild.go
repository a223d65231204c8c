package api

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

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
	// Standby means that the host should have the whole shelf already. If it does, it needs no spare link to take the order.
	Standby bool `cbor:"9,keyasint,omitempty"`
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

// ErrNoRoomToRebuild matches a host's refusal of a shelf that does not fit. The host may still take a smaller one.
var ErrNoRoomToRebuild = &rpc.Error{Code: rpc.Busy, Cause: "no_room_to_rebuild", Message: "the shelf does not fit"}
