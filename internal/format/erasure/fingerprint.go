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
// A byte's factor is the product of three random ones: for its stripe, for its chunk of the symbol, and for its
// place in the chunk. An error in the encoding is thus a non-zero polynomial
// of degree three in the factors, which vanishes for at most 3 in 256 of their choices (Schwartz and Zippel).
// The blocks must be fixed before the factors are known.

const (
	// fingerprintRounds have independent factors, so a wrong encoding passes with odds of at most
	// (3/256)^8, which is under 2^-51.
	fingerprintRounds = 8
	// FingerprintRun is the most blocks that are added at a time.
	FingerprintRun = 16
	// fingerprintRow is about the bytes in one chunk of every symbol, which are multiplied together. Shorter rows
	// spend their time on calls, and longer ones on the last step, which goes a byte at a time.
	fingerprintRow = 1 << 10
)

// FingerprintSize returns the length of a fingerprint.
func (c Code) FingerprintSize() int { return c.Symbols() * fingerprintRounds }

// Fingerprinter makes the fingerprint of the blocks that have one index. Between calls it holds
// a row for each round.
type Fingerprinter struct {
	code    Code
	factors *rand.ChaCha8
	chunk   int    // bytes
	sums    matrix // a row for each round
	row     []byte // the one that is being added
}

// NewFingerprinter returns a fingerprinter whose factors follow from seed.
func (c Code) NewFingerprinter(seed [32]byte) *Fingerprinter {
	chunk := max(fingerprintRow/symbolAlign/c.Symbols(), 1) * symbolAlign
	row := c.Symbols() * chunk
	return &Fingerprinter{c, rand.NewChaCha8(seed), chunk, newMatrix(fingerprintRounds, row), make([]byte, row)}
}

// Add takes the blocks of the next few stripes, which have one length. Fingerprints can be
// compared only if their stripes were added in the same order, and in the same runs.
func (f *Fingerprinter) Add(run [][]byte) error {
	symbols := f.code.Symbols()
	if len(run) == 0 || len(run[0])%(symbols*symbolAlign) != 0 || slices.ContainsFunc(run, func(b []byte) bool { return len(b) != len(run[0]) }) {
		return fmt.Errorf("code %v has no such run of blocks", f.code)
	}
	if len(run) == 1 { // A lone block needs no factor: those of its chunks are new too.
		f.addChunks(run[0], f.sums, f.draw(f.chunks(run[0])))
		return nil
	}
	return f.addProducts(len(run), len(run[0]), func(k *kernel, products [][]byte) error { return k.apply(products, run, false) })
}

// AddByLanes is [Fingerprinter.Add] for two or more blocks, given one lane at a time: that symbol of each block, end to end.
func (f *Fingerprinter) AddByLanes(blocks, blockLen int, readLane func(lane int) ([]byte, error)) error {
	size, in := blockLen/f.code.Symbols(), make([][]byte, 0, blocks)
	return f.addProducts(blocks, blockLen, func(k *kernel, products [][]byte) error {
		out := make([][]byte, len(products))
		for lane := range f.code.Symbols() {
			for round, product := range products {
				out[round] = product[lane*size:][:size]
			}
			if symbols, err := readLane(lane); err != nil {
				return err
			} else if err := k.apply(out, slices.AppendSeq(in, slices.Chunk(symbols, size)), false); err != nil {
				return err
			}
		}
		return nil
	})
}

// addProducts has some blocks multiplied by their stripes' factors, into one block for each round, and adds those.
func (f *Fingerprinter) addProducts(blocks, blockLen int, multiply func(_ *kernel, products [][]byte) error) error {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	products := w.blocks(fingerprintRounds, blockLen)
	if err := multiply(newKernel(f.draw(blocks)), products); err != nil {
		return err
	}
	factors := f.draw(f.chunks(products[0]))
	for round, product := range products {
		f.addChunks(product, f.sums[round:round+1], factors[round:round+1])
	}
	return nil
}

// chunks returns how many each symbol of a block has. The last may be short.
func (f *Fingerprinter) chunks(block []byte) int {
	return (len(block)/f.code.Symbols() + f.chunk - 1) / f.chunk
}

// addChunks adds a block's chunks to the sums of some rounds, times those rounds' factors.
func (f *Fingerprinter) addChunks(block []byte, sums, factors matrix) {
	var lib reedsolomon.LowLevel
	size := len(block) / f.code.Symbols()
	for at := 0; at < size; at += f.chunk {
		length := min(f.chunk, size-at)
		if length < f.chunk {
			clear(f.row)
		}
		for offset := 0; offset < length; offset += symbolAlign {
			gather(f.row[offset:], f.chunk, block[at+offset:], size)
		}
		for round, sum := range sums {
			lib.GalMulSliceXor(factors[round][at/f.chunk], f.row, sum)
		}
	}
}

// gather copies the vectors that begin every so many bytes of src. A call of copy for each would take twice as long.
func gather(dst []byte, dstStep int, src []byte, srcStep int) {
	for to, from := 0, 0; from < len(src); to, from = to+dstStep, from+srcStep {
		vector := [symbolAlign]byte(src[from:])
		*(*[symbolAlign]byte)(dst[to:]) = vector
	}
}

// Sum returns the fingerprint. Call it once, after the last Add.
func (f *Fingerprinter) Sum() []byte {
	fingerprint := make([]byte, f.code.FingerprintSize())
	for round, factors := range f.draw(f.chunk) {
		for symbol := range f.code.Symbols() {
			var total byte
			for at, b := range f.sums[round][symbol*f.chunk:][:f.chunk] {
				total ^= mul(factors[at], b)
			}
			fingerprint[symbol*fingerprintRounds+round] = total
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

// Agree reports whether over K of some fingerprints are present, and all of those lie on one codeword.
func (c Code) Agree(fingerprints [][]byte) bool {
	coder, err := For(c)
	if _, tooFew := c.checkParts(fingerprints, c.K+1); err != nil || tooFew != nil {
		return false
	}
	stripe, all := make([]byte, c.DataSymbols()*fingerprintRounds), newMatrix(c.N, c.FingerprintSize())
	if coder.Decode(stripe, fingerprints) != nil || coder.Encode(all, stripe) != nil {
		return false
	}
	return slices.EqualFunc(fingerprints, all, func(given, want []byte) bool { return len(given) == 0 || slices.Equal(given, want) })
}
