package client

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// putSpooled stores a stream through temporary files, each of which holds one part at a time.
func (c *Client) putSpooled(ctx context.Context, stream io.Reader, o putOptions) (ContentID, int64, error) {
	files := &spools{spare: c.spareSpools, free: make(chan *os.File, 1+partsAtOnce)}
	defer files.close()
	w := c.newPartWriter(ctx, o, 0)
	r := bufio.NewReaderSize(contextReader{w.ctx, stream}, 16)
	for total, last := int64(0), false; ; {
		var size int64
		spool, err := files.take()
		if err == nil {
			size, last, err = spoolPart(spool, r, c.partSize())
		}
		switch {
		case err != nil:
			return ContentID{}, 0, w.giveUp(fmt.Errorf("spool the file (TMPDIR says where): %w", err))
		case last && total == 0:
			defer w.stores.Wait() // It has no parts, and this frees its context.
			cid, err := c.newStore(o).run(ctx, spool, size)
			return cid, size, err
		}
		if err := w.add(spool, size, func() { files.free <- spool }); err != nil {
			return ContentID{}, 0, w.giveUp(err)
		}
		if total += size; last {
			cid, err := w.finish(ctx)
			return cid, total, err
		}
	}
}

// spoolPart copies up to limit bytes to the start of a spool, and reports whether they were the stream's last.
func spoolPart(spool io.WriterAt, r *bufio.Reader, limit int64) (size int64, last bool, err error) {
	buffer := borrow(spoolInMemory)
	defer giveBack(buffer)
	if size, err = io.CopyBuffer(io.NewOffsetWriter(spool, 0), io.LimitReader(r, limit), *buffer); err != nil || size < limit {
		return size, true, err
	} else if _, err = r.Peek(1); err == io.EOF {
		return size, true, nil
	}
	return size, false, err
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
	f, err := os.CreateTemp("", "holdfast-spool-")
	if err != nil {
		s.spare.Release(int64(min(len(s.all), 1)))
		return nil, err
	}
	_ = os.Remove(f.Name()) // A file without a name is gone even after a crash. Windows does not allow one.
	s.all = append(s.all, f)
	return f, nil
}

func (s *spools) close() {
	for _, f := range s.all {
		f.Close()
		if runtime.GOOS == "windows" {
			os.Remove(f.Name())
		}
	}
	s.spare.Release(int64(max(len(s.all)-1, 0)))
}
