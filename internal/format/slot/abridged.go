package slot

import "github.com/ferrowood/holdfast/internal/format/merkle"

// An abridged proof is a proof without the other slots' roots, which are a third
// of a small one:
//
//	this slot's root | hash of the file's tree | the cells, as in a proof
//
// Nothing in it leads to the entry's root. It is worth something only to a checker
// that knows its two roots, the first two parts, from an earlier proof in full.

const abridgedRootsSize = 2 * merkle.HashSize

// Abridge shortens a good proof of slot number index, in place.
func Abridge(e Entry, index int, proof []byte) []byte {
	start := int(e.Layout().roots()) - merkle.HashSize
	copy(proof[start:], proof[index*merkle.HashSize:][:merkle.HashSize])
	return proof[start:]
}

// AbridgedRoots returns the hashes that the cells of a good abridged proof lead to.
func AbridgedRoots(abridged []byte) []byte { return abridged[:abridgedRootsSize] }

// CheckAbridged is [Check] for an abridged proof. The caller must check its [AbridgedRoots].
func CheckAbridged(e Entry, index int, seed Seed, offset int64, proof []byte) error {
	if err := e.Validate(); err != nil {
		return err
	}
	c := challenge{root: e.Root, seed: seed, offset: offset, index: index}
	if len(proof) < abridgedRootsSize || !c.cellsLeadTo(e.Layout(), Hash(proof), Hash(proof[merkle.HashSize:]), proof[abridgedRootsSize:]) {
		return ErrBadProof
	}
	return nil
}
