package erasure

import (
	"crypto/rand"
	"testing"
)

func TestFingerprintsAgreeWithoutSomeButNotWithAWrongOne(t *testing.T) {
	for _, c := range append(laneCodes(), suite...) {
		coder, _ := For(c)
		stripe, blocks := make([]byte, c.DataSymbols()*symbolAlign), newMatrix(c.N, c.Symbols()*symbolAlign)
		rand.Read(stripe)
		if err := coder.Encode(blocks, stripe); err != nil {
			t.Fatal(err)
		}
		sums := make([][]byte, c.N)
		for i := range sums {
			f := c.NewFingerprinter([32]byte{1})
			if err := f.Add(blocks[i : i+1]); err != nil {
				t.Fatal(err)
			}
			sums[i] = f.Sum()
		}
		for missing := range c.N - c.K {
			right := c.Agree(sums)
			sums[c.N-1][0] ^= 1
			if wrong := c.Agree(sums); !right || wrong {
				t.Errorf("%v without %d: right ones agree %v, and a wrong one %v", c, missing, right, wrong)
			}
			sums[c.N-1][0] ^= 1
			sums[missing] = nil
		}
		if c.Agree(sums) {
			t.Errorf("%v: k of them agree, as any would", c)
		}
	}
}
