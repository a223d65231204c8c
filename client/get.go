package client

import (
	"cmp"
	"context"
	"io"
	"math"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Get writes a file to w. Every byte is checked against cid before it is
// written, so after an error w holds a true, if short, start of the file.
func (c *Client) Get(ctx context.Context, cid ContentID, w io.Writer) error {
	return c.GetRange(ctx, cid, w, 0, math.MaxInt64)
}

// GetRange is [Client.Get] for the bytes from one offset up to, and not
// including, another. Whatever of that lies past the file's end is left out.
func (c *Client) GetRange(ctx context.Context, cid ContentID, w io.Writer, from, to int64) error {
	if from < 0 || to < from {
		return rpc.Errorf(Usage, "%d to %d is not a range of bytes", from, to)
	}
	_, err := c.newSearch(cid).copy(ctx, newSink(ctx, w), from, to, anySize)
	return err
}

// File is a file that has been found, and whose size is proved. It is for
// callers that need the size first. It is not safe for concurrent use.
type File struct {
	search *search
	size   int64
	tail   []byte // what Find read
}

// Find finds a file and reads its last stripe, since only that proves its size,
// or all of a short one. That is kept, so a copy need not read it again.
func (c *Client) Find(ctx context.Context, cid ContentID) (*File, error) {
	return c.FindStored(ctx, Stored{CID: cid})
}

// FindStored is [Client.Find] for a file whose root may be known. Copies under that root
// are tried first, so no number of false ones under its content ID delays it.
func (c *Client) FindStored(ctx context.Context, file Stored) (*File, error) {
	f := &File{search: c.newSearch(file.CID)}
	f.search.root = file.Root
	err := f.search.read(ctx, func(ctx context.Context, loc api.Location, size int64) (bool, error) {
		var tail appender
		_, err := f.search.fetch(ctx, loc, &tail, tailOf(size), size)
		f.size, f.tail = size, tail
		return false, err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// appender is a [bytes.Buffer] that does not clear memory before it fills it.
type appender []byte

func (a *appender) Write(p []byte) (int, error) {
	*a = append(*a, p...)
	return len(p), nil
}

// Size returns the length of the file in bytes.
func (f *File) Size() int64 { return f.size }

// CopyRange is [Client.GetRange] for this file.
func (f *File) CopyRange(ctx context.Context, w io.Writer, from, to int64) error {
	if from < 0 || to < from {
		return rpc.Errorf(Usage, "%d to %d is not a range of bytes", from, to)
	}
	to = min(to, f.size)
	tailAt := f.size - int64(len(f.tail))
	if end := min(to, tailAt); from < end {
		if _, err := f.search.copy(ctx, newSink(ctx, w), from, end, f.size); err != nil {
			return err
		}
	}
	if from = max(from, tailAt); from < to {
		_, err := newSink(ctx, w).Write(f.tail[from-tailAt : to-tailAt])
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
	return lastStripe(size)
}

// lastStripe returns the offset at which a file's last stripe starts.
func lastStripe(size int64) int64 {
	return max(size-1, 0) / erasure.StripeSize * erasure.StripeSize
}

// anySize stands for a size that is not known yet.
const anySize = -1

// copy writes a range to out, each location going on where the last one failed.
func (s *search) copy(ctx context.Context, out *sink, from, to, size int64) (written int64, _ error) {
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
		if out.err != nil {
			return false, nil // Not the location's fault, and no other would help.
		}
		return n > 0, err
	})
	return written, cmp.Or(out.err, err)
}

// sink is the caller's writer. It keeps its error, which
// must not pass for the swarm's.
type sink struct {
	ctx context.Context
	w   io.Writer
	err error
}

func newSink(ctx context.Context, w io.Writer) *sink {
	if already, ok := w.(*sink); ok {
		return already
	}
	return &sink{ctx: ctx, w: w}
}

func (s *sink) Write(p []byte) (written int, _ error) {
	if s.err == nil && s.ctx.Err() != nil { // A slow writer could take long over what has been read ahead.
		s.err = interrupted(s.ctx, errUnfinished)
	} else if s.err == nil {
		written, s.err = s.w.Write(p)
	}
	return written, s.err
}
