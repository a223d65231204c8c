package erasure

import (
	"crypto/subtle"
	"slices"
	"testing"
)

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

// plainSolve returns the inverse of square, times b, by Gauss-Jordan elimination.
func plainSolve(square, b [][]byte) [][]byte {
	var rows [][]byte
	for i := range square {
		rows = append(rows, slices.Concat(square[i], b[i]))
	}
	for i := range rows {
		pivot := i + slices.IndexFunc(rows[i:], func(row []byte) bool { return row[i] != 0 })
		rows[i], rows[pivot] = rows[pivot], rows[i]
		rows[i] = plainScale(plainInverse(rows[i][i]), rows[i])
		for j, row := range rows {
			if j != i && row[i] != 0 {
				subtle.XORBytes(row, row, plainScale(row[i], rows[i]))
			}
		}
	}
	for i := range rows {
		rows[i] = rows[i][len(square):]
	}
	return rows
}

func plainScale(factor byte, b []byte) []byte {
	scaled := make([]byte, len(b))
	for i := range b {
		scaled[i] = plainMul(factor, b[i])
	}
	return scaled
}

// plainTerms returns what each coefficient of P and Q is multiplied by in F at
// the points of nodes a and b.
func plainTerms(alpha, a, b int) (terms []byte) {
	x, y := plainPow(2, a), plainPow(2, b)
	for u := range alpha {
		for v := u; v < alpha; v++ {
			term := plainMul(plainPow(x, u), plainPow(y, v))
			if u != v {
				term ^= plainMul(plainPow(x, v), plainPow(y, u))
			}
			terms = append(terms, term, plainMul(plainPow(x, alpha), term))
		}
	}
	return terms
}

// plainPolynomial solves for the F that a stripe's first k blocks fix.
func plainPolynomial(s stripe) func(a, b int) []byte {
	alpha, zeros, size := s.Symbols(), s.D-2*s.K+2, len(s.blocks[0])/s.Symbols()
	symbols := slices.Concat(make([]byte, zeros*alpha*size), slices.Concat(s.blocks[:s.K]...))
	var equations [][]byte
	for i := range (alpha + 1) * alpha {
		equations = append(equations, plainTerms(alpha, i/alpha, i%alpha))
	}
	coefficients := plainSolve(equations, slices.Collect(slices.Chunk(symbols, size)))
	return func(a, b int) []byte {
		sum := make([]byte, size)
		for i, term := range plainTerms(alpha, a, b) {
			subtle.XORBytes(sum, sum, plainScale(term, coefficients[i]))
		}
		return sum
	}
}

func TestRegeneratingCodeIsThePolynomial(t *testing.T) {
	for _, c := range suite {
		if c.Kind != Regenerating || c.Symbols() > 16 { // Solving takes α⁶ steps.
			continue
		}
		s := newStripe(c, 1)
		f, zeros := plainPolynomial(s), c.D-2*c.K+2
		for i, block := range s.blocks {
			var want []byte
			for j := range c.Symbols() {
				want = append(want, f(zeros+i, j)...)
			}
			if string(block) != string(want) {
				t.Errorf("%v: block %d differs", c, i)
			}
			if helper := (i + 1) % c.N; string(s.shares([]int{helper}, i)[helper]) != string(f(zeros+helper, zeros+i)) {
				t.Errorf("%v: the share for block %d differs", c, i)
			}
		}
	}
}
