package erasure

import "testing"

// This file follows docs/format.md, slowly, and shares no arithmetic with the
// product. So a new version of the library cannot change the codes unnoticed.

func plainMul(a, b byte) (product byte) {
	for ; b > 0; b >>= 1 {
		product ^= a * (b & 1)
		a = a<<1 ^ 0x1D*(a>>7)
	}
	return product
}

func plainPow(a byte, exponent int) byte {
	power := byte(1)
	for range exponent {
		power = plainMul(power, a)
	}
	return power
}

func plainInverse(a byte) byte { return plainPow(a, 254) }

func TestReedSolomonIsTheCauchyCode(t *testing.T) {
	for _, c := range suite {
		if c.Kind != ReedSolomon {
			continue
		}
		s := newStripe(c, 1)
		for i := c.K; i < c.N; i++ {
			want := make([]byte, len(s.blocks[i]))
			for j, block := range s.blocks[:c.K] {
				factor := plainInverse(byte(i ^ j))
				for at, b := range block {
					want[at] ^= plainMul(factor, b)
				}
			}
			if string(s.blocks[i]) != string(want) {
				t.Errorf("%v: block %d differs", c, i)
			}
		}
	}
}
