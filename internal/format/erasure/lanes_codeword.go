package erasure

import (
	"bytes"
	"slices"
)

// laneCodeword says where the lane code's table lies in a [Codeword].
type laneCodeword struct {
	symbols []entry  // as they lie in a program's block 0
	blocks  [][]span // by index
	// The check reads some symbols of the last k blocks, and makes all the others again, at the same places of block 1.
	read, remade []entry
}

func newLanes(c Code) lanes {
	l := lanes{code: c, codeword: &laneCodeword{blocks: make([][]span, c.N)}}
	w, places := l.codeword, map[[2]int]int{}
	place := func(e entry) int {
		pair := [2]int{min(e.a, e.b), max(e.a, e.b)}
		if _, placed := places[pair]; !placed {
			places[pair] = len(w.symbols)
			w.symbols = append(w.symbols, entry{e.a, e.b, symbolOf(0, len(w.symbols))})
		}
		return places[pair]
	}
	for _, e := range l.data() {
		place(e)
	}
	for _, e := range l.kept(indexRange(0, c.N)) {
		w.blocks[e.a] = appendSymbol(w.blocks[e.a], place(e))
	}
	for _, e := range l.independent(indexRange(c.N-c.K, c.N)) {
		w.read = append(w.read, w.symbols[place(e)])
	}
	for i, e := range w.symbols {
		if !slices.Contains(w.read, e) {
			w.remade = append(w.remade, entry{e.a, e.b, symbolOf(1, i)})
		}
	}
	return l
}

// appendSymbol lengthens the last span if the symbol follows it.
func appendSymbol(spans []span, symbol int) []span {
	if last := len(spans) - 1; last >= 0 && spans[last].to == symbol {
		spans[last].to++
		return spans
	}
	return append(spans, span{symbol, symbol + 1})
}

func (l lanes) symbolsOfBlock(index int) []span { return l.codeword.blocks[index] }

func (l lanes) fillCodeword(word []byte, symbol int) error {
	all, data := l.codeword.symbols, l.code.DataSymbols()
	plan := func() *program { return l.solve(indexRange(0, l.code.K), all[:data], all[data:]) }
	return l.run(job{purpose: fillingCodeword}, plan, symbol, nil, word)
}

func (l lanes) checkCodeword(word []byte, symbol int) bool {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	made := w.blocks(1, len(word))[0]
	plan := func() *program {
		return l.solve(indexRange(l.code.N-l.code.K, l.code.N), l.codeword.read, l.codeword.remade)
	}
	differs := func(e entry) bool {
		at := int(e.at.symbol) * symbol
		return !bytes.Equal(made[at:][:symbol], word[at:][:symbol])
	}
	return l.run(job{purpose: checkingCodeword}, plan, symbol, nil, word, made) == nil && !slices.ContainsFunc(l.codeword.remade, differs)
}
