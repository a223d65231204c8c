package gather

import (
	"context"
	"iter"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// made is one block of the slot being rebuilt, and where it came from.
type made struct {
	block []byte
	err   error
	row   *row // without its pieces, unless the stream began with proved blocks
	// claims are those of the unproved pieces that it was made from.
	claims []claim
}

// stream hands out the blocks of some files, in order.
type stream struct {
	pull  func() ([]made, bool)
	stop  func()
	ways  []query
	ready []made
	left  map[*file]bool // nothing more of these is wanted
}

// stream starts to make blocks, each by the first of the ways that can.
func (m *rebuild) stream(ctx context.Context, files []*file, ways ...query) *stream {
	s := &stream{ways: ways, left: map[*file]bool{}}
	read := func(ctx context.Context, batch []stripe) []made { return m.makeBatch(ctx, batch, ways) }
	if stripes := stripesOf(files, s.left); m.byLanes(ways[0]) {
		s.pull, s.stop = iter.Pull(m.readInWindow(ctx, stripes, read))
	} else {
		s.pull, s.stop = iter.Pull(readAhead(ctx, m.batches(ways[0], stripes), upTo[[]stripe](func() int { return lookahead }), read))
	}
	return s
}

// readInWindow is [readAhead] for shares under the lane code. Those of a stripe are as long as the block that takes their place.
func (m *rebuild) readInWindow(ctx context.Context, stripes iter.Seq[stripe], read func(context.Context, []stripe) []made) iter.Seq[[]made] {
	return func(yield func([]made) bool) {
		w := m.openWindow()
		defer w.close()
		batches := laneBatches(stripes, w.batchSize)
		var sizes []int64 // of the batches that it holds, in order
		admit := func(batch []stripe, underWay int) bool {
			var bytes int64
			for _, s := range batch {
				bytes += int64(s.blockLen()) + stripeMemory
			}
			if m.lacksShares.Load() {
				bytes += maxLaneBatch // for a part
			}
			ok := w.admit(bytes, underWay)
			if ok {
				sizes = append(sizes, bytes)
			}
			return ok
		}
		for blocks := range readAhead(ctx, batches, admit, read) {
			if !yield(blocks) {
				return
			}
			w.release(sizes[0])
			sizes = sizes[1:]
		}
	}
}

func (s *stream) leave(f *file) { s.left[f] = true }

func (s *stream) fill() {
	if len(s.ready) == 0 {
		s.ready, _ = s.pull()
	}
}

// next returns the next block that is wanted. There must be one.
func (s *stream) next() made {
	for {
		s.fill()
		next := s.ready[0]
		s.ready[0], s.ready = made{}, s.ready[1:]
		if !s.left[next.row.file] {
			return next
		}
	}
}

func (m *rebuild) makeBatch(ctx context.Context, batch []stripe, ways []query) []made {
	var beside guard.Group
	defer beside.Wait()
	beside.Go(func() { batch[len(batch)-1].file.head() })

	blocks := m.reuseGoodBlocks(batch)
	for _, q := range ways {
		var lacking []*made
		for i, s := range batch {
			if blocks[i].err != nil && (!q.checked() || s.file.head() != nil) {
				lacking = append(lacking, &blocks[i])
			}
		}
		for part, stripes := range m.parts(q, lacking) {
			rows, refuted := m.raceChecked(ctx, q, stripes)
			defer m.complainOfRefuted(refuted, blocks)
			room := roomFor(rows, q.satisfies)
			for i, w := range rows {
				if q.satisfies(w) {
					*part[i] = m.makeBlock(room[i], q, w)
					if !ways[0].checked() {
						w.pieces = nil
					}
				}
			}
			if q.form == api.Shares {
				m.lacksShares.Store(slices.ContainsFunc(part, func(b *made) bool { return b.err != nil }))
			}
			m.patch(ctx, q, rows, part)
		}
	}
	return blocks
}

// parts cuts some blocks of a batch into those that one race may ask for. Whole blocks and patch shares take several times the
// memory of the shares that the batch was cut for.
func (m *rebuild) parts(q query, blocks []*made) iter.Seq2[[]*made, []stripe] {
	return func(yield func([]*made, []stripe) bool) {
		var stripes []stripe
		first, bytes := 0, 0
		for i, b := range blocks {
			size := q.need * m.partSize(q, b.row.stripe)
			if bytes += size; bytes > maxLaneBatch && i > first {
				if !yield(blocks[first:i], stripes) {
					return
				}
				stripes, first, bytes = nil, i, size
			}
			stripes = append(stripes, b.row.stripe)
		}
		if len(stripes) > 0 {
			yield(blocks[first:], stripes)
		}
	}
}

// reuseGoodBlocks returns a batch's blocks, with those filled in that are still good on the shelf.
func (m *rebuild) reuseGoodBlocks(batch []stripe) []made {
	blocks := make([]made, len(batch))
	for i, s := range batch {
		blocks[i] = made{err: ErrTooFew, row: newRow(s, m.code.N)}
	}
	for i, to := range spansOf(batch) {
		stored, _ := m.Shelf.Slot(batch[i].file.Offset) // Mostly there is none.
		if stored == nil || stored.Entry != batch[i].file.Entry {
			continue
		}
		for block, err := range stored.Blocks(batch[i].number, batch[to-1].number+1) {
			if err == nil {
				blocks[i].block, blocks[i].err = slices.Clone(block), nil
				m.Progress(len(block))
			}
			i++
		}
	}
	return blocks
}

// roomFor returns room for the block of each row that is wanted. It is one allocation, as each block's own would be rounded up by a sixth.
func roomFor(rows []*row, wanted func(*row) bool) [][]byte {
	size := 0
	for _, w := range rows {
		if wanted(w) {
			size += w.blockLen()
		}
	}
	rest, room := make([]byte, size), make([][]byte, len(rows))
	for i, w := range rows {
		if wanted(w) {
			room[i], rest = rest[:w.blockLen():w.blockLen()], rest[w.blockLen():]
		}
	}
	return room
}

func (m *rebuild) makeBlock(room []byte, q query, w *row) made {
	b := made{block: room, row: w}
	if !q.checked() {
		b.claims = claimsIn(w)
	}
	if q.form == api.Shares && !w.has.has(q.target) {
		b.err = m.coder.Regenerate(room, w.pieces, q.target)
	} else {
		var block []byte
		block, b.err = m.restore(w, m.ID.Index)
		b.block = append(room[:0], block...)
	}
	return b
}
