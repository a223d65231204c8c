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

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/slot"
)

// MaxFiles is the most files in a group. It bounds a packing list, at
// 89 bytes a file, and the work of challenging or moving one shelf.
const MaxFiles = 4096

// ID names a group. It is random, so a catalog that has forgotten a group
// never gives its name to another. But it ends with when it was made.
type ID [16]byte

// madeAt is where an ID has its seconds since 1970. They only order look-ups and
// date a report, so a wrong clock costs nothing but time.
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
	_ struct{} `cbor:",toarray"`
	// Generation rises whenever the catalog may have lost its latest writes.
	// Its low bits are random, so two histories never share one.
	Generation uint64
	Revision   int64
	// Seats is how many shelves had files then. It tells a catalog that has been
	// lost how many it has yet to hear of.
	Seats int64
}

// Label is a keeper's order to one host to hold one shelf. It lies at the head
// of that shelf for life.
type Label struct {
	_     struct{} `cbor:",toarray"`
	Mark  Mark
	Shelf ShelfID
	Code  erasure.Code
	Host  identity.ID
	Order uint32 // the record's version when the order was given
}

// Compare orders two labels for one seat by when they were given. Generations
// come first, since a record's version can go back along with the catalog.
func (l Label) Compare(other Label) int {
	return cmp.Or(cmp.Compare(l.Mark.Generation, other.Mark.Generation), cmp.Compare(l.Order, other.Order))
}

// Seal says that a group takes no more files, and which ones it holds.
type Seal struct {
	_        struct{} `cbor:",toarray"`
	Mark     Mark
	Group    ID
	Contents Contents
}

// Contents sums up a packing list.
type Contents struct {
	_     struct{}  `cbor:",toarray"`
	List  slot.Hash // BLAKE3 of the encoded list
	Files int
	Bytes int64 // of the files, before redundancy
	Span  int64 // what their slots take on one shelf: with padding, without the gaps between them
	End   int64 // offset just past the last slot
}

// Purpose implements [identity.Statement].
func (Mark) Purpose() string { return "holdfast mark v1" }

// Purpose implements [identity.Statement].
func (Label) Purpose() string { return "holdfast label v1" }

// Purpose implements [identity.Statement].
func (Seal) Purpose() string { return "holdfast seal v1" }

// Compare orders marks by generation, then revision.
func (m Mark) Compare(o Mark) int {
	return cmp.Or(cmp.Compare(m.Generation, o.Generation), cmp.Compare(m.Revision, o.Revision))
}
