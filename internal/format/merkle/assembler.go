package merkle

import (
	"fmt"
	"io"
)

// Assembler is a [Hasher] for data that comes in any order. It holds each leaf that comes in
// pieces until that is whole, and the node of each whole leaf until those before it are too. So it suits data that comes as
// a few interleaved runs.
type Assembler struct {
	hasher  *Hasher
	partial map[int64]partialLeaf
	waiting map[int64][HashSize]byte
}

type partialLeaf struct {
	bytes  *[leafSize]byte
	filled int
}

// NewAssembler returns an assembler for size bytes. The outboard may be nil.
func NewAssembler(size int64, outboard io.WriterAt) *Assembler {
	return &Assembler{NewHasher(size, outboard), map[int64]partialLeaf{}, map[int64][HashSize]byte{}}
}

// WriteAt takes some bytes. Each byte must be given once.
func (a *Assembler) WriteAt(p []byte, at int64) (int, error) {
	if at < 0 || at+int64(len(p)) > int64(a.hasher.shape) {
		return 0, fmt.Errorf("%w: more than %d bytes", ErrLength, a.hasher.shape)
	}
	for rest := p; len(rest) > 0; {
		number := at / leafSize
		start, length := a.hasher.shape.leaf(number)
		piece, add := rest[:min(len(rest), length-int(at-start))], a.addPiece
		if len(piece) == length {
			add = a.addLeaf
		}
		if err := add(piece, at); err != nil {
			return 0, err
		}
		rest, at = rest[len(piece):], at+int64(len(piece))
	}
	return len(p), nil
}

// addPiece takes less than all of one leaf.
func (a *Assembler) addPiece(piece []byte, at int64) error {
	number := at / leafSize
	leaf, begun := a.partial[number]
	if !begun {
		leaf.bytes = leafBuffers.Get().(*[leafSize]byte)
	}
	leaf.filled += copy(leaf.bytes[at%leafSize:], piece)
	start, length := a.hasher.shape.leaf(number)
	if leaf.filled < length {
		a.partial[number] = leaf
		return nil
	}
	defer leafBuffers.Put(leaf.bytes)
	delete(a.partial, number)
	return a.addLeaf(leaf.bytes[:length], start)
}

// addLeaf hashes a whole leaf where it lies.
func (a *Assembler) addLeaf(bytes []byte, at int64) error {
	h, number := a.hasher, at/leafSize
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
