package slot

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Form is how much of a proof is sent. The abridged forms use joint proofs (see [merkle.AppendJoint]),
// and leave out every hash that a checker can compute.
type Form uint8

const (
	// Full is what [Stored.Prove] returns.
	Full Form = iota
	// BodyOnly is the joint proof of the body's cells or, if the body is empty, the slot's root. Nothing in it
	// leads to the entry's root, or covers the head. It is for a checker that knows the slot's root from an earlier proof.
	BodyOnly
	// WithHead shows all that [Full] does. After [BodyOnly] it has the same for the file's tree, and then the other slots' roots.
	WithHead
)

// HeadEvery is how many routine challenges there are for each that covers the slots' heads.
const HeadEvery = 8

// RoutineProofSize returns a little more than the mean length of a valid entry's routine proofs.
func RoutineProofSize(e Entry) float64 {
	body, head := AbridgedSizes(e)
	return float64(body) + float64(head)/HeadEvery
}

// AbridgedSizes returns about the length of a valid entry's [BodyOnly] proof, and what [WithHead] adds to that.
func AbridgedSizes(e Entry) (body, head int64) {
	l := e.Layout()
	cells := cellsAsked(l.Body())
	return cells * int64(merkle.MaxProofSize(l.Body()/max(cells, 1))), l.roots() + int64(merkle.MaxProofSize(l.tree()))
}

// Abridge puts a good full proof of slot number index into some form.
func Abridge(form Form, e Entry, index int, seed Seed, offset int64, proof []byte) []byte {
	if form == Full {
		return proof
	}
	l, c := e.Layout(), challenge{root: e.Root, seed: seed, offset: offset, index: index}
	roots, tree, rest := proof[:l.roots()], Hash(proof[l.roots():]), proof[l.roots()+merkle.HashSize:]
	short, rest := appendJoint(make([]byte, 0, len(proof)), RootInProof(index, roots), l.Body(), c.appendSpacedCells(nil, l.Body()), rest)
	if form == BodyOnly {
		return short
	}
	short, _ = appendJoint(short, tree, l.tree(), c.appendTreeCell(nil, l), rest)
	return append(append(short, roots[:index*merkle.HashSize]...), roots[(index+1)*merkle.HashSize:]...)
}

// appendJoint is [merkle.AppendJoint], but the root of empty data stands for its proof.
func appendJoint(dst []byte, root Hash, size int64, cells []int64, proofs []byte) (joint, rest []byte) {
	if size == 0 {
		return append(dst, root[:]...), proofs
	}
	return merkle.AppendJoint(dst, size, cells, proofs)
}

// RootInProof returns the slot's root from a good full proof.
func RootInProof(index int, proof []byte) Hash { return Hash(proof[index*merkle.HashSize:]) }

// Abridged is an abridged proof, of the slot of a valid entry at some offset in its group.
type Abridged struct {
	Entry  *Entry
	Offset int64
	Proof  []byte
}

// AbridgedRoots returns the slots' roots that the proofs from a shelf lead to, or [ErrBadProof] if any is bad. Those of
// [WithHead] are then known to be true. The caller must compare those of [BodyOnly] with roots that are.
func AbridgedRoots(form Form, index int, seed Seed, proofs []Abridged) ([]Hash, error) {
	type head struct {
		tree       Hash
		otherRoots []byte
	}
	var heads []head
	if form == WithHead {
		heads = make([]head, len(proofs))
	}
	batch, roots, ok := merkle.NewBatch(), make([]Hash, len(proofs)), true
	for i := 0; ok && i < len(proofs); i++ {
		p, room := proofs[i], [maxCells]int64{}
		l, c := p.Entry.Layout(), challenge{root: p.Entry.Root, seed: seed, offset: p.Offset, index: index}
		var rest []byte
		rest, ok = addJoint(batch, &roots[i], l.Body(), c.appendSpacedCells(room[:0], l.Body()), p.Proof)
		if form != WithHead {
			ok = ok && len(rest) == 0
		} else if ok {
			heads[i].otherRoots, ok = addJoint(batch, &heads[i].tree, l.tree(), c.appendTreeCell(room[:0], l), rest)
		}
	}
	batch.Finish()
	for i, h := range heads {
		ok = ok && proofs[i].Entry.commitsTo(index, roots[i], h.otherRoots, h.tree)
	}
	if !ok {
		return nil, ErrBadProof
	}
	return roots, nil
}

// addJoint is [merkle.Batch.Add] for what [appendJoint] wrote.
func addJoint(batch *merkle.Batch, root *Hash, size int64, cells []int64, proof []byte) (rest []byte, ok bool) {
	if size == 0 {
		n := copy(root[:], proof)
		return proof[n:], n == len(root)
	}
	slices.Sort(cells)
	return batch.Add((*[merkle.HashSize]byte)(root), size, cells, proof)
}

// commitsTo reports whether e's root follows from one slot's root, those of the others, and the hash of the file's tree.
func (e Entry) commitsTo(index int, root Hash, others []byte, tree Hash) bool {
	if e.checkIndex(index) != nil || len(others) != (e.Code.N-1)*merkle.HashSize {
		return false
	}
	var room [merkle.CellSize]byte // enough for the usual codes
	roots := slices.Insert(append(room[:0], others...), index*merkle.HashSize, root[:]...)
	return e.rootOver(roots, tree) == e.Root
}
