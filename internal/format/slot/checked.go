package slot

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

const (
	// tileWindow is how many stripes of a tile are read together, in one read for each lane. Their blocks
	// are held until they have been sent, and take 328 KiB at 8 of 24.
	tileWindow = 8
	// provedWindow is shorter, since proofs need the whole leaves that the blocks lie in: 420 KiB for this many.
	provedWindow = 4
)

// Blocks yields the slot's block, or an error, for each stripe in [from, to). It checks them as a reader
// would, so that an honest host never passes on its rot. Each is valid until the next.
func (s *Stored) Blocks(from, to int64) iter.Seq2[[]byte, error] {
	l := s.Entry.Layout()
	if !l.tiled() {
		return s.pieces(from, to, func(int64) int64 { return to }, s.flatBlocks)
	}
	return s.pieces(from, to, l.windowEnd(tileWindow), func(root Hash, from, to int64, yield func([]byte, error) bool) bool {
		return s.tiledBlocks(root, from, to, l.allLanes(), yield)
	})
}

// laneSpan is some neighbouring symbols of a block.
type laneSpan struct{ from, to int }

func (l Layout) allLanes() laneSpan { return laneSpan{0, l.code.Symbols()} }

// ProvedBlocks is [Stored.Blocks] with what ties each block to the slot's root. Each
// is what a [ProvedReader] reads for that one stripe.
func (s *Stored) ProvedBlocks(from, to int64) iter.Seq2[[]byte, error] {
	if s.Entry.Layout().tiled() {
		return s.pieces(from, to, s.Entry.Layout().windowEnd(provedWindow), s.provedTiledBlocks)
	}
	return s.pieces(from, to, func(stripe int64) int64 { return stripe + 1 }, func(root Hash, stripe, _ int64, yield func([]byte, error) bool) bool {
		return yield(s.provedFlatBlock(root, stripe))
	})
}

// A stretchReader yields a piece or an error for each stripe in [from, to), and reports whether more are wanted.
type stretchReader func(root Hash, from, to int64, yield func([]byte, error) bool) bool

// pieces has the stripes in [from, to) read in stretches, where end tells how far one from some stripe may go.
func (s *Stored) pieces(from, to int64, end func(stripe int64) int64, read stretchReader) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		root, err := s.root()
		if err = cmp.Or(err, s.Entry.Layout().checkRange(from, to)); err != nil {
			for stripe := from; stripe < to && yield(nil, err); stripe++ {
			}
			return
		}
		for stripe := from; stripe < to && read(root, stripe, min(end(stripe), to), yield); stripe = end(stripe) {
		}
	}
}

var blockBuffers sync.Pool

// yieldRange checks and yields a range of the body that belongs to one stripe, with one read and no copy.
func (s *Stored) yieldRange(root Hash, stripe int64, wanted merkle.Range, yield func([]byte, error) bool) bool {
	leaves := s.bodyTree(prefetched{s}).Excerpt(root, []merkle.Range{wanted})
	defer leaves.Release()
	piece, err := leaves.Bytes(wanted)
	return yield(piece, blockError(stripe, err))
}

func (s *Stored) flatBlocks(root Hash, from, to int64, yield func([]byte, error) bool) bool {
	l := s.Entry.Layout()
	if l.Stripes() == 1 {
		return s.yieldRange(root, from, merkle.Range{To: l.Body()}, yield)
	}
	buf := borrow(&blockBuffers, l.code.Block())
	defer blockBuffers.Put(buf)
	var body *merkle.RangeReader
	for stripe := from; stripe < to; stripe++ {
		_, _, start, length := l.Stripe(stripe)
		if body == nil {
			body = s.bodyTree(prefetched{s}).ReadRange(root, start)
		}
		err := body.Fill((*buf)[:length])
		if err != nil {
			body = nil // Start afresh beyond a bad sector.
		}
		if !yield((*buf)[:length], blockError(stripe, err)) {
			return false
		}
	}
	return true
}

func (s *Stored) provedFlatBlock(root Hash, stripe int64) ([]byte, error) {
	var proved bytes.Buffer
	if err := s.WriteProved(&proved, stripe, stripe+1); err != nil {
		return nil, damage(err)
	}
	l := s.Entry.Layout()
	_, _, start, length := l.Stripe(stripe)
	return proved.Bytes(), blockError(stripe, merkle.NewRangeReader(bytes.NewReader(proved.Bytes()), root, l.Body(), start).Fill(make([]byte, length)))
}

// windowEnd returns where a stretch of at most some stripes ends, which must lie in one tile.
func (l Layout) windowEnd(stripes int64) func(int64) int64 {
	return func(from int64) int64 { return min(from+stripes, l.tileEnd(from)) }
}

// readSymbols checks some lanes of some stripes of one tile, and shows each good one to use, with its stripe's place
// among them. It returns an error, or nil, for each stripe. It reads about a window's bytes at once, so
// that the lanes of a short tile share the leaves in which they meet.
func (s *Stored) readSymbols(root Hash, from, to int64, lanes laneSpan, use func(i, lane int, symbol []byte)) []error {
	l, errs := s.Entry.Layout(), make([]error, to-from)
	lane, together := lanes.from, max(tileWindow*l.code.Symbols()/len(errs), 1)
	for ranges := range slices.Chunk(l.laneRanges(from, to)[lanes.from:lanes.to], together) {
		runs := s.bodyTree(prefetched{s}).Excerpt(root, ranges)
		for _, run := range ranges {
			for i := range errs {
				at := run.From + int64(i*l.code.Symbol) // Only a file's last symbol can be shorter.
				if symbol, err := runs.Bytes(merkle.Range{From: at, To: min(at+int64(l.code.Symbol), run.To)}); err != nil {
					errs[i] = blockError(from+int64(i), err)
				} else {
					use(i, lane, symbol)
				}
			}
			lane++
		}
		runs.Release()
	}
	return errs
}

var windowBuffers sync.Pool

func (s *Stored) tiledBlocks(root Hash, from, to int64, lanes laneSpan, yield func([]byte, error) bool) bool {
	l, pool, stripes := s.Entry.Layout(), &windowBuffers, tileWindow
	if to-from == 1 {
		pool, stripes = &blockBuffers, 1
	}
	buf := borrow(pool, stripes*l.code.Block())
	defer pool.Put(buf)
	start, end := l.BodyRange(from, to)
	count := lanes.to - lanes.from
	pieces := slices.Collect(slices.Chunk((*buf)[:int(end-start)/l.code.Symbols()*count], count*l.code.Symbol))
	keep := func(i, lane int, symbol []byte) { copy(pieces[i][(lane-lanes.from)*len(symbol):], symbol) }
	for i, err := range s.readSymbols(root, from, to, lanes, keep) {
		if !yield(pieces[i], err) {
			return false
		}
	}
	return true
}

func (s *Stored) provedTiledBlocks(root Hash, from, to int64, yield func([]byte, error) bool) bool {
	l := s.Entry.Layout()
	window, buf := s.bodyTree(prefetched{s}).Excerpt(root, l.laneRanges(from, to)), borrow(&blockBuffers, l.code.Block())
	defer window.Release()
	defer blockBuffers.Put(buf)
	for stripe := from; stripe < to; stripe++ {
		ranges := l.BlockRanges(stripe)
		block, err := appendRanges((*buf)[:0], window, ranges)
		if err == nil {
			block = window.AppendProof(block, ranges)
		}
		if !yield(block, blockError(stripe, err)) {
			return false
		}
	}
	return true
}

func appendRanges(dst []byte, from *merkle.Excerpt, ranges []merkle.Range) ([]byte, error) {
	for _, r := range ranges {
		bytes, err := from.Bytes(r)
		if err != nil {
			return nil, err
		}
		dst = append(dst, bytes...)
	}
	return dst, nil
}

// blockError names the stripe in an error of package merkle, which may be nil.
func blockError(stripe int64, err error) error {
	switch {
	case errors.Is(err, merkle.ErrMismatch):
		return fmt.Errorf("block of stripe %d: %w", stripe, ErrDamaged)
	case err != nil:
		return fmt.Errorf("read block of stripe %d: %w", stripe, err)
	}
	return nil
}

// root returns the slot's root, checked against the entry. Unlike
// [Stored.Head] it does not read the file's tree, which may be long.
func (s *Stored) root() (Hash, error) {
	roots := make([]byte, s.Entry.Layout().roots())
	if err := merkle.ReadAt(prefetched{s}, roots, s.at+rootsAt); err != nil {
		return Hash{}, damage(err)
	}
	if s.Entry.rootOver(roots, s.treeHash) != s.Entry.Root {
		return Hash{}, fmt.Errorf("slot roots: %w", ErrDamaged)
	}
	return Hash(roots[s.Index*merkle.HashSize:]), nil
}
