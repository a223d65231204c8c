package client

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// maxSpools is the most temporary files of one stream. Seven parts of the usual size stay under 2 GiB.
const maxSpools = 7

// putSpooled stores a stream through temporary files, each of which holds one part at a time.
func (c *Client) putSpooled(ctx context.Context, stream io.Reader, o putOptions) (ContentID, int64, error) {
	files := &spools{spare: c.spareSpools, free: make(chan *os.File, maxSpools)}
	defer files.close()
	spool, err := files.take()
	if err != nil {
		return ContentID{}, 0, spoolFailure(err)
	}
	r := bufio.NewReaderSize(stream, 16)
	early := c.beginEarly(ctx, spool, o)
	size, last, err := spoolPart(ctx, early, r, c.partSize())
	cid, earlyErr := early.end(err == nil && last && size == o.expected)
	switch {
	case err != nil:
		return ContentID{}, 0, err
	case !errors.Is(earlyErr, errBehind):
		return cid, size, earlyErr
	case last:
		cid, err := c.newStore(o).run(ctx, spool, size)
		return cid, size, err
	}
	return c.putSpooledParts(ctx, r, files, o)
}

// putSpooledParts stores the first part of a stream, which has been spooled, and then the rest.
func (c *Client) putSpooledParts(ctx context.Context, rest *bufio.Reader, files *spools, o putOptions) (ContentID, int64, error) {
	size, ended, err := c.holdBack(ctx, rest, files, o)
	if err != nil {
		return ContentID{}, 0, err
	} else if ended {
		cid, err := c.putInParts(ctx, joinedSpools{files.all, c.partSize()}, size, o)
		return cid, size, err
	}
	w := c.newPartWriter(ctx, o, 0)
	add := func(spool *os.File, size int64) error { return w.add(spool, size, func() { files.free <- spool }) }
	for i := 0; err == nil && i < len(files.all); i++ {
		err = add(files.all[i], c.partSize())
	}
	for last := false; err == nil && !last; {
		var spool *os.File
		if spool, err = files.take(); err != nil {
			err = spoolFailure(err)
		} else if size, last, err = spoolPart(w.ctx, spool, rest, c.partSize()); err == nil {
			err = add(spool, size)
		}
	}
	if err != nil {
		return ContentID{}, 0, w.giveUp(err)
	}
	cid, err := w.finish(ctx)
	return cid, w.begun, err
}

// holdBack spools as much of a stream as there are files for, if the swarm may have it in one piece. Such a copy
// is found only by the content ID of the whole. It returns the bytes that are spooled, and whether those are all.
func (c *Client) holdBack(ctx context.Context, rest *bufio.Reader, files *spools, o putOptions) (size int64, ended bool, _ error) {
	network, err := c.newStore(o).network(ctx)
	if size = c.partSize(); err != nil || !mayHaveWholeFiles(network) || o.expected > maxSpools*c.partSize() {
		return size, false, err
	}
	for !ended && files.spare.TryAcquire(1) {
		spool, err := files.create()
		if err != nil {
			return 0, false, spoolFailure(err)
		}
		more, last, err := spoolPart(ctx, spool, rest, c.partSize())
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

func spoolFailure(err error) error { return streamFailure("spool the file (TMPDIR says where)", err) }

// spoolPart copies up to limit bytes to the start of a spool, and reports whether they were the stream's last.
func spoolPart(ctx context.Context, spool io.WriterAt, r *bufio.Reader, limit int64) (size int64, last bool, err error) {
	buffer := borrow(spoolInMemory)
	defer giveBack(buffer)
	size, err = io.CopyBuffer(io.NewOffsetWriter(spool, 0), io.LimitReader(contextReader{ctx, r}, limit), *buffer)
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
	f, err := createSpool()
	if err != nil {
		s.spare.Release(int64(min(len(s.all), 1)))
		return nil, err
	}
	s.all = append(s.all, f)
	return f, nil
}

func (s *spools) close() {
	for _, f := range s.all {
		closeSpool(f)
	}
	s.spare.Release(int64(max(len(s.all)-1, 0)))
}

func createSpool() (*os.File, error) {
	f, err := os.CreateTemp("", "holdfast-spool-")
	if err == nil {
		_ = os.Remove(f.Name()) // A file without a name is gone even after a crash. Windows does not allow one.
	}
	return f, err
}

func closeSpool(f *os.File) {
	f.Close()
	if runtime.GOOS == "windows" {
		os.Remove(f.Name())
	}
}
