package erasure

import "slices"

// This file works out the programs that make parts of the lane code's table from k of its rows.

// entry says where M(a, b) lies among a program's blocks.
type entry struct {
	a, b int
	at   ref
}

// indexRange returns the indexes in [from, to).
func indexRange(from, to int) (indexes []int) {
	for i := from; i < to; i++ {
		indexes = append(indexes, i)
	}
	return indexes
}

// partners returns the d indexes b for which block a has M(a, b).
func (l lanes) partners(a int) []int {
	return slices.DeleteFunc(indexRange(0, l.code.N), func(b int) bool {
		_, kept := l.code.Lane(a, b)
		return !kept
	})
}

// kept returns all the symbols of some blocks.
func (l lanes) kept(blocks []int) []entry {
	entries := make([]entry, 0, len(blocks)*l.code.D)
	for _, a := range blocks {
		for lane, b := range l.partners(a) {
			entries = append(entries, entry{a, b, symbolOf(a, lane)})
		}
	}
	return entries
}

// independent returns symbols of k blocks that can have any values, and that fix the table. The row
// in place m shares m symbols with the rows before it, so it takes its first d-m others.
func (l lanes) independent(blocks []int) (entries []entry) {
	for m := range blocks {
		others := slices.DeleteFunc(l.kept(blocks[m:m+1]), func(e entry) bool { return slices.Contains(blocks[:m], e.b) })
		entries = append(entries, others[:l.code.D-m]...)
	}
	return entries
}

// data returns the stripe's own symbols, which are the independent ones of the first k blocks.
// They lie in a program's block n.
func (l lanes) data() []entry {
	entries := l.independent(indexRange(0, l.code.K))
	for i := range entries {
		entries[i].at = symbolOf(l.code.N, i)
	}
	return entries
}

func (l lanes) encoding() *program {
	return l.solve(indexRange(0, l.code.K), l.data(), l.kept(indexRange(0, l.code.N)))
}

// reencoding makes a second n blocks, after the first n, from the last k of those.
func (l lanes) reencoding() *program {
	n := l.code.N
	last, wanted := indexRange(n-l.code.K, n), l.kept(indexRange(0, n))
	for i := range wanted {
		wanted[i].at.block += int16(n)
	}
	return l.solve(last, l.independent(last), wanted)
}

// table follows what a program has made of M so far.
type table struct {
	code    Code
	rows    []int  // the k that are given
	cells   []cell // by the higher index and then the lower
	program *program
}

type cell struct {
	known, wanted bool
	at            ref // where it lies, or is wanted
}

func (t *table) cell(a, b int) *cell { return &t.cells[max(a, b)*t.code.N+min(a, b)] }

// refs returns where M(a, b) lies for some b. Those that are not known get a place, which
// the caller must fill.
func (t *table) refs(a int, bs []int) []ref {
	refs := make([]ref, len(bs))
	for i, b := range bs {
		c := t.cell(a, b)
		if !c.known && !c.wanted {
			c.at = t.program.newTemps(1)[0]
		}
		c.known, refs[i] = true, c.at
	}
	return refs
}

// solve returns a program that makes the wanted symbols from some of k rows. Those must include the
// [lanes.independent] ones. Of a symbol that is given twice, it reads the first.
func (l lanes) solve(rows []int, given, wanted []entry) *program {
	n := l.code.N
	t := table{l.code, rows, make([]cell, n*n), new(program)}
	for _, e := range slices.Backward(given) {
		*t.cell(e.a, e.b) = cell{known: true, at: e.at}
	}
	outer := make([][]int, n) // for each u, the v for which M(u, v) is wanted and lies in no given row
	columns := make([]bool, n)
	for _, e := range wanted {
		if c := t.cell(e.a, e.b); !c.known && !c.wanted {
			if *c = (cell{wanted: true, at: e.at}); !slices.Contains(rows, e.a) && !slices.Contains(rows, e.b) {
				outer[e.a], columns[e.a], columns[e.b] = append(outer[e.a], e.b), true, true
			}
		}
	}
	// A row that is given only in part is completed from the rows before it.
	if inPart := len(given) < len(rows)*l.code.D; inPart || slices.Contains(columns, true) {
		for _, a := range rows {
			columns[a] = true
		}
	}
	for _, a := range rows {
		t.completeRow(a, columns)
	}
	t.makeOuter(outer)
	t.copyTo(wanted)
	return t.program
}

// completeRow makes those symbols of a given row that are wanted, or lie in some columns.
func (t *table) completeRow(a int, columns []bool) {
	var known, missing []int
	for b := range t.code.N {
		if c := t.cell(a, b); c.known {
			known = append(known, b)
		} else if b != a && (c.wanted || columns[b]) {
			missing = append(missing, b)
		}
	}
	if known = known[:t.code.D]; len(missing) > 0 {
		t.program.add(newKernel(rowWeights(a, known, missing, t.code.D)), t.refs(a, missing), t.refs(a, known))
	}
}

// makeOuter makes the symbols that lie in no given row. With L the Lagrange basis on the given rows,
// and sums over those,
//
//	M(u, v) = Σa La(v) R(a, u) + Σa La(u) M(a, v),  where  R(a, u) = M(a, u) + Σb Lb(u) M(a, b).
//
// That holds because R(x, u) lacks the terms of F with a degree below k in y, and so has one below k in x.
// It takes 2k products for each symbol, where one matrix for the whole stripe would take about kd.
func (t *table) makeOuter(outer [][]int) {
	transposed := make([][]int, len(outer))
	for u, residues := range t.residues(outer) {
		if vs := outer[u]; len(vs) > 0 {
			t.program.add(newKernel(interpolation(lanePoints(t.rows), lanePoints(vs))), t.refs(u, vs), residues)
		}
		for _, v := range outer[u] {
			transposed[v] = append(transposed[v], u)
		}
	}
	for v, us := range transposed {
		if len(us) > 0 {
			t.program.accumulate(newKernel(interpolation(lanePoints(t.rows), lanePoints(us))), t.refs(v, us), t.refs(v, t.rows))
		}
	}
}

// residues makes R(a, u) for each u that has outer symbols, and returns them by u.
func (t *table) residues(outer [][]int) [][]ref {
	residues := make([][]ref, len(outer))
	us := slices.DeleteFunc(indexRange(0, len(outer)), func(u int) bool { return len(outer[u]) == 0 })
	if len(us) == 0 {
		return residues
	}
	for m, a := range t.rows {
		out := t.refs(a, us)
		if others := slices.Concat(t.rows[:m], t.rows[m+1:]); len(others) > 0 {
			out = t.program.newTemps(len(us))
			t.program.add(newKernel(rowWeights(a, others, us, len(others))), out, t.refs(a, others))
			t.program.accumulate(identity, out, t.refs(a, us))
		}
		for i, u := range us {
			residues[u] = append(residues[u], out[i])
		}
	}
	return residues
}

// copyTo fills the wanted places that were not made in place: every symbol lies in two blocks.
func (t *table) copyTo(wanted []entry) {
	var out, in []ref
	for _, e := range wanted {
		if at := t.cell(e.a, e.b).at; at != e.at {
			out, in = append(out, e.at), append(in, at)
		}
	}
	t.program.add(identity, out, in)
}
