package erasure

import (
	"io"

	"github.com/klauspost/reedsolomon"
)

// SymbolHashSize is the length of a symbol's hash: a byte for each of its independent rounds.
const SymbolHashSize = 8

// SymbolHasher is a secret linear hash of symbols. The hash of a sum of symbols is the sum of their hashes, so
// the hashes of a stripe's data symbols encode to those of its blocks' symbols.
//
// In each round a byte has two random factors, one for its chunk of 64 bytes and one for its place in the chunk. A symbol
// that is not zero is thus a polynomial of degree two in the factors, which vanishes for at most 2 in 256 of their choices.
// So whoever does not know them finds two symbols with one hash with odds of at most (2/256)^8 = 2^-56.
type SymbolHasher struct {
	byChunk, byPlace matrix // a row for each round
}

// NewSymbolHasher takes from random the factors of each round's chunks, and then those of each round's places.
func (c Code) NewSymbolHasher(random io.Reader) (*SymbolHasher, error) {
	h := &SymbolHasher{newMatrix(SymbolHashSize, c.Symbol/symbolAlign), newMatrix(SymbolHashSize, symbolAlign)}
	for _, factors := range []matrix{h.byChunk, h.byPlace} {
		for _, row := range factors {
			if _, err := io.ReadFull(random, row); err != nil {
				return nil, err
			}
		}
	}
	return h, nil
}

// Add adds to each of some hashes, which lie end to end, that of one of as many symbols of a stripe.
// A short symbol has the hash of the full one that it makes with zeros.
func (h *SymbolHasher) Add(hashes, symbols []byte) {
	count := len(hashes) / SymbolHashSize
	size := len(symbols) / count
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	rows := w.blocks(1+SymbolHashSize, count*symbolAlign)
	chunks, sums := rows[0], rows[1:]
	for _, sum := range sums {
		clear(sum)
	}
	for at := 0; at < size; at += symbolAlign {
		gather(chunks, symbolAlign, symbols[at:], size)
		for round, sum := range sums {
			AddScaled(sum, h.byChunk[round][at/symbolAlign], chunks)
		}
	}
	for round, sum := range sums {
		for i := range count {
			var total byte
			for place, factor := range h.byPlace[round] {
				total ^= mul(factor, sum[i*symbolAlign+place])
			}
			hashes[i*SymbolHashSize+round] ^= total
		}
	}
}

// AddScaled adds src, times a factor, to the start of dst.
func AddScaled(dst []byte, factor byte, src []byte) {
	var lib reedsolomon.LowLevel
	lib.GalMulSliceXor(factor, src, dst[:len(src)])
}
