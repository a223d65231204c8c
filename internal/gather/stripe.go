package gather

import (
	"context"
	"iter"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// file is a file of a run.
type file struct {
	group.Place
	layout slot.Layout
	// head waits for the file's head, and returns nil if no source served it.
	// It is read at the first call.
	head func() *slot.Head
	// writtenOff slots are no use for making others, and can only be copied.
	writtenOff group.Indexes
}

func newFile(p group.Place) *file { return &file{Place: p, layout: p.Entry.Layout()} }

// stripe is one stripe of one file.
type stripe struct {
	file   *file
	number int64
}

func (s stripe) blockLen() int {
	_, _, _, n := s.file.layout.Stripe(s.number)
	return n
}

// stripes yields a file's stripes in [from, to).
func (f *file) stripes(from, to int64) iter.Seq[stripe] {
	return func(yield func(stripe) bool) {
		for n := from; n < to && yield(stripe{f, n}); n++ {
		}
	}
}

// stripesOf yields the stripes of some files, but no more of one that is in skip.
func stripesOf(files []*file, skip map[*file]bool) iter.Seq[stripe] {
	return func(yield func(stripe) bool) {
		for _, f := range files {
			for n := int64(0); n < f.layout.Stripes() && !skip[f]; n++ {
				if !yield(stripe{f, n}) {
					return
				}
			}
		}
	}
}

// batchBytes is what a batch asks of all its sources together: under the default
// code 256 KiB of each, at which a request's own cost is slight.
const batchBytes = 2 << 20

// batchSize is larger on a very fast link, where the processor is the limit.
func (r *run) batchSize() int {
	if r.narrow {
		return 0
	} else if r.options.Rate > 0 {
		return int(min(r.options.Rate/2, batchBytes)) // A host sends its share of a batch at once.
	} else if f := r.fastFetch.Load(); f != nil && f.run == r && r.inflow.processorBound() {
		return slot.DataWindow * erasure.StripeSize
	}
	return batchBytes
}

// batches cuts a run of stripes into batches, for a query.
func (r *run) batches(q query, stripes iter.Seq[stripe]) iter.Seq[[]stripe] {
	return func(yield func([]stripe) bool) {
		var batch []stripe
		var bytes int
		for s := range stripes {
			batch, bytes = append(batch, s), bytes+r.batchWeight(q, s)
			if bytes >= r.batchSize() || len(batch) == api.MaxSpans {
				if !yield(batch) {
					return
				}
				batch, bytes = nil, 0
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// batchWeight returns the bytes that a stripe counts for in a batch. Under the lane code k blocks are longer
// than their stripe. They count as long as that, so that a batch has eight, which hosts read together.
func (r *run) batchWeight(q query, s stripe) int {
	if q.form == api.Heads {
		return r.partSize(q, s)
	}
	return min(q.need*r.partSize(q, s), r.code.DataSymbols()*r.coder.ShareSize(s.blockLen()))
}

// files returns the files at some places, whose heads are read a batch at a time.
func (r *run) files(ctx context.Context, places group.List) []*file {
	files := make([]*file, len(places))
	first, bytes := 0, int64(0)
	for i, place := range places {
		files[i] = newFile(place)
		bytes += files[i].layout.Head()
		if i+1 == len(files) || i+1-first == api.MaxSpans || bytes >= batchBytes/int64(r.code.K) {
			r.shareHeads(ctx, files[first:i+1]...)
			first, bytes = i+1, 0
		}
	}
	return files
}

// shareHeads has the heads of some files read together, from one source unless
// it fails, when the first of them is wanted.
func (r *run) shareHeads(ctx context.Context, files ...*file) {
	found := make([]*slot.Head, len(files))
	read := once(func() {
		firsts := make([]stripe, len(files))
		for i, f := range files {
			firsts[i] = stripe{file: f}
		}
		for i, w := range r.race(ctx, heads(), firsts) {
			found[i] = headIn(w)
		}
	})
	for i, f := range files {
		f.head = func() *slot.Head { read(); return found[i] }
	}
}

// once is [sync.OnceFunc] for an f that waits on the network. Its other callers
// wait on a channel, which unlike a mutex lets a simulated clock run.
func once(f func()) func() {
	var started atomic.Bool
	done := make(chan struct{})
	return func() {
		if started.CompareAndSwap(false, true) {
			defer close(done)
			f()
			return
		}
		<-done
	}
}

// row collects the pieces of one stripe.
type row struct {
	stripe
	pieces   [][]byte    // by index
	from     []*delivery // by index
	has      indexes
	hopeless bool // the race could not fill it
	lacking  bool // nor could it if every host that failed to answer had done so
}

func newRow(s stripe, n int) *row {
	return &row{stripe: s, pieces: make([][]byte, n), from: make([]*delivery, n)}
}

func (w *row) put(from *delivery, piece []byte) {
	if index := from.source.Index; w.has.add(index) {
		w.pieces[index], w.from[index] = piece, from
	}
}

// take undoes put.
func (w *row) take(from *delivery) {
	if index := from.source.Index; w.from[index] == from {
		w.pieces[index], w.from[index] = nil, nil
		w.has.remove(index)
	}
}

// Pieces of about a block's length, or a window's lane, are reused, as a fetch would otherwise make as much garbage as it reads.
// Each multiple of pieceStep has a pool of its own.
const pieceStep, minPooledPiece, maxPooledPiece = 2 << 10, 8 << 10, 96 << 10

var piecePools [maxPooledPiece/pieceStep + 1]sync.Pool

func newPiece(size int) []byte {
	if size < minPooledPiece || size > maxPooledPiece {
		return make([]byte, size)
	}
	steps := (size + pieceStep - 1) / pieceStep
	if piece, ok := piecePools[steps].Get().(*[]byte); ok {
		return (*piece)[:size]
	}
	return make([]byte, size, steps*pieceStep)
}

func recyclePiece(piece []byte) {
	if room := cap(piece); room >= minPooledPiece && room <= maxPooledPiece && room%pieceStep == 0 {
		piecePools[room/pieceStep].Put(new(piece))
	}
}

// recycle gives up the row's pieces.
func (w *row) recycle() {
	for _, piece := range w.pieces {
		recyclePiece(piece)
	}
	w.pieces = nil
}

// indexes is a set of slot indexes.
type indexes [erasure.MaxN / 64]uint64

func (s *indexes) has(i int) bool { return s[i/64]&(1<<(i%64)) != 0 }

// add reports whether i is new to the set.
func (s *indexes) add(i int) bool {
	had := s.has(i)
	s[i/64] |= 1 << (i % 64)
	return !had
}

func (s *indexes) remove(i int) { s[i/64] &^= 1 << (i % 64) }

func (s *indexes) count() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}
