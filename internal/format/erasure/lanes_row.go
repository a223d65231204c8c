package erasure

import (
	"slices"

	"github.com/klauspost/reedsolomon"
)

// This file has the lane code's arithmetic along one row. Row a is a polynomial of degree at most d that is
// zero at a. Its coefficients of degree k and more are its top ones. As a function of a, each of those has a
// degree below k, so any k rows give it for every other. A patch share is a row's highest few.

// lanePoints returns the points of some indexes, which are the indexes themselves.
func lanePoints(indexes []int) []byte {
	points := make([]byte, len(indexes), len(indexes)+1)
	for i, index := range indexes {
		points[i] = byte(index)
	}
	return points
}

// power returns x to a positive power.
func power(x byte, exponent int) byte {
	if x == 0 {
		return 0
	}
	return powers[int(logarithms[x])*exponent%fieldOrder]
}

// rowWeights returns the matrix that gives the wanted values of a polynomial that is zero at a. It takes the known
// values, and then as many coefficients, from that of the given degree down, as make that many inputs in all.
func rowWeights(a int, known, wanted []int, degree int) matrix {
	points := append(lanePoints(known), byte(a))
	m := newMatrix(len(wanted), degree)
	for i, weights := range interpolation(points, lanePoints(wanted)) {
		copy(m[i], weights[:len(known)])
		for j := range degree - len(known) {
			// The term adds its value at the wanted point, less what interpolation has made of it.
			factor := power(byte(wanted[i]), degree-j)
			for at, x := range points {
				factor ^= mul(weights[at], power(x, degree-j))
			}
			m[i][len(known)+j] = factor
		}
	}
	return m
}

// topCoefficients returns the matrix that takes block a to the count highest coefficients of its row, highest first.
func (l lanes) topCoefficients(a, count int) matrix {
	points := append(lanePoints(l.partners(a)), byte(a))
	all, m := vanishingAt(points), newMatrix(count, l.code.D)
	for j, x := range points[:l.code.D] {
		basis, scale := all.without(x), inverse(distances(x, points))
		for i, row := range m {
			row[j] = mul(scale, basis[l.code.D-i])
		}
	}
	return m
}

// shareWeights returns the matrix that takes a helper's block to a share that is not one of its symbols.
func (l lanes) shareWeights(helper, target int) matrix {
	if target < l.code.N {
		return rowWeights(helper, l.partners(helper), []int{target}, l.code.D)
	}
	return l.topCoefficients(helper, l.code.ShareSymbols(target))
}

// fromBlock returns the program that makes its block 0 as a matrix times its block 1.
func (l lanes) fromBlock(m matrix) *program {
	p := new(program)
	p.add(newKernel(m), symbolsOf(0, len(m)), symbolsOf(1, l.code.D))
	return p
}

// ShareByLanes is [Repairer.Share] for a helper of the lane code that has no lane for its target, and reads
// one lane at a time. Starting from zeros, it must add every symbol of its block to the share.
func (c Code) ShareByLanes(helper, target int) (add func(share []byte, lane int, symbol []byte)) {
	weights := lanes{code: c}.shareWeights(helper, target)
	return func(share []byte, lane int, symbol []byte) {
		var lib reedsolomon.LowLevel
		for i, row := range weights {
			lib.GalMulSliceXor(row[lane], symbol, share[i*len(symbol):][:len(symbol)])
		}
	}
}

// regeneration returns the program that makes a block from the shares of some helpers. If those are fewer
// than d, it also reads the patch shares of k patchers, which lie after the first n blocks.
func (l lanes) regeneration(helpers, patchers []int, target int) *program {
	p := new(program)
	var in []ref
	for _, helper := range helpers {
		in = append(in, symbolOf(helper, 0))
	}
	if missing := l.code.D - len(helpers); missing > 0 {
		toTarget := newKernel(interpolation(lanePoints(patchers), []byte{byte(target)}))
		for i, coefficient := range p.newTemps(missing) {
			var theirs []ref
			for _, patcher := range patchers {
				theirs = append(theirs, symbolOf(l.code.N+patcher, i))
			}
			p.add(toTarget, []ref{coefficient}, theirs)
			in = append(in, coefficient)
		}
	}
	l.makeBlock(p, target, helpers, in)
	return p
}

// makeBlock has a program make block a. Its d inputs are the row's values in some columns, and then its highest coefficients.
func (l lanes) makeBlock(p *program, a int, columns []int, in []ref) {
	var absent []int
	var out []ref
	for _, e := range l.kept([]int{a}) {
		if i := slices.Index(columns, e.b); i >= 0 {
			p.add(identity, []ref{e.at}, in[i:i+1])
		} else {
			absent, out = append(absent, e.b), append(out, e.at)
		}
	}
	if len(absent) > 0 {
		p.add(newKernel(rowWeights(a, columns, absent, l.code.D)), out, in)
	}
}
