package erasure

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAKernelGetsTilesOnlyOnceItIsMuchUsedAndGivesTheSameWithThem(t *testing.T) {
	rng := rand.NewChaCha8([32]byte{})
	random := func(rows, columns int) matrix {
		m := newMatrix(rows, columns)
		for _, row := range m {
			rng.Read(row)
		}
		return m
	}
	for _, shape := range [][2]int{{1, 1}, {1, 16}, {10, 10}, {11, 21}, {23, 7}} {
		for _, add := range []bool{false, true} {
			k, in, before := newKernel(random(shape[0], shape[1])), random(shape[1], tileWorth+33), random(shape[0], tileWorth+33)
			var first matrix
			for use := range tileAfter + 1 {
				if k.tiles != nil {
					t.Fatalf("%v: it has tiles after %d uses", shape, use)
				}
				out := newMatrix(len(before), len(before[0]))
				for i := range out {
					copy(out[i], before[i])
				}
				if must(0, k.apply(out, in, add)); first == nil {
					first = out
				} else if !slices.EqualFunc(out, first, bytes.Equal) {
					t.Fatalf("%v: use %d gives another product", shape, use)
				}
			}
			if k.tiles == nil {
				t.Errorf("%v: it has no tiles", shape)
			}
		}
	}
}
