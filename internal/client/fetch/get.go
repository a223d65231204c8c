package fetch

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// GetRange writes a range of a file to w, but for what lies past its end.
func (r *Fetcher) GetRange(ctx context.Context, cid slot.ContentID, w io.Writer, from, to int64) error {
	if from < 0 || to < from {
		return rpc.Errorf(rpc.Usage, "%d to %d is not a range of bytes", from, to)
	}
	return r.CopyTo(ctx, cid, slot.Hash{}, streams.NewSink(ctx, w), from, to)
}

// CopyTo is [Fetcher.GetRange] for a caller that may know the file's root, and has checked the range.
func (r *Fetcher) CopyTo(ctx context.Context, cid slot.ContentID, root slot.Hash, out *streams.Sink, from, to int64) error {
	_, err := r.newSearch(cid, root).copy(ctx, out, from, to, anySize)
	return err
}

// File is a file whose size is proved. It is not safe for concurrent use.
type File struct {
	search *search
	size   int64
	tail   []byte // what Find read
}

type sizedKey struct{}

// WhenSized has [Fetcher.Find] call f with the size that a location claims, before it reads any of the file.
func WhenSized(ctx context.Context, f func(size int64)) context.Context {
	return context.WithValue(ctx, sizedKey{}, f)
}

// NoteSize calls the function of [WhenSized], if ctx has one.
func NoteSize(ctx context.Context, size int64) {
	if sized, ok := ctx.Value(sizedKey{}).(func(int64)); ok {
		sized(size)
	}
}

// Find reads a file's last stripe, or all of a short one. Its root may be zero.
func (r *Fetcher) Find(ctx context.Context, cid slot.ContentID, root slot.Hash) (*File, error) {
	f := &File{search: r.newSearch(cid, root)}
	err := f.search.read(ctx, func(ctx context.Context, loc api.Location, size int64) (bool, error) {
		NoteSize(ctx, size)
		var tail streams.Appender
		_, err := f.search.fetch(ctx, loc, &tail, tailOf(size), size)
		f.size, f.tail = size, tail
		return false, err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Size returns the length of the file in bytes.
func (f *File) Size() int64 { return f.size }

// CopyRange is [Fetcher.GetRange] for this file.
func (f *File) CopyRange(ctx context.Context, w io.Writer, from, to int64) error {
	if from < 0 || to < from {
		return rpc.Errorf(rpc.Usage, "%d to %d is not a range of bytes", from, to)
	}
	to = min(to, f.size)
	tailAt := f.size - int64(len(f.tail))
	if end := min(to, tailAt); from < end {
		if _, err := f.search.copy(ctx, streams.NewSink(ctx, w), from, end, f.size); err != nil {
			return err
		}
	}
	if from = max(from, tailAt); from < to {
		_, err := streams.NewSink(ctx, w).Write(f.tail[from-tailAt : to-tailAt])
		return err
	}
	return nil
}

// shortFile is the most that Find reads at once. At 100 Mbit/s it takes about as
// long as the round trip that a second read would.
const shortFile = 1 << 20

// tailOf returns the offset from which Find reads a file.
func tailOf(size int64) int64 {
	if size <= shortFile {
		return 0
	}
	return LastStripe(size)
}

// LastStripe returns the offset at which a file's last stripe starts.
func LastStripe(size int64) int64 {
	return max(size-1, 0) / erasure.StripeSize * erasure.StripeSize
}

// anySize stands for a size that is not known yet.
const anySize = -1

var errFalseSize = errors.New("the entry has a false size")

// copy writes a range to out, each location going on where the last one failed.
func (s *search) copy(ctx context.Context, out *streams.Sink, from, to, size int64) (written int64, _ error) {
	err := s.read(ctx, func(ctx context.Context, loc api.Location, claimed int64) (bool, error) {
		if size != anySize && claimed != size {
			return false, errFalseSize
		}
		if from >= claimed {
			// There is nothing to write, if the size is true. The last byte shows that.
			_, err := s.fetch(ctx, loc, io.Discard, max(claimed-1, 0), claimed)
			return false, err
		}
		n, err := s.fetch(ctx, loc, out, from, min(to, claimed))
		from, written = from+n, written+n
		if out.Err() != nil {
			return false, nil // Not the location's fault, and no other would help.
		}
		return n > 0, err
	})
	return written, cmp.Or(out.Err(), err)
}
