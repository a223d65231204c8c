package erasure

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRightBlocksAreFoundAmongWrongOnes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	rng := rand.New(source)
	allButOne, half := func(spare int) int { return spare - 1 }, func(spare int) int { return spare / 2 }
	damages := []struct {
		name  string
		most  func(spare int) int
		spoil func(block []byte, nth int)
	}{
		{"noise", allButOne, func(b []byte, _ int) { source.Read(b) }},
		{"scattered bits", allButOne, func(b []byte, nth int) { b[64*rng.IntN(len(b)/64)+nth] ^= 4 }},
		{"one bit of each", half, func(b []byte, _ int) { b[5] ^= 1 }},
		{"one position of each symbol", half, func(b []byte, _ int) { b[64*rng.IntN(len(b)/64)] ^= byte(1 + rng.IntN(255)) }},
	}
	for _, shape := range []Code{
		{Kind: Regenerating, K: 8, N: 24, D: 16}, {Kind: Regenerating, K: 4, N: 12, D: 7}, {Kind: Regenerating, K: 1, N: 4, D: 1},
		{Kind: Lanes, K: 8, N: 24, D: 16}, {Kind: Lanes, K: 5, N: 12, D: 10}, {Kind: Lanes, K: 3, N: 6, D: 3}, {Kind: Lanes, K: 1, N: 4, D: 2},
		{Kind: Regenerating, K: 2, N: 8, D: 6}, {Kind: ReedSolomon, K: 8, N: 24, D: 8}, {Kind: ReedSolomon, K: 1, N: 3, D: 1},
	} {
		code, err := shape.WithHelpers(shape.D)
		if err != nil {
			t.Fatal(err)
		}
		coder, _ := For(code)
		for _, damage := range damages {
			for try := range 40 {
				blocks := newMatrix(code.N, code.BlockFor(1))
				data := make([]byte, code.Padded(1))
				source.Read(data)
				if err := coder.Encode(blocks, data); err != nil {
					t.Fatal(err)
				}
				order, missing := rng.Perm(code.N), try%2*rng.IntN(code.N-code.K)
				wrong := order[missing:][:damage.most(code.N-code.K-missing)]
				for _, i := range order[:missing] {
					blocks[i] = nil
				}
				for nth, i := range wrong {
					damage.spoil(blocks[i], nth)
				}
				right := func(choice []int) bool {
					return !slices.ContainsFunc(choice, func(i int) bool { return slices.Contains(wrong, i) })
				}
				if !slices.ContainsFunc(slices.Collect(code.Choices(blocks)), right) {
					t.Errorf("%v, %s: no right choice with %v wrong and %v missing", code, damage.name, wrong, order[:missing])
				}
			}
		}
	}
}
