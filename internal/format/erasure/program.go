package erasure

import (
	"slices"
	"sync"
)

// program is a series of matrix products that makes some blocks of a stripe
// from others. It is worked out once, and then serves stripes of any size from
// any number of goroutines.
type program struct {
	steps []step
	temps int // symbols that hold results on the way
}

type step struct {
	kernel  *kernel
	out, in []ref
	adds    bool // to what out has, and does not overwrite it
}

// job is all that a program depends on.
type job struct {
	code       Code
	purpose    purpose
	have, want blockSet
	patchers   blockSet // whose patch shares it has
	trims      string   // a byte for each block
}

type purpose uint8

const (
	extend purpose = iota
	share
	regenerate
	encode
	decode
	reencode
	trimming
	untrimming
	fillingCodeword
	checkingCodeword
)

// programs lets the stripes of a file, or the files of a shelf, share the work
// of planning. There are far too many subsets of hosts to keep one for each.
var programs = cache[job, *program]{limit: 64}

// ref names a symbol of a block, or of the temporary ones.
type ref struct{ block, symbol int16 }

const temporary = -1

func symbolOf(block, symbol int) ref { return ref{int16(block), int16(symbol)} }

// symbolsOf names the first count symbols of a block.
func symbolsOf(block, count int) []ref {
	refs := make([]ref, count)
	for i := range refs {
		refs[i] = symbolOf(block, i)
	}
	return refs
}

func (p *program) add(k *kernel, out, in []ref) { p.steps = append(p.steps, step{k, out, in, false}) }

// accumulate is [program.add] for a product that is added to what out has.
func (p *program) accumulate(k *kernel, out, in []ref) {
	p.steps = append(p.steps, step{k, out, in, true})
}

// newTemps names some temporary symbols that nothing uses yet.
func (p *program) newTemps(count int) []ref {
	refs := make([]ref, count)
	for i := range refs {
		refs[i] = symbolOf(temporary, p.temps+i)
	}
	p.temps += count
	return refs
}

// workspace is the memory of one run: a few stripes at most.
type workspace struct {
	temps   []byte
	symbols [][]byte
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// blocks returns the workspace's memory as some blocks that may hold anything.
func (w *workspace) blocks(count, size int) [][]byte {
	w.temps = resize(w.temps, count*size)
	w.symbols = slices.AppendSeq(w.symbols[:0], slices.Chunk(w.temps, size))
	return w.symbols
}

// run reads and writes the blocks that p names, whose symbols have size bytes.
func (p *program) run(blocks [][]byte, size int) error {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	w.temps = resize(w.temps, p.temps*size)
	for _, s := range p.steps {
		w.symbols = w.symbols[:0]
		w.resolve(s.out, blocks, size)
		w.resolve(s.in, blocks, size)
		if err := s.kernel.apply(w.symbols[:len(s.out)], w.symbols[len(s.out):], s.adds); err != nil {
			return err
		}
	}
	return nil
}

func (w *workspace) resolve(refs []ref, blocks [][]byte, size int) {
	for _, r := range refs {
		block := w.temps
		if r.block != temporary {
			block = blocks[r.block]
		}
		w.symbols = append(w.symbols, block[int(r.symbol)*size:][:size])
	}
}
