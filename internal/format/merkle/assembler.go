package merkle

import (
	"fmt"
	"io"
)

// Assembler is a [Hasher] for data that comes in any order. It holds each leaf until that is
// whole, and the node of each whole leaf until those before it are too. So it suits data that comes as
// a few interleaved runs.
type Assembler struct {
	hasher  *Hasher
	data    io.WriterAt
	partial map[int64]partialLeaf
	waiting map[int64][HashSize]byte
}

type partialLeaf struct {
	bytes  *[leafSize]byte
	filled int
}

// NewAssembler returns an assembler for size bytes, which writes each whole leaf to data.
// That and the outboard may be nil.
func NewAssembler(size int64, data, outboard io.WriterAt) *Assembler {
	return &Assembler{NewHasher(size, outboard), data, map[int64]partialLeaf{}, map[int64][HashSize]byte{}}
}

// WriteAt takes some bytes. Each byte must be given once.
func (a *Assembler) WriteAt(p []byte, at int64) (int, error) {
	if at < 0 || at+int64(len(p)) > int64(a.hasher.shape) {
		return 0, fmt.Errorf("%w: more than %d bytes", ErrLength, a.hasher.shape)
	}
	for rest := p; len(rest) > 0; {
		number := at / leafSize
		leaf, begun := a.partial[number]
		if !begun {
			leaf.bytes = leafBuffers.Get().(*[leafSize]byte)
		}
		n := copy(leaf.bytes[at%leafSize:], rest)
		rest, at, leaf.filled = rest[n:], at+int64(n), leaf.filled+n
		if _, length := a.hasher.shape.leaf(number); leaf.filled < length {
			a.partial[number] = leaf
		} else if err := a.finishLeaf(number, leaf); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (a *Assembler) finishLeaf(number int64, leaf partialLeaf) error {
	defer leafBuffers.Put(leaf.bytes)
	delete(a.partial, number)
	h, bytes := a.hasher, leaf.bytes[:leaf.filled]
	if a.data != nil {
		if _, err := a.data.WriteAt(bytes, number*leafSize); err != nil {
			return err
		}
	}
	a.waiting[number], h.written = h.shape.hashLeaf(number, bytes), h.written+int64(len(bytes))
	for node, ok := a.waiting[h.leaves]; ok; node, ok = a.waiting[h.leaves] {
		delete(a.waiting, h.leaves)
		if err := h.addNode(node); err != nil {
			return err
		}
	}
	return nil
}

// Sum returns the hash, once all the data has been written.
func (a *Assembler) Sum() ([HashSize]byte, error) { return a.hasher.Sum() }
