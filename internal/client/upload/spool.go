package upload

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/buffers"
)

// putSpooled stores a stream through temporary files, each of which holds one part at a time.
func (u *Uploader) putSpooled(ctx context.Context, stream io.Reader, o Options) (slot.ContentID, int64, error) {
	files := &spools{spare: u.spareSpools, free: make(chan *os.File, streams.MaxSpools)}
	defer files.close()
	spool, err := files.take()
	if err != nil {
		return slot.ContentID{}, 0, spoolFailure(err)
	}
	r := bufio.NewReaderSize(stream, 16)
	early := u.beginEarly(ctx, spool, o)
	size, last, err := spoolPart(ctx, early, r, u.core.PartSize())
	cid, earlyErr := early.end(err == nil && last && size == o.Expected)
	switch {
	case err != nil:
		return slot.ContentID{}, 0, err
	case !errors.Is(earlyErr, errBehind):
		return cid, size, earlyErr
	case last:
		cid, err := u.newStore(o).run(ctx, spool, size)
		return cid, size, err
	}
	return u.putSpooledParts(ctx, r, files, o)
}

// putSpooledParts stores the first part of a stream, which has been spooled, and then the rest.
func (u *Uploader) putSpooledParts(ctx context.Context, rest *bufio.Reader, files *spools, o Options) (slot.ContentID, int64, error) {
	size, ended, err := u.holdBack(ctx, rest, files, o)
	if err != nil {
		return slot.ContentID{}, 0, err
	} else if ended {
		cid, err := u.putInParts(ctx, joinedSpools{files.all, u.core.PartSize()}, size, o)
		return cid, size, err
	}
	w := u.newPartWriter(ctx, o, 0)
	add := func(spool *os.File, size int64) error { return w.add(spool, size, func() { files.free <- spool }) }
	for i := 0; err == nil && i < len(files.all); i++ {
		err = add(files.all[i], u.core.PartSize())
	}
	for last := false; err == nil && !last; {
		var spool *os.File
		if spool, err = files.take(); err != nil {
			err = spoolFailure(err)
		} else if size, last, err = spoolPart(w.ctx, spool, rest, u.core.PartSize()); err == nil {
			err = add(spool, size)
		}
	}
	if err != nil {
		return slot.ContentID{}, 0, w.giveUp(err)
	}
	cid, err := w.finish(ctx)
	return cid, w.begun, err
}

// holdBack spools as much of a stream as there are files for, if the swarm may have it in one piece. Such a copy
// is found only by the content ID of the whole. It returns the bytes that are spooled, and whether those are all.
func (u *Uploader) holdBack(ctx context.Context, rest *bufio.Reader, files *spools, o Options) (size int64, ended bool, _ error) {
	network, err := u.newStore(o).network(ctx)
	if size = u.core.PartSize(); err != nil || !mayHaveWholeFiles(network) || o.Expected > streams.MaxSpools*u.core.PartSize() {
		return size, false, err
	}
	for !ended && files.spare.TryAcquire(1) {
		spool, err := files.create()
		if err != nil {
			return 0, false, spoolFailure(err)
		}
		more, last, err := spoolPart(ctx, spool, rest, u.core.PartSize())
		if err != nil {
			return 0, false, err
		}
		size, ended = size+more, last
	}
	return size, ended, nil
}

// joinedSpools reads as one file. All but the last have a whole part.
type joinedSpools struct {
	files    []*os.File
	partSize int64
}

func (j joinedSpools) ReadAt(p []byte, at int64) (n int, err error) {
	err = io.EOF
	for i, skip := int(at/j.partSize), at%j.partSize; i < len(j.files) && err == io.EOF; i, skip = i+1, 0 {
		var more int
		more, err = j.files[i].ReadAt(p[n:], skip)
		n += more
	}
	return n, err
}

func spoolFailure(err error) error { return StreamFailure("spool the file (TMPDIR says where)", err) }

// spoolPart copies up to limit bytes to the start of a spool, and reports whether they were the stream's last.
func spoolPart(ctx context.Context, spool io.WriterAt, r *bufio.Reader, limit int64) (size int64, last bool, err error) {
	buffer := buffers.Borrow(spoolInMemory)
	defer buffers.GiveBack(buffer)
	size, err = io.CopyBuffer(io.NewOffsetWriter(spool, 0), io.LimitReader(streams.UntilDone(ctx, r), limit), *buffer)
	if err == nil && size == limit {
		_, err = r.Peek(1)
	}
	if err != nil && err != io.EOF {
		return 0, false, spoolFailure(err)
	}
	return size, size < limit || err == io.EOF, nil
}

// spools are one stream's temporary files. It has one by right, and more while the client has any to spare,
// so a gateway's many uploads take little more space than one each.
type spools struct {
	spare *semaphore.Weighted
	free  chan *os.File
	all   []*os.File
}

// take returns a file that no part is using. It waits for one if it can have no more.
func (s *spools) take() (*os.File, error) {
	if len(s.free) > 0 || len(s.all) > 0 && !s.spare.TryAcquire(1) {
		return <-s.free, nil
	}
	return s.create()
}

// create adds a file. For all but the first, the caller has acquired a spare.
func (s *spools) create() (*os.File, error) {
	f, err := streams.CreateSpool()
	if err != nil {
		s.spare.Release(int64(min(len(s.all), 1)))
		return nil, err
	}
	s.all = append(s.all, f)
	return f, nil
}

func (s *spools) close() {
	for _, f := range s.all {
		streams.CloseSpool(f)
	}
	s.spare.Release(int64(max(len(s.all)-1, 0)))
}
