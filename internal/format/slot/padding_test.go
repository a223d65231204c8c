package slot

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// The file has no zero byte, so none of its own can pass for padding.
func TestExactlyThePaddingMustBeZeros(t *testing.T) {
	for _, shape := range []erasure.Code{
		{Kind: erasure.Lanes, K: 8, N: 24, D: 16}, {Kind: erasure.Lanes, K: 2, N: 4, D: 3}, {Kind: erasure.Regenerating, K: 8, N: 24, D: 16}, {Kind: erasure.ReedSolomon, K: 3, N: 6, D: 3},
	} {
		code, err := shape.WithHelpers(shape.D)
		if err != nil {
			t.Fatal(err)
		}
		for _, size := range []int{1, 5000, erasure.StripeSize, 2*erasure.StripeSize + 70000} {
			entry, bodies := Entry{Code: code, Size: int64(size)}, make([][]byte, code.N)
			if _, err := EncodeAs(entry, bytes.NewReader(bytes.Repeat([]byte{1}, size)), func(blocks [][]byte) error {
				for i := range blocks {
					bodies[i] = append(bodies[i], blocks[i]...)
				}
				return nil
			}); err != nil {
				t.Fatal(err)
			}
			l, padding, found := entry.Layout(), 0, 0
			read := func(index int) error {
				checker := l.NewPaddingChecker(index)
				for piece := range slices.Chunk(bodies[index], 1000) {
					_, _ = checker.Write(piece)
				}
				return checker.Err()
			}
			for index := range code.N {
				if err := read(index); err != nil {
					t.Fatalf("%v, %d bytes, slot %d: %v", code, size, index, err)
				}
			}
			for stripe := range l.Stripes() {
				_, length, at, _ := l.Stripe(stripe)
				padding += code.Padded(length) - length
				for index := range code.K {
					from, to := code.PaddingIn(index, length)
					pad := bodies[index][at:][from:to]
					if found += len(pad); len(pad) == 0 {
						continue
					}
					for _, i := range slices.Compact([]int{0, len(pad) - 1}) {
						if pad[i] = 1; !errors.Is(read(index), ErrPadding) {
							t.Errorf("%v, %d bytes: byte %d of stripe %d's padding in slot %d may be anything", code, size, i, stripe, index)
						}
						pad[i] = 0
					}
				}
			}
			if found != padding {
				t.Errorf("%v, %d bytes: %d of %d bytes of padding are checked", code, size, found, padding)
			}
		}
	}
}
