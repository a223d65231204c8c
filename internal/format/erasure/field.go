package erasure

import "slices"

// Arithmetic in GF(2^8), for working out coefficients. Addition is xor. The
// bytes of a file never pass through here: they go through a [kernel].

const (
	// fieldPolynomial is x^8 + x^4 + x^3 + x^2 + 1, as in the kernels.
	fieldPolynomial = 0x11d
	// fieldOrder is the number of elements but zero. All are powers of 2.
	fieldOrder = 255
)

// powers runs twice round the field, so a sum of two logarithms can index it.
var powers, logarithms = func() (exp [2 * fieldOrder]byte, log [256]byte) {
	for i, x := 0, 1; i < fieldOrder; i++ {
		exp[i], exp[i+fieldOrder], log[x] = byte(x), byte(x), byte(i)
		if x <<= 1; x > 0xff {
			x ^= fieldPolynomial
		}
	}
	return exp, log
}()

func mul(a, b byte) byte {
	if a == 0 || b == 0 {
		return 0
	}
	return powers[int(logarithms[a])+int(logarithms[b])]
}

// inverse returns 1/a, for any a but zero.
func inverse(a byte) byte { return powers[fieldOrder-int(logarithms[a])] }

// interpolation returns the matrix that takes a polynomial's values at the
// points known to its values at the points wanted, which are not among them.
// Its degree must be below len(known). This is Lagrange's formula.
func interpolation(known, wanted []byte) matrix {
	m := newMatrix(len(wanted), len(known))
	weights := make([]byte, len(known))
	for j, x := range known {
		weights[j] = inverse(distances(x, known))
	}
	for i, y := range wanted {
		all := distances(y, known)
		for j, x := range known {
			m[i][j] = mul(weights[j], mul(all, inverse(y^x)))
		}
	}
	return m
}

// distances returns the product of x's differences from the other points.
func distances(x byte, points []byte) byte {
	sum := 0
	for _, p := range points {
		if p != x {
			sum += int(logarithms[x^p])
		}
	}
	return powers[sum%fieldOrder]
}

// polynomial holds coefficients, lowest power first.
type polynomial []byte

// vanishingAt returns the product of (x - p) over the given points.
func vanishingAt(points []byte) polynomial {
	f := append(make(polynomial, len(points)), 1)
	for done, p := range points {
		for i := len(points) - done - 1; i < len(points); i++ {
			f[i] ^= mul(p, f[i+1])
		}
	}
	return f
}

// without returns f divided by (x - root).
func (f polynomial) without(root byte) polynomial {
	quotient := slices.Clone(f[1:])
	for i := len(quotient) - 2; i >= 0; i-- {
		quotient[i] ^= mul(root, quotient[i+1])
	}
	return quotient
}

func (f polynomial) at(x byte) (y byte) {
	for _, coefficient := range slices.Backward(f) {
		y = mul(y, x) ^ coefficient
	}
	return y
}
