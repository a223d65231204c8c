package erasure

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// Every code here is linear, and treats each byte position of a symbol alike. So if the holders of
// all n blocks add up the bytes of each symbol with the same factors, over any number of stripes,
// their sums are again the n blocks of a very short stripe. Those sums are the fingerprints.
//
// A byte's factor is the product of four random ones: for its stripe, for its chunk of the symbol, for its
// vector in the chunk, and for its place in the vector. An error in the encoding is thus a non-zero polynomial
// of degree four in the factors, which vanishes for at most 4 in 256 of their choices (Schwartz and Zippel).
// The blocks must be fixed before the factors are known.

const (
	// fingerprintRounds have independent factors, so a wrong encoding passes with odds of at most
	// (4/256)^8, which is 2^-48.
	fingerprintRounds = 8
	// FingerprintRun is the most blocks that are added at a time. One call of the kernel takes them all.
	FingerprintRun = 8
	// fingerprintChunk is the bytes that share a factor within a symbol. Shorter chunks spend their time on calls.
	fingerprintChunk = 512
)

// FingerprintSize returns the length of a fingerprint.
func (c Code) FingerprintSize() int { return c.Symbols() * fingerprintRounds }

// Fingerprinter makes the fingerprint of the blocks that have one index. Between calls it holds
// at most 4 KiB for each symbol of a block.
type Fingerprinter struct {
	code    Code
	factors *rand.ChaCha8
	sums    matrix // for each byte of the fingerprint, a chunk as long as the longest so far
}

// NewFingerprinter returns a fingerprinter whose factors follow from seed.
func (c Code) NewFingerprinter(seed [32]byte) *Fingerprinter {
	return &Fingerprinter{c, rand.NewChaCha8(seed), newMatrix(c.FingerprintSize(), symbolAlign)}
}

// Add takes the blocks of the next few stripes, which have one length. Fingerprints can be
// compared only if their stripes were added in the same order, and in the same runs.
func (f *Fingerprinter) Add(run [][]byte) error {
	symbols := f.code.Symbols()
	if len(run) == 0 || len(run[0])%(symbols*symbolAlign) != 0 || slices.ContainsFunc(run, func(b []byte) bool { return len(b) != len(run[0]) }) {
		return fmt.Errorf("code %v has no such run of blocks", f.code)
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	products := slices.Repeat(run[:1], fingerprintRounds) // A lone block needs no factor: those of its chunks are new too.
	if len(run) > 1 {
		products = w.blocks(fingerprintRounds, len(run[0]))
		if err := newKernel(f.draw(len(run))).apply(products, run, false); err != nil {
			return err
		}
	}
	size := len(run[0]) / symbols
	f.widen(min(size, fingerprintChunk))
	for round, factors := range f.draw((size + fingerprintChunk - 1) / fingerprintChunk) {
		for symbol := range symbols {
			addParts(f.sums[symbol*fingerprintRounds+round], products[round][symbol*size:][:size], fingerprintChunk, factors)
		}
	}
	return nil
}

// widen makes the sums at least so long.
func (f *Fingerprinter) widen(length int) {
	if len(f.sums[0]) < length {
		wider := newMatrix(len(f.sums), length)
		for i, sum := range f.sums {
			copy(wider[i], sum)
		}
		f.sums = wider
	}
}

// addParts cuts b into parts of some length, and adds each to sum times its factor.
func addParts(sum, b []byte, length int, factors []byte) {
	var lib reedsolomon.LowLevel
	for i, factor := range factors {
		part := b[i*length : min((i+1)*length, len(b))]
		lib.GalMulSliceXor(factor, part, sum[:len(part)])
	}
}

// Sum returns the fingerprint. Call it once, after the last Add.
func (f *Fingerprinter) Sum() []byte {
	fingerprint, vector := make([]byte, len(f.sums)), make([]byte, symbolAlign)
	ofVectors, ofBytes := f.draw(len(f.sums[0])/symbolAlign), f.draw(symbolAlign)
	for i, chunk := range f.sums {
		clear(vector)
		addParts(vector, chunk, symbolAlign, ofVectors[i%fingerprintRounds])
		for at, factor := range ofBytes[i%fingerprintRounds] {
			fingerprint[i] ^= mul(factor, vector[at])
		}
	}
	return fingerprint
}

// draw returns count factors for each round.
func (f *Fingerprinter) draw(count int) matrix {
	m := newMatrix(fingerprintRounds, count)
	for _, row := range m {
		f.factors.Read(row)
	}
	return m
}
