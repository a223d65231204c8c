// Package group describes files that share n hosts: the catalog's record of
// them, their packing list, and the signed statements that let a shelf say
// what it is when the catalog is gone.
package group

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// MaxFiles is the most files in a group. It bounds a packing list, at
// 89 bytes a file, and the work of challenging or moving one shelf.
const MaxFiles = 4096

// ID names a group. It is random, so a catalog that has forgotten a group
// never gives its name to another. But it ends with when it was made.
type ID [16]byte

// UnmarshalCBOR refuses bytes of another length.
func (id *ID) UnmarshalCBOR(item []byte) error { return codec.UnmarshalFixed(item, id[:]) }

// madeAt is where an ID has its seconds since 1970. They order look-ups, and date a report
// and the swarm's first store. No file that is stored depends on them.
const madeAt = 12

// NewID returns a name that no group has had.
func NewID() (id ID) {
	rand.Read(id[:madeAt])
	binary.BigEndian.PutUint32(id[madeAt:], uint32(time.Now().Unix()))
	return id
}

// Made returns when the group was opened, by its keeper's clock.
func (id ID) Made() time.Time { return time.Unix(int64(binary.BigEndian.Uint32(id[madeAt:])), 0) }

// ParseID is the inverse of [ID.String].
func ParseID(s string) (ID, error) {
	b, err := hex.DecodeString(s)
	if err != nil || len(b) != len(ID{}) {
		return ID{}, fmt.Errorf("group ID %q: want 32 hexadecimal digits", s)
	}
	return ID(b), nil
}

// String returns the ID in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// ShelfID names one of a group's n shelves.
type ShelfID struct {
	_     struct{} `cbor:",toarray"`
	Group ID
	Index int
}

// UnmarshalCBOR refuses an index that no code has. [Record.IndexOf] gives -1 for a host with
// no seat, so a shelf with that index would pass for the host's own.
func (s *ShelfID) UnmarshalCBOR(item []byte) error {
	type plainShelfID ShelfID
	if err := codec.Unmarshal(item, (*plainShelfID)(s)); err != nil {
		return err
	}
	return CheckIndexes(s.Index)
}

// CheckIndexes returns an error if no code has one of these indexes. Whoever knows the
// group must still compare them with its n.
func CheckIndexes(indexes ...int) error {
	for _, index := range indexes {
		if index < 0 || index >= erasure.MaxN {
			return fmt.Errorf("no shelf has index %d", index)
		}
	}
	return nil
}

// Compare orders shelves by group, then index.
func (s ShelfID) Compare(other ShelfID) int {
	return cmp.Or(bytes.Compare(s.Group[:], other.Group[:]), cmp.Compare(s.Index, other.Index))
}

// Spot is where one stored copy of a file begins.
type Spot struct {
	_      struct{} `cbor:",toarray"`
	Group  ID
	Offset int64
}

// Compare puts the older of two spots first.
func (s Spot) Compare(other Spot) int {
	return cmp.Or(
		bytes.Compare(s.Group[madeAt:], other.Group[madeAt:]),
		bytes.Compare(s.Group[:madeAt], other.Group[:madeAt]),
		cmp.Compare(s.Offset, other.Offset),
	)
}

// Mark is a moment in the catalog's history.
type Mark struct {
	// Generation rises whenever the catalog may have lost its latest writes.
	// Its low bits are random, so two histories never share one.
	Generation uint64 `cbor:"1,keyasint"`
	Revision   int64  `cbor:"2,keyasint"`
}

// Label is a keeper's order to one host to hold one shelf. It lies at the head of that
// shelf until a later one replaces it.
type Label struct {
	Mark  Mark         `cbor:"1,keyasint"`
	Shelf ShelfID      `cbor:"2,keyasint"`
	Code  erasure.Code `cbor:"3,keyasint"`
	Host  identity.ID  `cbor:"4,keyasint"`
	Order uint32       `cbor:"5,keyasint"` // the record's version when the order was given
	// Layout says how the shelf's file is arranged. A host refuses one that it does not know.
	Layout Layout `cbor:"6,keyasint,omitempty"`
	// Assigned makes the label an assignment: the host had the seat in that version of the
	// record. Without it, the label only orders a shelf that may never get the seat.
	Assigned bool `cbor:"7,keyasint,omitempty"`
	// Joined is when the host joined, so that a catalog that is lost can tell it from a newcomer.
	// Time as a guest of a closed network does not count.
	Joined Instant `cbor:"30,keyasint,omitempty"`
	// JoinedMS is what the releases up to ba470c3f signed in its place, in Unix time.
	JoinedMS int64 `cbor:"8,keyasint,omitempty"`
	// ChosenBy is [Record.ChosenBy], for a catalog that is lost.
	ChosenBy identity.ID `cbor:"20,keyasint,omitzero"`
}

// Layout numbers the ways to arrange a shelf's file.
type Layout uint8

// SlotsInOrder is the only layout so far: each slot lies whole at its offset.
const SlotsInOrder Layout = 0

// Validate reports whether a group could have the shelf that l names.
func (l Label) Validate() error {
	if l.Shelf.Index < 0 || l.Shelf.Index >= l.Code.N {
		return fmt.Errorf("code %v has no index %d", l.Code, l.Shelf.Index)
	}
	return l.Code.Validate()
}

// Compare orders two labels for one seat by when they were given. Generations
// come first, since a record's version can go back along with the catalog.
func (l Label) Compare(other Label) int {
	return cmp.Or(cmp.Compare(l.Mark.Generation, other.Mark.Generation), cmp.Compare(l.Order, other.Order))
}

// Seal says that a group takes no more files, and which ones it holds.
type Seal struct {
	Mark     Mark     `cbor:"1,keyasint"`
	Group    ID       `cbor:"2,keyasint"`
	Contents Contents `cbor:"3,keyasint"`
	// ChosenBy is as in a [Label]. Most labels are older than an operator's swap of one host.
	ChosenBy identity.ID `cbor:"20,keyasint,omitzero"`
}

// Contents sums up a packing list.
type Contents struct {
	List  slot.Hash `cbor:"1,keyasint"` // BLAKE3 of the encoded list
	Files int       `cbor:"2,keyasint"`
	Bytes int64     `cbor:"3,keyasint"` // of the files, before redundancy
	Span  int64     `cbor:"4,keyasint"` // what their slots take on one shelf: with padding, without the gaps between them
	End   int64     `cbor:"5,keyasint"` // offset just past the last slot
	// Version is zero while a row begins with an offset and an entry.
	Version uint8 `cbor:"6,keyasint,omitempty"`
	// ExtraBytes is how much longer than [PlaceSize] each row is. This version writes none.
	ExtraBytes uint8 `cbor:"7,keyasint,omitempty"`
}

// Purpose implements [identity.Statement].
func (Mark) Purpose() string { return "holdfast mark v1" }

// Purpose implements [identity.Statement].
func (Label) Purpose() string { return "holdfast label v1" }

// Purpose implements [identity.Statement].
func (Seal) Purpose() string { return "holdfast seal v1" }

// maxSigned lets any label share a shelf's head, which is one page, with any seal.
// Today each takes under a third of it.
const maxSigned = 1536

// MaxSize implements [identity.BoundedStatement].
func (Mark) MaxSize() int { return maxSigned }

// MaxSize implements [identity.BoundedStatement].
func (Label) MaxSize() int { return maxSigned }

// MaxSize implements [identity.BoundedStatement].
func (Seal) MaxSize() int { return maxSigned }

// Compare orders marks by generation, then revision.
func (m Mark) Compare(o Mark) int {
	return cmp.Or(cmp.Compare(m.Generation, o.Generation), cmp.Compare(m.Revision, o.Revision))
}
