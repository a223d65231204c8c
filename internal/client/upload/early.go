package upload

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/format/slot"
)

// A stream of known size can be hashed and encoded while it is still being spooled. But a store holds a share of the
// client's memory from its first pass on, so a sender must not be able to keep it waiting. An early store is
// therefore dropped as soon as its stream falls behind, and the file is stored once all of it has come.

const (
	// minEarly is the least size, in bytes, at which the time saved is worth a try.
	minEarly = 16 << 20
	// A stream falls behind unless it has had earlyPace bytes for each second after earlySlack.
	earlyPace, earlySlack = 128 << 20, 50 * time.Millisecond
)

var errBehind = errors.New("the stream is slow, or not as long as expected")

// earlyStore stores a spool that is being written through it, from its start.
type earlyStore struct {
	spool   *os.File
	size    int64
	began   time.Time
	written atomic.Int64 // and one more once the stream has ended at the right size
	wrote   chan struct{}

	stop func()
	done chan struct{}
	cid  slot.ContentID
	err  error
}

// beginEarly begins a store, unless the expected size rules that out. The caller must call [earlyStore.end].
func (u *Uploader) beginEarly(ctx context.Context, spool *os.File, o Options) *earlyStore {
	e := &earlyStore{spool: spool, size: o.Expected, began: time.Now(), wrote: make(chan struct{}, 1), done: make(chan struct{})}
	ctx, e.stop = context.WithCancel(ctx)
	if e.size < minEarly || e.size > u.core.PartSize() {
		e.err = errBehind
		close(e.done)
		return e
	}
	o.Unchanged = func() error { return e.await(e.size + 1) } // Nothing is offered before that.
	go func() {
		defer close(e.done)
		e.cid, e.err = u.newStore(o).run(ctx, e, e.size)
	}()
	return e
}

// end is told whether the stream has ended well, and at the expected size. It returns
// [errBehind] if the file has yet to be stored.
func (e *earlyStore) end(asExpected bool) (slot.ContentID, error) {
	defer e.stop()
	if !asExpected {
		e.stop()
		<-e.done
		return slot.ContentID{}, errBehind
	}
	e.advance(e.size + 1)
	<-e.done
	return e.cid, e.err
}

func (e *earlyStore) WriteAt(p []byte, at int64) (int, error) {
	n, err := e.spool.WriteAt(p, at)
	e.advance(min(at+int64(n), e.size))
	return n, err
}

func (e *earlyStore) ReadAt(p []byte, at int64) (int, error) {
	if err := e.await(at + int64(len(p))); err != nil {
		return 0, err
	}
	return e.spool.ReadAt(p, at)
}

func (e *earlyStore) advance(to int64) {
	e.written.Store(to)
	select {
	case e.wrote <- struct{}{}:
	default:
	}
}

// await waits until so many bytes have been written, or are overdue. A pass has one reader, so one waits at a time.
func (e *earlyStore) await(bytes int64) error {
	for due := e.began.Add(earlySlack + time.Duration(bytes)*time.Second/earlyPace); e.written.Load() < bytes; {
		select {
		case <-e.wrote:
		case <-time.After(time.Until(due)):
			return errBehind
		}
	}
	return nil
}
