package erasure

import "slices"

// extension works out a program that makes some blocks from k others. Encoding
// and decoding are both that. Its three steps take at most 4α³ products of a
// symbol, where one matrix for the whole stripe would take α⁴.
type extension struct {
	productMatrix
	known, wanted []int             // nodes, rising; α+1 are known
	inBasis       int               // how many of the known are in the basis
	rank          [fieldOrder]uint8 // of each node, among the known and then the wanted
	program       *program
}

func (pm productMatrix) extension(have, want []int) *program {
	e := extension{productMatrix: pm, known: pm.nodesOf(have), wanted: pm.nodesOf(want)[pm.zeros:]}
	e.inBasis, _ = slices.BinarySearch(e.known, e.alpha)
	for i, node := range slices.Concat(e.known, e.wanted) {
		e.rank[node] = uint8(i)
	}
	e.program = &program{temps: (len(have) + len(want)) * len(e.offBasis())}

	e.evaluateKnown()
	columns := e.known[:e.alpha]
	for _, b := range columns {
		e.extendColumn(b)
	}
	e.returnToBasis(columns)
	return e.program
}

func (e *extension) offBasis() []int { return e.known[e.inBasis:] }

// value names F(a, b). If b is in the basis that is a symbol of a's block, which
// spares most of the first and last steps when few data blocks are missing. The
// other values make a table of temporary symbols.
func (e *extension) value(a, b int) ref {
	if b < e.alpha {
		return symbolOf(a-e.zeros, b)
	}
	row, column := int(e.rank[a])-e.zeros, int(e.rank[b])-e.inBasis
	return symbolOf(temporary, row*len(e.offBasis())+column)
}

func (e *extension) row(a int, bs []int) []ref {
	refs := make([]ref, len(bs))
	for i, b := range bs {
		refs[i] = e.value(a, b)
	}
	return refs
}

// evaluateKnown makes F(a, b) for all known a and b.
func (e *extension) evaluateKnown() {
	k := newKernel(interpolation(e.basis(), points(e.offBasis())))
	for _, a := range e.known[e.zeros:] {
		e.program.add(k, e.row(a, e.offBasis()), symbolsOf(a-e.zeros, e.alpha))
	}
}

// extendColumn makes F(t, b) for each wanted t. It interpolates twice: over the
// other known nodes a, to get P(t, b) and Q(t, b), and for each of them along
// the line P(a, b) + λ Q(a, b), of which F(a, b) and F(b, a) are two points.
func (e *extension) extendColumn(b int) {
	others := slices.DeleteFunc(slices.Clone(e.known), func(a int) bool { return a == b })
	weights := interpolation(points(others), points(e.wanted))
	m, in := newMatrix(len(e.wanted), 2*e.alpha), make([]ref, 0, 2*e.alpha)
	lambdas := e.lambdas(e.wanted)
	// term adds F(from, to), whose factor is 1 at from's λ and 0 at to's.
	term := func(j, from, to int) {
		if from < e.zeros {
			return
		}
		zero := e.lambda(to)
		slope := inverse(e.lambda(from) ^ zero)
		for i, lambda := range lambdas {
			m[i][len(in)] = mul(weights[i][j], mul(slope, lambda^zero))
		}
		in = append(in, e.value(from, to))
	}
	for j, a := range others {
		term(j, a, b)
		term(j, b, a)
	}
	out := make([]ref, len(e.wanted))
	for i, t := range e.wanted {
		m[i], out[i] = m[i][:len(in)], e.value(t, b)
	}
	e.program.add(newKernel(m), out, in)
}

// returnToBasis makes the wanted nodes' symbols that were not among the columns.
func (e *extension) returnToBasis(columns []int) {
	var missing []int
	for b := range e.alpha {
		if !slices.Contains(columns, b) {
			missing = append(missing, b)
		}
	}
	if len(missing) == 0 {
		return
	}
	k := newKernel(interpolation(points(columns), points(missing)))
	for _, t := range e.wanted {
		e.program.add(k, e.row(t, missing), e.row(t, columns))
	}
}
