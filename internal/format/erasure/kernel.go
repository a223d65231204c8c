package erasure

import (
	"crypto/subtle"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/reedsolomon"
)

// matrix has a row for each output, and a column for each input.
type matrix [][]byte

func newMatrix(rows, columns int) matrix {
	return slices.AppendSeq(make(matrix, 0, rows), slices.Chunk(make([]byte, rows*columns), columns))
}

// tileSide is the most inputs, and outputs, of the library's fastest routines.
// Given a larger matrix and one goroutine, it does without GFNI instructions,
// and takes up to three times as long.
const tileSide = 10

// tileWorth is the least output, in bytes, for which tiles repay the
// microsecond or two that each takes to set up. A small file may be the only one
// ever to use its matrix.
const tileWorth = 4 << 10

// tileAfter is how often a kernel is applied before it gets tiles. A fetch has other hosts, and so other matrices, for each batch of eight
// stripes. Without GFNI each tile has a [sync.Pool], which keeps it through two collections: those took a restore to 960 MiB.
const tileAfter = 16

// kernel multiplies symbols by a matrix. It is safe for concurrent use.
type kernel struct {
	matrix matrix
	uses   atomic.Int32 // up to about tileAfter
	once   sync.Once
	tiles  []tile
}

func newKernel(m matrix) *kernel { return &kernel{matrix: m} }

// identity is the kernel that takes each input to the output of the same number.
var identity = new(kernel)

// apply overwrites out with the matrix times in, or adds that to it. All have one length.
func (k *kernel) apply(out, in [][]byte, add bool) error {
	switch {
	case k == identity:
		for i := range out {
			if add {
				subtle.XORBytes(out[i], out[i], in[i])
			} else {
				copy(out[i], in[i])
			}
		}
	case len(out)*len(out[0]) < tileWorth, k.uses.Load() < tileAfter && k.uses.Add(1) <= tileAfter:
		k.applyByTerms(out, in, add)
	default:
		k.once.Do(func() { k.tiles = tilesOf(k.matrix) })
		return k.applyByTiles(out, in, add)
	}
	return nil
}

func (k *kernel) applyByTerms(out, in [][]byte, add bool) {
	var lib reedsolomon.LowLevel
	for i, row := range k.matrix {
		for j, factor := range row {
			if j == 0 && !add {
				lib.GalMulSlice(factor, in[j], out[i])
			} else {
				lib.GalMulSliceXor(factor, in[j], out[i])
			}
		}
	}
}

type tile struct {
	rows, columns span
	lib           reedsolomon.Encoder
}

type span struct{ from, to int }

func (s span) len() int { return s.to - s.from }

// spans cuts n rows or columns into the fewest even tiles.
func spans(n int) iter.Seq[span] {
	return func(yield func(span) bool) {
		count := (n + tileSide - 1) / tileSide
		for i := 0; i < count && yield(span{i * n / count, (i + 1) * n / count}); i++ {
		}
	}
}

func tilesOf(m matrix) (tiles []tile) {
	for rows := range spans(len(m)) {
		for columns := range spans(len(m[0])) {
			part := make(matrix, rows.len())
			for i := range part {
				part[i] = m[rows.from+i][columns.from:columns.to]
			}
			tiles = append(tiles, tile{rows, columns, newLibrary(part)})
		}
	}
	return tiles
}

// newLibrary returns the library's encoder whose parity is m times its data.
func newLibrary(m matrix) reedsolomon.Encoder {
	inputs, outputs := len(m[0]), len(m)
	lib, err := reedsolomon.New(inputs, outputs, reedsolomon.WithCustomMatrix(m),
		reedsolomon.WithMaxGoroutines(1),      // A stripe is too little work to share out.
		reedsolomon.WithInversionCache(false), // It would keep every subset of hosts for ever.
	)
	if err != nil {
		panic(fmt.Errorf("erasure: matrix of %d by %d: %w", outputs, inputs, err))
	}
	return lib
}

func (k *kernel) applyByTiles(out, in [][]byte, add bool) error {
	room := tileRooms.Get().(*tileRoom)
	defer tileRooms.Put(room)
	for _, t := range k.tiles {
		sums := out[t.rows.from:t.rows.to]
		products := sums
		if add || t.columns.from > 0 {
			products = room.spare(len(sums), len(sums[0]))
		}
		if err := t.lib.Encode(append(append(room.args[:0], in[t.columns.from:t.columns.to]...), products...)); err != nil {
			return err
		}
		if add || t.columns.from > 0 {
			for i, sum := range sums {
				subtle.XORBytes(sum, sum, products[i])
			}
		}
	}
	return nil
}

// tileRoom is the memory that a kernel works in. The library can overwrite its
// outputs but not add to them, so all but a row's first tile need spare ones.
type tileRoom struct {
	args    [2 * tileSide][]byte
	symbols [tileSide][]byte
	bytes   []byte
}

var tileRooms = sync.Pool{New: func() any { return new(tileRoom) }}

func (r *tileRoom) spare(count, size int) [][]byte {
	r.bytes = resize(r.bytes, count*size)
	for i := range count {
		r.symbols[i] = r.bytes[i*size:][:size]
	}
	return r.symbols[:count]
}

// resize returns size bytes that may hold anything, b's if it has enough.
func resize(b []byte, size int) []byte {
	if cap(b) < size {
		return make([]byte, size)
	}
	return b[:size]
}
