// Package shelftest makes the things that go on a shelf, for tests.
package shelftest

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Index is the index of the shelves that this package furnishes.
const Index = 1

// Slot is one slot of a file, and its place.
type Slot struct {
	group.Place
	Head slot.Head
	Body []byte
}

// Upload reads the slot's head, and then body, as a client would send them.
func (s Slot) Upload(body io.Reader) io.Reader {
	return io.MultiReader(bytes.NewReader(s.Head.Encode()), body)
}

// Reader reads the slot's body.
func (s Slot) Reader() io.Reader { return bytes.NewReader(s.Body) }

// Write writes the slot's body.
func (s Slot) Write(w io.Writer) error {
	_, err := w.Write(s.Body)
	return err
}

// Spoiled returns the slot with every byte of its body wrong.
func (s Slot) Spoiled() Slot {
	s.Body = bytes.Clone(s.Body)
	for i := range s.Body {
		s.Body[i] ^= 0xff
	}
	return s
}

// Shelf is what a keeper and a client would send to one host for one group.
type Shelf struct {
	ID     group.ShelfID
	Code   erasure.Code
	Keeper *identity.Self
	Host   identity.ID
	Slots  []Slot // end to end
}

// New furnishes a shelf of a new 2-of-4 group with files of some sizes.
func New(keeper *identity.Self, host identity.ID, sizes ...int64) *Shelf {
	code, err := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	if err != nil {
		panic(err)
	}
	s := &Shelf{ID: group.ShelfID{Group: group.NewID(), Index: Index}, Code: code, Keeper: keeper, Host: host}
	for _, size := range sizes {
		s.Add(slot.Entry{}, size)
	}
	return s
}

// Add furnishes one more slot, of the kind and with the parameter of an entry.
func (s *Shelf) Add(entry slot.Entry, size int64) {
	var body []byte
	entry.Code, entry.Size = s.Code, size
	head, err := slot.EncodeAs(entry, rand.NewChaCha8([32]byte{byte(len(s.Slots))}), func(blocks [][]byte) error {
		body = append(body, blocks[s.ID.Index]...)
		return nil
	})
	if err != nil {
		panic(err)
	}
	var offset int64
	if len(s.Slots) > 0 {
		offset = s.Slots[len(s.Slots)-1].End()
	}
	s.Slots = append(s.Slots, Slot{group.Place{Offset: offset, Entry: head.Entry}, head, body})
}

// Label returns the shelf's label of some order, which is also its revision.
func (s *Shelf) Label(order uint32) group.Label {
	mark := group.Mark{Generation: 1, Revision: int64(order)}
	return group.Label{Mark: mark, Shelf: s.ID, Code: s.Code, Host: s.Host, Order: order}
}

// SignedLabel is [Shelf.Label], signed.
func (s *Shelf) SignedLabel(order uint32) identity.Signed[group.Label] {
	return identity.Sign(s.Keeper, s.Label(order))
}

// List returns a packing list of the slots with some numbers.
func (s *Shelf) List(slots ...int) (list group.List) {
	for _, i := range slots {
		list = append(list, s.Slots[i].Place)
	}
	return list
}

// LaterSeal is [Shelf.Seal] as a later version might make it, with longer rows. The rows
// of the known slots mean what they do today. Those of the others use the extra bytes.
func (s *Shelf) LaterSeal(revision int64, known []int, others ...int) (identity.Signed[group.Seal], []byte) {
	const extraBytes = 17
	slots := slices.Sorted(slices.Values(slices.Concat(known, others)))
	var encoded []byte
	for _, i := range slots {
		extra := make([]byte, extraBytes)
		if slices.Contains(others, i) {
			extra[extraBytes-1] = 1
		}
		encoded = slices.Concat(encoded, s.List(i).Encode(), extra)
	}
	contents := s.List(slots...).Contents()
	contents.List, contents.ExtraBytes = merkle.Sum(encoded), extraBytes
	return identity.Sign(s.Keeper, group.Seal{Mark: group.Mark{Generation: 1, Revision: revision}, Group: s.ID.Group, Contents: contents}), encoded
}

// Seal returns a seal of some revision for those slots, and the encoded list.
func (s *Shelf) Seal(revision int64, slots ...int) (identity.Signed[group.Seal], []byte) {
	list := s.List(slots...)
	seal := group.Seal{Mark: group.Mark{Generation: 1, Revision: revision}, Group: s.ID.Group, Contents: list.Contents()}
	return identity.Sign(s.Keeper, seal), list.Encode()
}
