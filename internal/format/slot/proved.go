package slot

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// WriteProved writes the slot's blocks of the stripes in [from, to), with what
// ties each to the slot's root. It need not check them: that is for the reader.
func (s *Stored) WriteProved(w io.Writer, from, to int64) error {
	l := s.Entry.Layout()
	if err := l.checkRange(from, to); err != nil {
		return err
	}
	if !l.tiled() {
		start, end := l.BodyRange(from, to)
		return s.bodyTree(s.shelf).WriteRange(w, start, end)
	}
	for proved, err := range s.ProvedBlocks(from, to) {
		if err != nil {
			return err
		} else if _, err := w.Write(proved); err != nil {
			return err
		}
	}
	return nil
}

func (l Layout) checkRange(from, to int64) error {
	if from < 0 || from > to || to > l.Stripes() {
		return fmt.Errorf("a file of %d stripes has no stripes %d to %d", l.Stripes(), from, to)
	}
	return nil
}

// ProvedReader reads what [Stored.WriteProved] wrote, and yields only blocks
// that match the slot's root. It thereby shows which host is at fault.
type ProvedReader struct {
	fill     func(block []byte, stripe int64) error
	layout   Layout
	next, to int64
	err      error // that ended the stream
}

// NewProvedReader reads the blocks of the stripes in [from, to) of slot number
// index. If those do not exist, Next says so.
func NewProvedReader(r io.Reader, h Head, index int, from, to int64) *ProvedReader {
	if err := h.checkSlot(index); err != nil {
		return &ProvedReader{err: err}
	}
	l := h.Layout()
	start, _ := l.BodyRange(from, to)
	body := merkle.NewRangeReader(r, h.Roots[index], l.Body(), start)
	return &ProvedReader{
		fill: func(block []byte, stripe int64) error {
			if l.tiled() {
				return l.fillFromTile(block, stripe, r, h.Roots[index])
			}
			return body.Fill(block)
		},
		layout: l,
		next:   from,
		to:     to,
		err:    l.checkRange(from, to),
	}
}

// Next returns the next block, in buf if that has the capacity, and [io.EOF]
// after the last. [ErrDamaged] is about this block alone: the next may be good.
// Any other error is final.
func (r *ProvedReader) Next(buf []byte) ([]byte, error) {
	if r.err != nil {
		return nil, r.err
	}
	if r.next == r.to {
		return nil, io.EOF
	}
	stripe := r.next
	r.next++
	_, _, _, length := r.layout.Stripe(stripe)
	block := slices.Grow(buf[:0], length)[:length]
	if err := blockError(stripe, r.fill(block, stripe)); errors.Is(err, ErrDamaged) {
		return nil, err
	} else if err != nil {
		r.err = err
		return nil, err
	}
	return block, nil
}

// fillFromTile reads one block of a tiled body, and then the proof of its symbols.
func (l Layout) fillFromTile(block []byte, stripe int64, r io.Reader, root Hash) error {
	ranges := l.BlockRanges(stripe)
	proof := make([]byte, merkle.RangesProofSize(l.Body(), ranges))
	for _, part := range [][]byte{block, proof} {
		if _, err := io.ReadFull(r, part); err != nil {
			return unexpected(err)
		}
	}
	if !merkle.CheckRanges(root, l.Body(), ranges, block, proof) {
		return merkle.ErrMismatch
	}
	return nil
}

// MaxBlockProof returns more than a proof adds to a block. In a body that is not tiled that is a few pages
// of the slot's tree, and the rest of the two leaves in which the block begins and ends.
func (l Layout) MaxBlockProof() int64 {
	if l.tiled() {
		return int64(l.code.Symbols()) * merkle.MaxRangeProofSize
	}
	return 64 << 10
}
