package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// partWriter stores one file's parts in order, and then their list. It saves nothing: a store that
// is run again offers every part, and sends those that the swarm lacks.
type partWriter struct {
	client  *Client
	options putOptions
	size    int64 // of the file; zero for a stream

	stored int64 // bytes
	ids    []byte
	roots  []Root
}

// add stores the next part, which is the first size bytes of r.
func (w *partWriter) add(ctx context.Context, r io.ReaderAt, size int64) error {
	if len(w.roots) == slot.MaxParts {
		return w.unfinished(ErrTooLarge)
	}
	o, start := w.options, w.stored
	o.as, o.root, o.acked = slot.PartAt(start), new(Root), new(Copy)
	o.following = max(w.size-start-size, 0)
	o.progress = func(done, _ int64) { w.options.progress(start+done, max(w.size, start+size)) }
	id, err := w.client.newStore(o).run(ctx, r, size)
	if err != nil {
		return w.unfinished(err)
	}
	o.partAcked(start, *o.acked)
	w.stored, w.ids, w.roots = start+size, append(w.ids, id[:]...), append(w.roots, *o.root)
	return nil
}

// finish stores the list. Only then is the file acknowledged.
func (w *partWriter) finish(ctx context.Context) (ContentID, error) {
	o := w.options
	o.as, o.root = slot.ListOfParts(w.client.partSize()), new(Root)
	o.progress = func(_, _ int64) {}
	cid, err := w.client.newStore(o).run(ctx, bytes.NewReader(w.ids), int64(len(w.ids)))
	if err != nil {
		return ContentID{}, w.unfinished(err)
	}
	*w.options.root = rootOfParts(w.roots)
	return cid, nil
}

// unfinished adds to a store's error what it has left behind.
func (w *partWriter) unfinished(err error) error {
	if len(w.roots) == 0 {
		return err
	}
	return fmt.Errorf("%w (parts stored so far: %d. They stay, count against the quota, and are not sent again if the store is repeated)", err, len(w.roots))
}

// putInParts is [Client.Put] for a file that is larger than a part.
func (c *Client) putInParts(ctx context.Context, r io.ReaderAt, size int64, o putOptions) (ContentID, error) {
	if size > slot.MaxFileSize {
		return c.putEachPart(ctx, r, size, o)
	}
	hashed, err := hashFile(ctx, r, size)
	if err != nil {
		return ContentID{}, err
	}
	cid, err := c.putIfStoredWhole(ctx, hashed, r, size, o)
	if err == errNotStoredWhole {
		cid, err = c.putEachPart(ctx, r, size, o)
	}
	if err == nil && cid != hashed { // Each part was at rest while it was stored, but together they may be no state of the file.
		return ContentID{}, ErrChanged
	}
	return cid, err
}

func hashFile(ctx context.Context, r io.ReaderAt, size int64) (ContentID, error) {
	hasher := merkle.NewHasher(size, nil)
	if _, err := io.CopyN(hasher, contextReader{ctx, io.NewSectionReader(r, 0, size)}, size); err != nil {
		return ContentID{}, interrupted(ctx, readFailure(err))
	}
	return hasher.Sum()
}

func (c *Client) putEachPart(ctx context.Context, r io.ReaderAt, size int64, o putOptions) (ContentID, error) {
	w := &partWriter{client: c, options: o, size: size}
	for w.stored < size {
		part := io.NewSectionReader(r, w.stored, min(c.partSize(), size-w.stored))
		if err := w.add(ctx, part, part.Size()); err != nil {
			return ContentID{}, err
		}
	}
	return w.finish(ctx)
}

var errNotStoredWhole = errors.New("the swarm has no copy of the file in one piece")

// putIfStoredWhole stores a file in one piece if the swarm has it so already, as release 0f04413 stored
// those of up to 4 GiB. That costs every file of such a size one more pass, to find its content ID.
func (c *Client) putIfStoredWhole(ctx context.Context, cid ContentID, r io.ReaderAt, size int64, o putOptions) (ContentID, error) {
	s := c.newStore(o)
	network, err := s.network(ctx)
	if err != nil {
		return ContentID{}, err
	}
	var claimed []slot.Entry
	for loc := range c.locationsOf(ctx, cid) {
		if e := loc.Place.Entry; e.Kind == slot.File && e.Size == size && network.HasHadCode(e.Code) {
			claimed = append(claimed, e)
		}
	}
	if len(claimed) == 0 {
		return ContentID{}, errNotStoredWhole
	}
	s.options.onlyAs = claimed
	return s.run(ctx, r, size)
}

// putSpooled stores a stream through a temporary file, which holds one part at a time.
func (c *Client) putSpooled(ctx context.Context, stream io.Reader, spool *os.File, o putOptions) (ContentID, int64, error) {
	w, r := &partWriter{client: c, options: o}, bufio.NewReaderSize(stream, 16)
	buffer := borrow(spoolInMemory)
	defer giveBack(buffer)
	for last := false; !last; {
		size, err := io.CopyBuffer(io.NewOffsetWriter(spool, 0), io.LimitReader(r, c.partSize()), *buffer)
		if last = err == nil && size < c.partSize(); err == nil && !last {
			_, err = r.Peek(1)
			last = err == io.EOF
		}
		switch {
		case err != nil && !last:
			return ContentID{}, 0, w.unfinished(fmt.Errorf("spool the file (TMPDIR says where): %w", err))
		case last && w.stored == 0:
			cid, err := c.newStore(o).run(ctx, spool, size)
			return cid, size, err
		}
		if err := w.add(ctx, spool, size); err != nil {
			return ContentID{}, 0, err
		}
	}
	cid, err := w.finish(ctx)
	return cid, w.stored, err
}
