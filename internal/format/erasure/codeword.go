package erasure

import (
	"fmt"
	"iter"
)

// Codeword is the n blocks of one stripe, with each symbol in memory once: first the stripe's own, and then
// the parity. Under the lane code, where every symbol lies in two blocks, that is two fifths of what the stripe and
// its blocks would take, and it fits in a core's cache.
type Codeword struct {
	code   Code
	coder  codewordCoder
	bytes  []byte
	symbol int // the length of each
}

// codewordCoder is the part of a [Coder] that works on the bytes of a [Codeword].
type codewordCoder interface {
	fillCodeword(bytes []byte, symbol int) error
	checkCodeword(bytes []byte, symbol int) bool
	// symbolsOfBlock returns which of a codeword's symbols make up a block, in order.
	symbolsOfBlock(index int) []span
}

// CodewordSize returns the bytes of the codeword of a stripe that holds size bytes.
func (c Code) CodewordSize(size int) int {
	if c.Kind == Lanes {
		return c.N * c.BlockFor(size) / 2
	}
	return c.N * c.BlockFor(size)
}

// EncodeInPlace encodes the first size bytes of buf, which must have room for [Code.CodewordSize].
func (c Code) EncodeInPlace(buf []byte, size int) (Codeword, error) {
	coder, err := For(c)
	if err != nil {
		return Codeword{}, err
	} else if size <= 0 || len(buf) < c.CodewordSize(size) {
		return Codeword{}, fmt.Errorf("code %v: cannot encode %d bytes within %d", c, size, len(buf))
	}
	w := Codeword{c, coder, buf[:c.CodewordSize(size)], c.symbolFor(size)}
	clear(w.Stripe()[size:])
	return w, coder.fillCodeword(w.bytes, w.symbol)
}

// Stripe returns the stripe with its padding.
func (w Codeword) Stripe() []byte { return w.bytes[:w.code.DataSymbols()*w.symbol] }

// Block yields the bytes of one block, in pieces.
func (w Codeword) Block(index int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, s := range w.coder.symbolsOfBlock(index) {
			if !yield(w.bytes[s.from*w.symbol : s.to*w.symbol]) {
				return
			}
		}
	}
}

// AppendBlock appends a copy of one block.
func (w Codeword) AppendBlock(dst []byte, index int) []byte {
	for piece := range w.Block(index) {
		dst = append(dst, piece...)
	}
	return dst
}

// IsSound is [Coder.IsCodeword] for its blocks.
func (w Codeword) IsSound() bool { return w.coder.checkCodeword(w.bytes, w.symbol) }
