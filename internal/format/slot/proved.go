package slot

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// WriteProved writes the slot's blocks of the stripes in [from, to), with what
// ties each to the slot's root. It checks nothing: that is for the reader.
func (s *Stored) WriteProved(w io.Writer, from, to int64) error {
	l := s.Entry.Layout()
	if err := l.checkRange(from, to); err != nil {
		return err
	}
	start, end := l.BodyRange(from, to)
	return s.bodyTree(s.shelf).WriteRange(w, start, end)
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
	body     *merkle.RangeReader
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
	return &ProvedReader{
		body:   merkle.NewRangeReader(r, h.Roots[index], l.Body(), start),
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
	switch err := r.body.Fill(block); {
	case errors.Is(err, merkle.ErrMismatch):
		return nil, fmt.Errorf("block of stripe %d: %w", stripe, ErrDamaged)
	case err != nil:
		r.err = fmt.Errorf("read block of stripe %d: %w", stripe, err)
		return nil, r.err
	}
	return block, nil
}
