package erasure

// productMatrix is the algebra of Rashmi, Shah and Kumar's minimum-storage
// regenerating code (arXiv 1005.4178), put in terms of polynomials so that no
// matrix ever has to be inverted. A stripe is a polynomial
//
//	F(x, y) = P(x, y) + x^α Q(x, y)
//
// where P and Q are symmetric, and of degree below α in each variable. Each
// node has a point, and holds F(its point, y): a polynomial in y, kept as its
// values at the points of nodes 0 to α-1, the basis. Those are its α symbols.
// Writing F(a, b) for F at the points of nodes a and b, and λ for x^α:
//
//   - F(a, b) and F(b, a) together give P(a, b) and Q(a, b), as their λ differ.
//     So any α+1 nodes give P and Q at α points, and with that everything.
//   - F(x, t) has degree below 2α in x, so one value from each of 2α nodes gives
//     P(x, t) and Q(x, t). By symmetry, those give what node t holds.
//
// That is a code with k = α+1 and d = 2α. To get a larger d for our k, its first
// few nodes are fixed at zero and stored nowhere; block i is the i-th after them.
type productMatrix struct {
	alpha int
	zeros int // nodes that hold zeros
}

func newProductMatrix(c Code) productMatrix {
	return productMatrix{alpha: c.Symbols(), zeros: c.Symbols() + 1 - c.K}
}

// maxBlocks returns how many blocks there can be before two nodes share a λ.
func (pm productMatrix) maxBlocks() int {
	nodes := fieldOrder
	for _, prime := range []int{3, 5, 17} { // Their product is fieldOrder.
		if pm.alpha%prime == 0 {
			nodes /= prime
		}
	}
	return max(0, nodes-pm.zeros)
}

func point(node int) byte { return powers[node] }

func (pm productMatrix) lambda(node int) byte { return powers[node*pm.alpha%fieldOrder] }

func points(nodes []int) []byte {
	xs := make([]byte, len(nodes))
	for i, node := range nodes {
		xs[i] = point(node)
	}
	return xs
}

func (pm productMatrix) lambdas(nodes []int) []byte {
	lambdas := make([]byte, len(nodes))
	for i, node := range nodes {
		lambdas[i] = pm.lambda(node)
	}
	return lambdas
}

func (pm productMatrix) basis() []byte { return powers[:pm.alpha] }

// nodesOf returns the zero nodes, which are always at hand, and then the nodes
// of the given blocks.
func (pm productMatrix) nodesOf(blocks []int) []int {
	nodes := make([]int, pm.zeros, pm.zeros+len(blocks))
	for i := range nodes {
		nodes[i] = i
	}
	for _, block := range blocks {
		nodes = append(nodes, pm.zeros+block)
	}
	return nodes
}

// sharing returns the program that makes F(helper, target) from the helper's
// block. It calls the share block 0 and the helper's block 1.
func (pm productMatrix) sharing(target int) *program {
	node, p := pm.zeros+target, new(program)
	m, in := matrix{{1}}, []ref{symbolOf(1, node)}
	if node >= pm.alpha {
		m, in = interpolation(pm.basis(), []byte{point(node)}), symbolsOf(1, pm.alpha)
	}
	p.add(newKernel(m), symbolsOf(0, 1), in)
	return p
}

// regeneration returns the program that makes the target's block from the
// shares of d helpers, each in the place of its block.
func (pm productMatrix) regeneration(helpers []int, target int) *program {
	xs, lambda := points(pm.nodesOf(helpers)), pm.lambda(pm.zeros+target)
	all := vanishingAt(xs)
	m, in := newMatrix(pm.alpha, len(helpers)), make([]ref, len(helpers))
	for i, x := range xs[pm.zeros:] {
		// What this share adds to F(x, t), up to a scale: P's half, then Q's.
		part, scale := all.without(x), inverse(distances(x, xs))
		for power, q := range part[pm.alpha:] {
			part[power] ^= mul(lambda, q)
		}
		for j, y := range pm.basis() {
			m[j][i] = mul(scale, part[:pm.alpha].at(y))
		}
		in[i] = symbolOf(helpers[i], 0)
	}
	p := new(program)
	p.add(newKernel(m), symbolsOf(target, pm.alpha), in)
	return p
}
