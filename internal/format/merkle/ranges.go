package merkle

import (
	"iter"
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// A proof of some ranges has what the root needs besides their bytes, from left to right: the
// node of each largest subtree that the ranges miss, and the other bytes of each cell that they cut.
// Both ends know the ranges, so the proof has no framing.

// Range is the bytes in [From, To). Lists of ranges are rising, and do not overlap.
type Range struct{ From, To int64 }

// Len returns the number of bytes.
func (r Range) Len() int64 { return r.To - r.From }

// children splits a subtree of more than one cell, by BLAKE3's rule.
func (r Range) children() (left, right Range) {
	middle := r.From + 1<<(bits.Len64(uint64(r.Len()-1))-1)
	return Range{r.From, middle}, Range{middle, r.To}
}

// covered returns how many of r's bytes lie in some ranges.
func (r Range) covered(ranges []Range) (n int64) {
	for _, other := range ranges {
		n += max(0, min(r.To, other.To)-max(r.From, other.From))
	}
	return n
}

// cut yields r in parts, and whether each lies in some ranges.
func (r Range) cut(ranges []Range) iter.Seq2[Range, bool] {
	return func(yield func(Range, bool) bool) {
		at := r.From
		for _, other := range ranges {
			if in := (Range{max(at, other.From), min(r.To, other.To)}); in.Len() > 0 {
				if !yield(Range{at, in.From}, false) || !yield(in, true) {
					return
				}
				at = in.To
			}
		}
		yield(Range{at, r.To}, false)
	}
}

// walkProof visits the parts of a proof that lie under a subtree. A node's width is the length
// that it would have if the data went on, which tells its height.
func walkProof(subtree Range, width int64, ranges []Range, node func(_ Range, width int64), bytes func(Range)) {
	switch covered := subtree.covered(ranges); {
	case covered == subtree.Len():
	case covered == 0:
		node(subtree, width)
	case subtree.Len() <= CellSize:
		for part, inRange := range subtree.cut(ranges) {
			if !inRange && part.Len() > 0 {
				bytes(part)
			}
		}
	default:
		left, right := subtree.children()
		walkProof(left, left.Len(), ranges, node, bytes)
		walkProof(right, left.Len(), ranges, node, bytes)
	}
}

// RangesProofSize returns the length of the proof of some ranges of size bytes.
func RangesProofSize(size int64, ranges []Range) (length int) {
	walkProof(Range{0, size}, size, ranges, func(Range, int64) { length += HashSize }, func(r Range) { length += int(r.Len()) })
	return length
}

// MaxRangeProofSize is more than one range adds to a proof, in data of up to 8 GiB: at each end
// the rest of a cell, and a node at each height.
const MaxRangeProofSize = 2 * (CellSize + 23*HashSize)

// CheckRanges reports whether data has, end to end, some ranges of the size bytes that hash to root.
// There must be a byte in them.
func CheckRanges(root [HashSize]byte, size int64, ranges []Range, data, proof []byte) bool {
	all := Range{0, size}
	if len(data) == 0 || int64(len(data)) != all.covered(ranges) || len(proof) != RangesProofSize(size, ranges) {
		return false
	}
	c := rangeChecker{ranges, data, proof}
	return finish(c.over(all), true) == root
}

// rangeChecker hashes some ranges and their proof, using both up from the left.
type rangeChecker struct {
	ranges      []Range
	data, proof []byte
}

func take(b *[]byte, n int64) []byte {
	taken := (*b)[:n]
	*b = (*b)[n:]
	return taken
}

// over returns the node above a subtree that the ranges reach.
func (c *rangeChecker) over(subtree Range) guts.Node {
	if subtree.covered(c.ranges) == subtree.Len() {
		return overData(take(&c.data, subtree.Len()), subtree.From)
	} else if subtree.Len() > CellSize {
		left, right := subtree.children()
		return overPair(c.child(left), c.child(right))
	}
	cell := make([]byte, 0, CellSize)
	for part, inRange := range subtree.cut(c.ranges) {
		if inRange {
			cell = append(cell, take(&c.data, part.Len())...)
		} else {
			cell = append(cell, take(&c.proof, part.Len())...)
		}
	}
	return overData(cell, subtree.From)
}

func (c *rangeChecker) child(subtree Range) [8]uint32 {
	if subtree.covered(c.ranges) == 0 {
		return words(take(&c.proof, HashSize))
	}
	return guts.ChainingValue(c.over(subtree))
}
