package merkle

import (
	"cmp"
	"slices"

	"lukechampine.com/blake3/guts"
)

// A joint proof of some cells has, from left to right, each of the cells and the node of each largest
// subtree that has none of them. Unlike their own proofs, it has no node twice, and none that follows
// from the cells. It does not name the root: a checker computes that, and compares it.

// AppendJoint appends the joint proof of some distinct cells of size bytes. It takes their
// own good proofs, end to end.
func AppendJoint(dst []byte, size int64, cells []int64, proofs []byte) []byte {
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
	return dst
}

// JointRoot returns the root that a joint proof leads to. There must be some cells, and they must be rising.
// It reports false if the proof has the wrong length.
func JointRoot(size int64, cells []int64, proof []byte) (root [HashSize]byte, ok bool) {
	j := jointProof{size: size, rest: proof}
	var top guts.Node
	j.over(&top, 0, Cells(size), cells)
	return finish(top, true), !j.short && len(j.rest) == 0
}

// jointProof uses a proof up from the left.
type jointProof struct {
	size  int64
	rest  []byte
	short bool
}

var zeroCell [CellSize]byte

func (j *jointProof) next(n int64) []byte {
	if int64(len(j.rest)) < n {
		j.short = true
		return zeroCell[:n]
	}
	return take(&j.rest, n)
}

// over sets node to the one above the cells in [from, to), of which some are in the proof.
func (j *jointProof) over(node *guts.Node, from, to int64, cells []int64) {
	if to-from == 1 {
		*node = overData(j.next(cellRange(j.size, from).Len()), from*CellSize)
		return
	}
	middle := from + int64(leftShare(int(to-from)))
	split, _ := slices.BinarySearch(cells, middle)
	left := j.child(node, from, middle, cells[:split])
	*node = overPair(left, j.child(node, middle, to, cells[split:]))
}

func (j *jointProof) child(scratch *guts.Node, from, to int64, cells []int64) [8]uint32 {
	if len(cells) == 0 {
		return words(j.next(HashSize))
	}
	j.over(scratch, from, to, cells)
	return guts.ChainingValue(*scratch)
}

func cellRange(size, cell int64) Range { return Range{cell * CellSize, min((cell+1)*CellSize, size)} }
