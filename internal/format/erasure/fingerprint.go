package erasure

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// Every code here is linear, and treats each byte position of a symbol alike. So if the holders of
// all n blocks add up the bytes of each symbol with the same factors, over any number of stripes,
// their sums are again the n blocks of a very short stripe. Those sums are the fingerprints.
//
// A byte's factor is the product of three random ones: for its stripe, for its chunk of the symbol,
// and for its position in the chunk. An error in the encoding is thus a non-zero polynomial of degree
// three in the factors, which vanishes for at most 3 in 256 of their choices (Schwartz and Zippel).
// The blocks must be fixed before the factors are known.

const (
	// fingerprintRounds have independent factors, so a wrong encoding passes with odds of at most
	// (3/256)^8, which is under 2^-51.
	fingerprintRounds = 8
	// FingerprintRun is the most blocks that are added at a time. One call of the kernel takes them all.
	FingerprintRun = tileSide
)

// FingerprintSize returns the length of a fingerprint.
func (c Code) FingerprintSize() int { return c.Symbols() * fingerprintRounds }

// Fingerprinter makes the fingerprint of the blocks that have one index. Between calls it holds
// 512 bytes for each symbol of a block.
type Fingerprinter struct {
	code    Code
	factors *rand.ChaCha8
	sums    matrix // a chunk for each byte of the fingerprint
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
	w.temps = resize(w.temps, fingerprintRounds*len(run[0]))
	w.symbols = slices.AppendSeq(w.symbols[:0], slices.Chunk(w.temps, len(run[0])))
	if err := newKernel(f.draw(len(run))).apply(w.symbols, run); err != nil {
		return err
	}
	var lib reedsolomon.LowLevel
	for round, factors := range f.draw(len(run[0]) / symbols / symbolAlign) {
		rest := w.symbols[round]
		for symbol := range symbols {
			for _, factor := range factors {
				lib.GalMulSliceXor(factor, rest[:symbolAlign], f.sums[symbol*fingerprintRounds+round])
				rest = rest[symbolAlign:]
			}
		}
	}
	return nil
}

// Sum returns the fingerprint. Call it once, after the last Add.
func (f *Fingerprinter) Sum() []byte {
	fingerprint, factors := make([]byte, len(f.sums)), f.draw(symbolAlign)
	for i, chunk := range f.sums {
		for at, factor := range factors[i%fingerprintRounds] {
			fingerprint[i] ^= mul(factor, chunk[at])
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

// IsCodeword reports whether n blocks, or their fingerprints, are the encoding of some stripe.
func (c Code) IsCodeword(blocks [][]byte) bool {
	coder, err := For(c)
	if err != nil {
		return false
	}
	made := make([][]byte, len(blocks))
	for i, block := range blocks {
		made[i] = slices.Clone(block)
	}
	return coder.Encode(made) == nil && slices.EqualFunc(made, blocks, bytes.Equal)
}
