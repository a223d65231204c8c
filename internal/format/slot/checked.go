package slot

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// tileWindow is how many stripes of a tile are read together. Each window takes a read for each lane, and
// holds 0.6 MB at 8 of 24.
const tileWindow = 8

// Blocks yields the slot's block, or an error, for each stripe in [from, to). It checks them as a reader
// would, so that an honest host never passes on its rot. Each is valid until the next.
func (s *Stored) Blocks(from, to int64) iter.Seq2[[]byte, error] {
	if s.Entry.Layout().tiled() {
		return s.tiledBlocks(from, to, false)
	}
	return s.pieces(from, to, func(int64) int64 { return to }, s.flatBlocks)
}

// ProvedBlocks is [Stored.Blocks] with what ties each block to the slot's root. Each
// is what a [ProvedReader] reads for that one stripe.
func (s *Stored) ProvedBlocks(from, to int64) iter.Seq2[[]byte, error] {
	if s.Entry.Layout().tiled() {
		return s.tiledBlocks(from, to, true)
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

func (s *Stored) flatBlocks(root Hash, from, to int64, yield func([]byte, error) bool) bool {
	l := s.Entry.Layout()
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

func (s *Stored) tiledBlocks(from, to int64, proved bool) iter.Seq2[[]byte, error] {
	l := s.Entry.Layout()
	end := func(stripe int64) int64 { return min(stripe+tileWindow, l.tileEnd(stripe)) }
	return s.pieces(from, to, end, func(root Hash, from, to int64, yield func([]byte, error) bool) bool {
		window, buf := s.bodyTree(prefetched{s}).Excerpt(root, l.laneRanges(from, to)), borrow(&blockBuffers, l.code.Block())
		defer window.Release()
		defer blockBuffers.Put(buf)
		for stripe := from; stripe < to; stripe++ {
			ranges := l.BlockRanges(stripe)
			block, err := appendRanges((*buf)[:0], window, ranges)
			if err == nil && proved {
				block = window.AppendProof(block, ranges)
			}
			if !yield(block, blockError(stripe, err)) {
				return false
			}
		}
		return true
	})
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
