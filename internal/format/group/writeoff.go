package group

import (
	"cmp"
	"math/bits"
	"slices"
)

// WriteOff names the slots of one file that nobody has to prove or rebuild any
// more. It frees nothing: hosts keep the ones that they have.
type WriteOff struct {
	Offset int64   `cbor:"1,keyasint"`
	Cause  Cause   `cbor:"2,keyasint"`
	Slots  Indexes `cbor:"3,keyasint"`
}

// Cause is why slots were written off. Each rests on bytes that a keeper has checked.
type Cause uint8

// Miscoded slots match their roots, but are not what the file's other slots give.
const Miscoded Cause = 1

// WriteOffs are a group's write-offs, by rising offset, and at most one for a file.
type WriteOffs []WriteOff

func (ws WriteOffs) search(offset int64) (int, bool) {
	return slices.BinarySearchFunc(ws, offset, func(w WriteOff, offset int64) int { return cmp.Compare(w.Offset, offset) })
}

// Of returns the written-off slots of the file at offset, or nil if it has none.
func (ws WriteOffs) Of(offset int64) Indexes {
	if i, ok := ws.search(offset); ok {
		return ws[i].Slots
	}
	return nil
}

// OnShelf returns how many slots of one index are written off.
func (ws WriteOffs) OnShelf(index int) (n int) {
	for _, w := range ws {
		if w.Slots.Has(index) {
			n++
		}
	}
	return n
}

// Set adds a write-off, in place of any that its file had.
func (ws *WriteOffs) Set(w WriteOff) {
	if i, ok := ws.search(w.Offset); ok {
		(*ws)[i] = w
	} else {
		*ws = slices.Insert(*ws, i, w)
	}
}

// Indexes is a set of slot indexes: index i is bit i%8 of byte i/8.
type Indexes []byte

// AllIndexes returns the set of a file's n slots.
func AllIndexes(n int) (all Indexes) {
	for i := range n {
		all.Add(i)
	}
	return all
}

// Add puts an index in the set.
func (s *Indexes) Add(i int) {
	for len(*s) <= i/8 {
		*s = append(*s, 0)
	}
	(*s)[i/8] |= 1 << (i % 8)
}

// Remove takes an index out of the set.
func (s Indexes) Remove(i int) {
	if s.Has(i) {
		s[i/8] &^= 1 << (i % 8)
	}
}

// Has reports whether an index is in the set.
func (s Indexes) Has(i int) bool { return i >= 0 && i/8 < len(s) && s[i/8]&(1<<(i%8)) != 0 }

// Count returns the number of indexes in the set.
func (s Indexes) Count() (n int) {
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}
