package slot

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// An abridged proof has only the cells of the body, as a joint proof (see [merkle.AppendJoint]).
// If the body is empty, it is the slot's root.
//
// Nothing in it leads to the entry's root, or covers the head. It is worth something only to
// a checker that knows the slot's root from an earlier proof in full.

// FullEvery is how many routine challenges there are for each that asks for proofs in full.
const FullEvery = 8

// RoutineProofSize returns a little more than the mean length of a valid entry's routine proofs.
func RoutineProofSize(e Entry) float64 {
	body := e.Layout().Body()
	cells := cellsAsked(body)
	abridged := cells * int64(merkle.MaxProofSize(body/max(cells, 1)))
	return float64(int64(ProofSize(e))+(FullEvery-1)*abridged) / FullEvery
}

// Abridge shortens a good proof of slot number index.
func Abridge(e Entry, index int, seed Seed, offset int64, proof []byte) []byte {
	l := e.Layout()
	if l.Body() == 0 {
		root := RootInProof(index, proof)
		return root[:]
	}
	cells := challenge{root: e.Root, seed: seed, offset: offset, index: index}.appendSpacedCells(nil, l.Body())
	proof = proof[l.roots()+merkle.HashSize:]
	return merkle.AppendJoint(make([]byte, 0, len(proof)), l.Body(), cells, proof)
}

// RootInProof returns the slot's root from a good proof in full.
func RootInProof(index int, proof []byte) Hash { return Hash(proof[index*merkle.HashSize:]) }

// AbridgedRoot returns the slot's root that an abridged proof for a valid entry leads to. The caller must
// compare it with [RootInProof] of an earlier proof.
func AbridgedRoot(e Entry, index int, seed Seed, offset int64, proof []byte) (Hash, error) {
	l := e.Layout()
	body := l.Body()
	if body == 0 {
		if len(proof) != merkle.HashSize {
			return Hash{}, ErrBadProof
		}
		return Hash(proof), nil
	}
	var room [maxCells]int64
	cells := challenge{root: e.Root, seed: seed, offset: offset, index: index}.appendSpacedCells(room[:0], body)
	slices.Sort(cells)
	root, ok := merkle.JointRoot(body, cells, proof)
	if !ok {
		return Hash{}, ErrBadProof
	}
	return root, nil
}
