package erasure

import (
	"cmp"
	"crypto/subtle"
	"iter"
	"slices"
)

// Wrong blocks are located by syndrome decoding. The bytes at one position of all symbols are a word of a
// Reed-Solomon code, and all those words have their errors in the same blocks. So one locator polynomial
// must fit them all (Bleichenbacher, Kiayias and Yung, 2003). Among m blocks that finds up to (m-k)/2 wrong
// ones, and up to m-k-1 if their errors are linearly independent, as noise and scattered bit flips are.

// Choices yields sets of k of the blocks that are present, each of which agrees with at least one more block.
// If few enough blocks are wrong, one of the sets has only right ones. The caller must check which.
func (c Code) Choices(blocks [][]byte) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		if _, err := c.checkParts(blocks, c.K+1); err != nil {
			return
		}
		have := firstPresent(blocks, c.N)
		opinions := c.suspects(blocks, have.list())
		accusers := make([]int, c.N)
		for _, index := range slices.Concat(opinions...) {
			accusers[index]++
		}
		for _, wrong := range opinions {
			right := slices.DeleteFunc(have.list(), func(index int) bool { return slices.Contains(wrong, index) })
			slices.SortStableFunc(right, func(a, b int) int { return cmp.Compare(accusers[a], accusers[b]) })
			if len(right) >= c.K && !yield(right[:c.K]) {
				return
			}
		}
	}
}

// suspects returns lists of the blocks that seem wrong.
func (c Code) suspects(blocks [][]byte, have []int) [][]int {
	switch c.Kind {
	case Lanes:
		return lanes{code: c}.suspects(blocks, have)
	case Regenerating:
		return newProductMatrix(c).suspects(blocks, have)
	}
	// Block i of the Cauchy code is a polynomial's value at i, divided by i's distances from the data blocks.
	data := make([]byte, c.K)
	for i := range data {
		data[i] = byte(i)
	}
	var samples []sample
	for _, i := range have {
		samples = append(samples, sample{i, byte(i), distances(byte(i), data), blocks[i]})
	}
	if wrong, ok := locate(samples, c.K); ok {
		return [][]int{wrong}
	}
	return nil
}

// suspects returns a list for each block b that agrees with enough others. If b is right, then
// (F(a, b) + F(b, a)) / (λa + λb) is Q(a, b) for every right a, and that has degree below α in a.
func (pm productMatrix) suspects(blocks [][]byte, have []int) (opinions [][]int) {
	nodes, size := pm.nodesOf(have), len(blocks[have[0]])/pm.alpha
	if size == 0 || size*pm.alpha != len(blocks[have[0]]) {
		return nil
	}
	inBasis, _ := slices.BinarySearch(nodes, pm.alpha)
	evaluate := newKernel(interpolation(pm.basis(), points(nodes[inBasis:])))
	f := make([]matrix, len(nodes)) // f[i][j] is F(nodes[i], nodes[j])
	for i, a := range nodes {
		if f[i] = newMatrix(len(nodes), size); a < pm.zeros {
			continue
		}
		symbols := slices.Collect(slices.Chunk(blocks[a-pm.zeros], size))
		for j, b := range nodes[:inBasis] {
			f[i][j] = symbols[b]
		}
		evaluate.applyByTerms(f[i][inBasis:], symbols, false)
	}
	sums := newMatrix(len(nodes), size)
	for j := pm.zeros; j < len(nodes); j++ {
		var samples []sample
		for i, a := range nodes {
			if i != j {
				subtle.XORBytes(sums[i], f[i][j], f[j][i])
				samples = append(samples, sample{a - pm.zeros, point(a), inverse(pm.lambda(a) ^ pm.lambda(nodes[j])), sums[i]})
			}
		}
		// A zero node has a negative index, and cannot be wrong.
		if wrong, ok := locate(samples, pm.alpha); ok && (len(wrong) == 0 || wrong[0] >= 0) {
			opinions = append(opinions, wrong)
		}
	}
	return opinions
}

// sample is a block's word that some polynomials have, at x, its values times scale.
type sample struct {
	index    int
	x, scale byte
	values   []byte
}

// locate returns the indexes of the fewest samples without which the others lie on polynomials
// of degree below k. It reports false if it cannot tell.
func locate(samples []sample, k int) (wrong []int, ok bool) {
	checks := len(samples) - k
	syndromes := syndromesOf(samples, checks)
	for count := len(syndromes); count < checks; count++ {
		// The locator has that degree, and is zero at the wrong samples.
		var equations rowSpace
		for _, s := range syndromes {
			for at := 0; at+count < checks; at++ {
				equations.add(s[at : at+count+1])
			}
		}
		if len(equations) > count {
			continue
		}
		locator := equations.solution(count + 1)
		for _, s := range samples {
			if locator.at(s.x) == 0 {
				wrong = append(wrong, s.index)
			}
		}
		return wrong, len(wrong) == count
	}
	return nil, false
}

// syndromesOf returns the span of the syndromes of all byte positions. They depend on the errors alone.
func syndromesOf(samples []sample, checks int) (syndromes rowSpace) {
	xs, values := make([]byte, len(samples)), make([][]byte, len(samples))
	for i, s := range samples {
		xs[i], values[i] = s.x, s.values
	}
	parity := newMatrix(checks, len(samples))
	for i, s := range samples {
		factor := mul(s.scale, inverse(distances(s.x, xs)))
		for _, row := range parity {
			row[i], factor = factor, mul(factor, s.x)
		}
	}
	sums, syndrome := newMatrix(checks, len(values[0])), make([]byte, checks)
	newKernel(parity).applyByTerms(sums, values, false)
	for at := 0; at < len(values[0]) && len(syndromes) < checks; at++ {
		for j, sum := range sums {
			syndrome[j] = sum[at]
		}
		syndromes.add(syndrome)
	}
	return syndromes
}

// rowSpace is the span of some rows, as a basis. Each row's first non-zero element is 1, and later rows have 0 there.
type rowSpace [][]byte

func leading(row []byte) int { return slices.IndexFunc(row, func(b byte) bool { return b != 0 }) }

func (s *rowSpace) add(row []byte) {
	if leading(row) < 0 {
		return
	}
	row = slices.Clone(row)
	for _, old := range *s {
		factor := row[leading(old)]
		for i, b := range old {
			row[i] ^= mul(factor, b)
		}
	}
	if at := leading(row); at >= 0 {
		factor := inverse(row[at])
		for i, b := range row {
			row[i] = mul(factor, b)
		}
		*s = append(*s, row)
	}
}

// solution returns a non-zero vector whose product with every row is zero. There must be fewer rows than columns.
func (s rowSpace) solution(columns int) polynomial {
	free := slices.Repeat([]byte{1}, columns)
	for _, row := range s {
		free[leading(row)] = 0
	}
	x := make(polynomial, columns)
	x[leading(free)] = 1
	for _, row := range slices.Backward(s) {
		var sum byte
		for i, b := range row {
			sum ^= mul(b, x[i])
		}
		x[leading(row)] = sum
	}
	return x
}
