package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/buffers"
)

// Put stores the first size bytes of r, and returns their content ID once they are acknowledged.
func (u *Uploader) Put(ctx context.Context, r io.ReaderAt, size int64, o Options) (slot.ContentID, error) {
	o = o.naming(r).begun()
	if err := u.MayStore(size); err != nil {
		return slot.ContentID{}, err
	} else if err := u.searchFile(ctx, r, size, o); err != nil {
		return slot.ContentID{}, err
	} else if size > u.core.PartSize() {
		return u.putInParts(ctx, r, size, o)
	}
	return u.newStore(o).run(ctx, r, size)
}

var errLonger = fmt.Errorf("%w. It is longer than its size says; if it always is, store it from a pipe", ErrChanged)

// Unchanged catches what hashing cannot: a file that grew, that was written
// to during the only pass over it, or whose size is false, as in /proc.
func Unchanged(f *os.File, before fs.FileInfo) error {
	now, err := f.Stat()
	if err == nil && (now.Size() != before.Size() || !now.ModTime().Equal(before.ModTime())) {
		return ErrChanged
	} else if n, _ := f.ReadAt(make([]byte, 1), before.Size()); n > 0 {
		return errLonger
	}
	return err
}

// spoolInMemory is the most of a stream that is kept off the disk.
const spoolInMemory = 512<<10 - bytes.MinRead

// PutStream is [Uploader.Put] for all that r yields, and returns its size too.
func (u *Uploader) PutStream(ctx context.Context, r io.Reader, o Options) (slot.ContentID, int64, error) {
	if err := u.MayStore(0); err != nil {
		return slot.ContentID{}, 0, err
	}
	r, o = u.SearchStream(streams.UntilDone(ctx, r), o.naming(r)), o.begun()
	buffer := buffers.Borrow(spoolInMemory + bytes.MinRead)
	defer buffers.GiveBack(buffer)
	start := bytes.NewBuffer((*buffer)[:0])
	size, err := start.ReadFrom(io.LimitReader(r, spoolInMemory))
	if err != nil {
		return slot.ContentID{}, 0, StreamFailure("read the file", err)
	}
	if size < spoolInMemory {
		o.Searched = true
		cid, err := u.Put(ctx, bytes.NewReader(start.Bytes()), size, o)
		return cid, size, err
	}
	return u.putSpooled(ctx, io.MultiReader(start, r), o)
}

// MayStore refuses what no keeper needs to be asked about.
func (u *Uploader) MayStore(size int64) error {
	switch {
	case size < 0:
		return rpc.Errorf(rpc.Usage, "a file cannot have %d bytes", size)
	case size > slot.MaxParts*u.core.PartSize():
		return ErrTooLarge
	case !u.core.IsOperator():
		return rpc.Errorf(rpc.Denied, "this config can only read: storing takes one with an operator's key")
	}
	return nil
}

// shrank reports whether a file ended before its size.
func shrank(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
