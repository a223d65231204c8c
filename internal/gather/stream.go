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
	row   *row
	patch *row // the patch shares, if it took any
	query query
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
	s.pull, s.stop = iter.Pull(readAhead(ctx, m.batches(ways[0], stripesOf(files, s.left)), func() int { return lookahead }, func(ctx context.Context, batch []stripe) []made {
		return m.makeBatch(ctx, batch, ways)
	}))
	return s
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
		var stripes []stripe
		for i, s := range batch {
			if blocks[i].err != nil && (!q.checked() || s.file.head() != nil) {
				lacking, stripes = append(lacking, &blocks[i]), append(stripes, s)
			}
		}
		rows, refuted := m.raceChecked(ctx, q, stripes)
		defer m.complainOfRefuted(refuted, blocks)
		for i, w := range rows {
			if q.satisfies(w) {
				*lacking[i] = m.makeBlock(q, w)
			}
		}
		m.patch(ctx, q, rows, lacking)
	}
	return blocks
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

func (m *rebuild) makeBlock(q query, w *row) made {
	b := made{row: w, query: q}
	if q.form == api.Shares && !w.has.has(q.target) {
		b.block = make([]byte, w.blockLen())
		b.err = m.coder.Regenerate(b.block, w.pieces, q.target)
	} else {
		b.block, b.err = m.restore(w, m.ID.Index)
	}
	return b
}
