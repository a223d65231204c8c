package slot

import (
	"fmt"
	"io"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Writer lays a slot out on a shelf as its blocks arrive. Until Close succeeds
// there is no new header, so [Open] does not find a slot there. Syncing is up to
// the caller; as a disk may reorder writes, only [Stored.Verify] can vouch for a
// slot that was not synced before a crash.
type Writer struct {
	shelf  io.WriterAt
	at     int64
	head   Head
	header header
	body   BodyHasher
	err    error // the first; a writer that has failed never writes a header

	taken   int64 // bytes of the blocks
	started int64 // bytes of the body that are on their way to the disk
}

// SyncStarter is a shelf that can begin to write a finished range to its disk. A [Writer] has it do that as
// the body arrives, or the disk would be idle until the sync, and the network idle during it.
type SyncStarter interface{ StartSync(off, n int64) }

// startSyncEvery is in bytes.
const startSyncEvery = 1 << 20

// NewWriter starts slot number index of the file that h describes, in the
// [Layout.Span] bytes of w from at on. It writes nothing yet.
func (k Key) NewWriter(w io.WriterAt, at int64, h Head, index int) (*Writer, error) {
	if err := h.checkSlot(index); err != nil {
		return nil, err
	}
	tree := merkle.Sum(h.Tree)
	if h.rootOver(h.appendRoots(nil), tree) != h.Root {
		return nil, fmt.Errorf("head: %w", ErrDamaged)
	}
	l, header := h.Layout(), header{index: index, tree: tree}
	header.tag = k.tag(header, at, h.Entry)
	return &Writer{
		shelf:  w,
		at:     at,
		head:   h,
		header: header,
		body:   l.newBodyWriter(w, at),
	}, nil
}

// Write takes the next bytes of the slot's blocks. They are checked only by Close.
func (w *Writer) Write(p []byte) (n int, err error) {
	if w.err == nil {
		n, w.err = w.body.Write(p)
		w.taken += int64(n)
		w.startSync()
	}
	return n, w.err
}

func (w *Writer) startSync() {
	l := w.head.Layout()
	if shelf, ok := w.shelf.(SyncStarter); ok && l.finished(w.taken) >= w.started+startSyncEvery {
		shelf.StartSync(w.at+l.bodyAt()+w.started, l.finished(w.taken)-w.started)
		w.started = l.finished(w.taken)
	}
}

// Close completes the slot, or returns [ErrDamaged] if the body does not match
// its root. A writer that is given up need not be closed.
func (w *Writer) Close() error {
	if w.err == nil {
		w.err = w.complete()
	}
	return w.err
}

var zeros [Align]byte

func (w *Writer) complete() error {
	root, err := w.body.Sum()
	if err != nil {
		return fmt.Errorf("body: %w", err)
	}
	if root != w.head.Roots[w.header.index] {
		return fmt.Errorf("body: %w", ErrDamaged)
	}
	l := w.head.Layout()
	if _, err := w.shelf.WriteAt(zeros[:l.Span()-l.bodyAt()-l.Body()], w.at+l.bodyAt()+l.Body()); err != nil {
		return err
	}
	treeOutboard := io.NewOffsetWriter(w.shelf, w.at+l.treeOutboardAt())
	if _, err := merkle.NewHasher(l.tree(), treeOutboard).Write(w.head.Tree); err != nil {
		return err
	}
	if _, err := w.shelf.WriteAt(w.head.Encode(), w.at+headAt); err != nil {
		return err
	}
	_, err = w.shelf.WriteAt(w.header.encode(w.at, w.head.Entry), w.at)
	return err
}

// copySize is how much of a body is moved at a time.
const copySize = 128 << 10

var copyBuffers sync.Pool

// Write is [Key.Write] with a key that is no secret, so no host takes the slot for its own.
func Write(w io.WriterAt, at int64, h Head, index int, body io.Reader) error {
	return Key{}.Write(w, at, h, index, body)
}

// Write is a [Writer] fed with the next [Layout.Body] bytes of body. A small slot
// is laid out in memory, which turns five writes into two.
func (k Key) Write(w io.WriterAt, at int64, h Head, index int, body io.Reader) error {
	if h.Validate() != nil || h.Layout().Span() > copySize {
		return k.write(w, at, h, index, body)
	}
	buf := borrow(&copyBuffers, copySize)
	defer copyBuffers.Put(buf)
	span := memoryShelf{at, (*buf)[:h.Layout().Span()]}
	if err := span.fill(k, h, index, body); err != nil {
		return err
	}
	if _, err := w.WriteAt(span.bytes[headerSize:], at+headerSize); err != nil {
		return err
	}
	_, err := w.WriteAt(span.bytes[:headerSize], at)
	return err
}

// memoryShelf stands in for one span of a shelf. A [Writer] writes every byte of it.
type memoryShelf struct {
	at    int64
	bytes []byte
}

func (d memoryShelf) WriteAt(p []byte, at int64) (int, error) { return copy(d.bytes[at-d.at:], p), nil }

// fill reads the body straight to where it belongs, unless it comes in another order.
func (d memoryShelf) fill(k Key, h Head, index int, r io.Reader) error {
	if h.Layout().tiled() {
		return k.write(d, d.at, h, index, r)
	}
	w, err := k.NewWriter(d, d.at, h, index)
	if err != nil {
		return err
	}
	body := d.bytes[h.Layout().bodyAt():][:h.Layout().Body()]
	if _, err := io.ReadFull(r, body); err != nil {
		return fmt.Errorf("read body: %w", unexpected(err))
	}
	if _, err := w.Write(body); err != nil {
		return err
	}
	return w.Close()
}

func (k Key) write(w io.WriterAt, at int64, h Head, index int, body io.Reader) error {
	sw, err := k.NewWriter(w, at, h, index)
	if err != nil {
		return err
	}
	// After a short first write the others are aligned, and the system can cache
	// each as one large page.
	l := h.Layout()
	first := min(l.Body(), copySize-(at+l.bodyAt())%copySize)
	for _, size := range []int64{first, l.Body() - first} {
		if err := copyBody(sw, body, size); err != nil {
			return err
		}
	}
	return sw.Close()
}

// copyBody fills its buffer before each write, however the bytes trickle in, so
// that writes are few and the hasher sees whole leaves.
func copyBody(w io.Writer, r io.Reader, size int64) error {
	buf := borrow(&copyBuffers, copySize)
	defer copyBuffers.Put(buf)
	for ; size > 0; size -= copySize {
		p := (*buf)[:min(size, copySize)]
		if _, err := io.ReadFull(r, p); err != nil {
			return fmt.Errorf("read body: %w", unexpected(err))
		}
		if _, err := w.Write(p); err != nil {
			return err
		}
	}
	return nil
}
