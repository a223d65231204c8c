package slot

import (
	"encoding/binary"
	"io"
	"slices"
	"testing"
)

func numberedSeed(i int) (seed Seed) {
	binary.LittleEndian.PutUint64(seed[:], uint64(i))
	return seed
}

var abridgedForms = []Form{BodyOnly, WithHead}

func TestAbridgedProofsLeadToTheirSlotsRootsUnlessOneIsSpoiled(t *testing.T) {
	const index = 1
	var shelf []*Stored
	var want []Hash
	for _, size := range []int{0, 1, 2048, 2050, 6000, 70_000, 600_000, 70 << 20} { // The last has three cells.
		f := encode(rs(2, 3), randomBytes(size))
		shelf, want = append(shelf, must(Open(f.shelve(t, index), shelfStart))), append(want, f.Roots[index])
	}
	for round := range 100 {
		seed, form := numberedSeed(round), abridgedForms[round%2]
		var proofs []Abridged
		for i, s := range shelf {
			offset := int64(i) * Align
			proofs = append(proofs, Abridged{&s.Entry, offset, Abridge(form, s.Entry, index, seed, offset, must(s.Prove(seed, offset)))})
		}
		if roots, err := AbridgedRoots(form, index, seed, proofs); !slices.Equal(roots, want) {
			t.Fatalf("round %d: good proofs failed: %v", round, err)
		}
		for i, good := range proofs {
			passes := func(proof []byte) bool {
				spoiled := slices.Clone(proofs)
				spoiled[i].Proof = proof
				roots, err := AbridgedRoots(form, index, seed, spoiled)
				return err == nil && (form == WithHead || slices.Equal(roots, want))
			}
			proof := good.Proof
			if passes(nil) || passes(proof[:len(proof)-1]) || passes(append(proof, 0)) {
				t.Fatalf("%d bytes, round %d: a proof of another length passed", good.Entry.Size, round)
			}
			for at := round / 2 % 31; at < len(proof); at += 31 {
				if proof[at]++; passes(proof) {
					t.Fatalf("%d bytes, round %d: it passed with byte %d spoiled", good.Entry.Size, round, at)
				}
				proof[at]--
			}
		}
	}
}

// BlankProof returns the full proof of a slot of zeros, which it reads from disk as a host would.
func BlankProof(e Entry, seed Seed, offset int64, disk io.ReaderAt) []byte {
	front := make([]byte, frontSize)
	disk.ReadAt(front, 0)
	if l := e.Layout(); l.Span() > frontSize {
		front = front[:min(frontSize, l.bodyAt())]
	}
	return must((&Stored{Entry: e, shelf: disk, front: front}).prove(challenge{seed: seed, offset: offset}))
}
