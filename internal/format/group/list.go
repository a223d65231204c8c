package group

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

const (
	// PlaceSize is the length of an encoded place, which begins each row of a list.
	PlaceSize = 8 + slot.EntrySize
	// MaxListSize is the length of the longest encoded list. One with longer rows has fewer.
	MaxListSize = MaxFiles * PlaceSize
	// maxOffset is beyond any shelf, and far from overflow.
	maxOffset = 1 << 48
)

// Place is where a file lies in its group. The offset is the same on all n
// shelves, which is why a host needs no index.
type Place struct {
	Offset int64      `cbor:"1,keyasint"` // from the start of the shelf's slots; a multiple of slot.Align
	Entry  slot.Entry `cbor:"2,keyasint"`
}

// Validate reports whether a slot could lie at p.
func (p Place) Validate() error {
	if p.Offset < 0 || p.Offset >= maxOffset || p.Offset%slot.Align != 0 {
		return fmt.Errorf("no slot can start at offset %d", p.Offset)
	}
	return p.Entry.Validate()
}

// End returns the offset just past the slot at p.
func (p Place) End() int64 { return p.Offset + p.Entry.Layout().Span() }

// List is a packing list: a group's files, by rising offset.
type List []Place

// Validate reports whether l could be a packing list: its places are valid, in
// order, and do not overlap.
func (l List) Validate() error {
	if len(l) > MaxFiles {
		return fmt.Errorf("packing list of %d files: the most is %d", len(l), MaxFiles)
	}
	var end int64
	for i, p := range l {
		if err := p.Validate(); err != nil {
			return fmt.Errorf("packing list, file %d: %w", i, err)
		}
		if p.Offset < end {
			return fmt.Errorf("packing list, file %d: starts at %d, but the one before ends at %d", i, p.Offset, end)
		}
		end = p.End()
	}
	return nil
}

// Encode returns the places of a valid list, end to end.
func (l List) Encode() []byte {
	b := make([]byte, 0, len(l)*PlaceSize)
	for _, p := range l {
		b = p.Entry.Append(binary.LittleEndian.AppendUint64(b, uint64(p.Offset)))
	}
	return b
}

// DecodeList is the inverse of [List.Encode]. It returns only valid lists, and so none
// with a row of a later version: for those, see [Contents.ReadList].
func DecodeList(b []byte) (List, error) {
	if len(b) > MaxListSize || len(b)%PlaceSize != 0 {
		return nil, fmt.Errorf("no packing list has %d bytes", len(b))
	}
	l := slices.Grow(List(nil), len(b)/PlaceSize)
	for encoded := range slices.Chunk(b, PlaceSize) {
		place, err := DecodePlace(encoded)
		if err != nil {
			return nil, fmt.Errorf("packing list, file %d: %w", len(l), err)
		}
		l = append(l, place)
	}
	if err := l.Validate(); err != nil {
		return nil, err
	}
	return l, nil
}

// DecodePlace decodes [PlaceSize] bytes of an encoded list.
func DecodePlace(b []byte) (Place, error) {
	entry, err := slot.DecodeEntry(b[8:])
	return Place{Offset: int64(binary.LittleEndian.Uint64(b)), Entry: entry}, err
}

// Contents sums up a valid list.
func (l List) Contents() Contents {
	c := l.sums()
	c.List = merkle.Sum(l.Encode())
	return c
}

// sums is [List.Contents] without the hash.
func (l List) sums() Contents {
	c := Contents{Files: len(l), Span: l.Span()}
	for _, p := range l {
		c.Bytes += p.Entry.Size
	}
	if len(l) > 0 {
		c.End = l[len(l)-1].End()
	}
	return c
}

// Span returns the bytes that the files' slots take on one shelf. Places that were
// given back leave gaps between them, which take none.
func (l List) Span() (span int64) {
	for _, p := range l {
		span += p.Entry.Layout().Span()
	}
	return span
}

// At returns the place that starts at offset.
func (l List) At(offset int64) (Place, bool) {
	i, ok := slices.BinarySearchFunc(l, offset, func(p Place, offset int64) int { return cmp.Compare(p.Offset, offset) })
	if !ok {
		return Place{}, false
	}
	return l[i], true
}

// Has reports whether p is in l.
func (l List) Has(p Place) bool {
	listed, ok := l.At(p.Offset)
	return ok && listed == p
}

// Without returns the places of l, which may be in any order, that other lacks.
func (l List) Without(other List) (rest List) {
	for _, p := range l {
		if !other.Has(p) {
			rest = append(rest, p)
		}
	}
	return rest
}

// Fit returns where in l a place would go, and whether there is room for it.
func (l List) Fit(p Place) (i int, ok bool) {
	i, _ = slices.BinarySearchFunc(l, p, ByOffset)
	return i, len(l) < MaxFiles && !l.overlapsAt(i, p)
}

// Overlaps reports whether a place shares any bytes with one of l's.
func (l List) Overlaps(p Place) bool {
	i, _ := slices.BinarySearchFunc(l, p, ByOffset)
	return l.overlapsAt(i, p)
}

// overlapsAt is [List.Overlaps] for a place that would go at i.
func (l List) overlapsAt(i int, p Place) bool {
	return i > 0 && l[i-1].End() > p.Offset || i < len(l) && p.End() > l[i].Offset
}

// Offsets returns where each place starts.
func (l List) Offsets() (offsets []int64) {
	for _, p := range l {
		offsets = append(offsets, p.Offset)
	}
	return offsets
}

// ByOffset is the order of a list.
func ByOffset(a, b Place) int { return cmp.Compare(a.Offset, b.Offset) }

// ProveList answers a challenge to an encoded list with one cell and its path.
// An empty list has no cells, and an empty proof.
func ProveList(encoded []byte, seed slot.Seed) []byte {
	if len(encoded) == 0 {
		return nil
	}
	tree := merkle.NewTree(encoded)
	proof, _ := tree.AppendProof(nil, listCell(seed, tree.Size)) // Reads from memory do not fail.
	return proof
}

// CheckList returns [slot.ErrBadProof] unless proof is what [ProveList] gives
// for the list that c sums up.
func CheckList(c Contents, seed slot.Seed, proof []byte) error {
	ok := c.Files == 0
	if size := int64(c.ListSize()); size > 0 {
		proof, ok = merkle.CheckProof(c.List, size, listCell(seed, size), proof)
	}
	if !ok || len(proof) > 0 {
		return slot.ErrBadProof
	}
	return nil
}

// DigestList answers a challenge to an encoded list for a checker that has the list itself. It is shorter than
// [ProveList], and covers every cell. The seed is the hash's key: as a mere prefix, it would change only the first cell's node.
func DigestList(encoded []byte, seed slot.Seed) []byte {
	if len(encoded) == 0 {
		return nil
	}
	digest := merkle.KeyedSum(merkle.Sum(seed[:]), encoded)
	return digest[:]
}

func listCell(seed slot.Seed, size int64) int64 {
	return merkle.Draw([merkle.HashSize]byte{}, seed[:], merkle.Cells(size))
}
