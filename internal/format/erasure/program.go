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
}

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

func (p *program) add(k *kernel, out, in []ref) { p.steps = append(p.steps, step{k, out, in}) }

// workspace is the memory of one run: at most about two stripes.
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
		if err := s.kernel.apply(w.symbols[:len(s.out)], w.symbols[len(s.out):]); err != nil {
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
