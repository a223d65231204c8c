package merkle

import (
	"cmp"
	"slices"
)

// A joint proof of some cells has, from left to right, each of the cells and the node of each largest
// subtree that has none of them. Unlike their own proofs, it has no node twice, and none that follows
// from the cells. It does not name the root: a checker computes that with a [Batch], and compares it.

// AppendJoint appends the joint proof of some distinct cells of size bytes. It takes their
// own good proofs, end to end, and also returns what follows those.
func AppendJoint(dst []byte, size int64, cells []int64, proofs []byte) (joint, rest []byte) {
	type piece struct {
		first int64 // cell
		bytes []byte
	}
	var pieces []piece
	for _, cell := range cells {
		pieces = append(pieces, piece{cell, take(&proofs, cellRange(size, cell).Len())})
		for width := int64(1); width < Cells(size); width *= 2 {
			sibling := (cell/width ^ 1) * width
			if sibling >= Cells(size) {
				continue
			}
			node := take(&proofs, HashSize)
			if !slices.ContainsFunc(cells, func(other int64) bool { return other/width == sibling/width }) {
				pieces = append(pieces, piece{sibling, node})
			}
		}
	}
	// A subtree with none of the cells is the sibling of just one that has some, but that may have several.
	slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(a.first, b.first) })
	for _, p := range slices.CompactFunc(pieces, func(a, b piece) bool { return a.first == b.first }) {
		dst = append(dst, p.bytes...)
	}
	return dst, proofs
}

func cellRange(size, cell int64) Range { return Range{cell * CellSize, min((cell+1)*CellSize, size)} }
