package gather

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Under the lane code a reader asks its first k sources for blocks that are trimmed by 0 to k-1 symbols, and
// so takes no more bytes than the stripe has. Spare sources send whole blocks, so any k pieces are enough.
//
// On a very fast link the processor is the limit, and trimming takes arithmetic at both ends. There a reader first asks the
// first k hosts for just their data lanes, which are the stripe as it is. No spare can stand in for those, so if
// one of the hosts fails, the fetch goes on with whole blocks.

// minTrimmedFile is the size below which trimming saves less time on a link of 100 Mbit/s than its arithmetic takes.
const minTrimmedFile = 16 << 10

// maxTrim returns the most that a reader has a file's blocks trimmed by.
func (f *file) maxTrim() int {
	if f.Entry.Size < minTrimmedFile {
		return 0
	}
	return f.Entry.Code.MaxTrim()
}

// nextTrim returns the trim for a race's next request. On a very fast link the processor is the limit, so there is none.
func (c *race) nextTrim() int {
	if nth := len(c.requests); c.plainRead() && !c.data && nth <= c.rows[0].file.maxTrim() && !c.inflow.processorBound() {
		return nth
	}
	return 0
}

func dataLanes(c erasure.Code) query {
	q := blocks(c)
	q.data, q.hasFallback, q.admits = true, true, func(s api.Source) bool { return s.Index < c.K }
	return q
}

// raceUnproved is [run.race] for a fetch's first try at a batch.
func (f *fetch) raceUnproved(ctx context.Context, batch []stripe) []*row {
	if f.code.MaxTrim() == 0 || !f.inflow.processorBound() || f.dataFailed.Load() || !f.dataHostsWillDo() {
		return f.race(ctx, blocks(f.code), batch)
	}
	q := dataLanes(f.code)
	rows := f.race(ctx, q, batch)
	if short := slices.IndexFunc(rows, func(w *row) bool { return !q.satisfies(w) }); short >= 0 {
		f.dataFailed.Store(true)
		copy(rows[short:], f.race(ctx, blocks(f.code), batch[short:]))
	}
	return rows
}

// dataHostsWillDo reports whether each of the first k indexes has a source that a race would not pass over for a typical other one.
func (f *fetch) dataHostsWillDo() bool {
	sources := f.usable(blocks(f.code))
	costs := f.scores.costs(sources, time.Now())
	if len(costs) == 0 {
		return false
	}
	most := slices.Sorted(slices.Values(costs))[len(costs)/2] + costParity
	if f.fastFetch.Load() == f {
		most += costParity // Its own batches are a queue that costs about as much.
	}
	var found indexes
	for i, s := range sources {
		if s.Index < f.code.K && costs[i] < most && !s.Silent && !s.Doubtful && !f.scores.misbehaved(s.Peer.ID) {
			found.add(s.Index)
		}
	}
	return found.count() == f.code.K
}

// trimmed returns a block without some symbols' worth, in buf if that has the capacity.
func trimmed(code erasure.Code, buf, block []byte, index, trim int) ([]byte, error) {
	coder, err := erasure.For(code)
	if err != nil || trim == 0 {
		return block, err
	}
	buf = sized(buf, len(block)-trim*coder.ShareSize(len(block)))
	return buf, coder.(erasure.Trimmer).Trim(buf, block, index)
}

// trimmedBlocks is [slot.Stored.Blocks] with a trim that the slot's code allows.
func trimmedBlocks(stored *slot.Stored, from, to int64, trim int) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		var piece []byte
		for block, err := range stored.Blocks(from, to) {
			if err == nil {
				piece, err = trimmed(stored.Entry.Code, piece, block, stored.Index, trim)
			}
			if !yield(piece, err) {
				return
			}
		}
	}
}

// decodeRow is [slot.Layout.Decode] for a row of k blocks or more, which may be trimmed.
func (r *run) decodeRow(buf []byte, w *row) (slot.Decoded, error) {
	blocks := w.pieces
	if from := w.from[0]; from != nil && from.query.data {
		return w.file.layout.Join(buf, w.number, blocks), nil
	} else if w.file.maxTrim() > 0 {
		room := stripeBuffers.Get().(*[]byte)
		defer stripeBuffers.Put(room)
		*room = sized(*room, r.code.MaxTrim()*w.blockLen())
		var err error
		if blocks, err = r.coder.(erasure.Trimmer).Untrim(*room, blocks); err != nil {
			return slot.Decoded{}, err
		}
	}
	return w.file.layout.Decode(buf, w.number, blocks)
}

// sized returns a buffer of n bytes: buf, if that is large enough.
func sized(buf []byte, n int) []byte { return slices.Grow(buf[:0], n)[:n] }
