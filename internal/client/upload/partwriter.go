package upload

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

const (
	// partsAtOnce keep the processor, the link and the hosts' disks busy together.
	partsAtOnce = 4
	// A part's pace is judged once it has sent one in paceShare of its bytes.
	paceShare = 8
	// A part that is sent within fastPart, at about 130 Mbit/s, may be held back by its own hosts, so all later ones begin as soon as
	// they can. A slower link is full with one, and more would only be more to lose in a kill. But if that takes under slowPart, the
	// next begins beside its last share, or the link would be idle for the three seconds of a commit, a first pass and an offer.
	fastPart, slowPart = 16 * time.Second, 50 * time.Second
)

// partWriter stores one file's parts, and then their list. It saves nothing: a store that
// is run again offers every part, and sends those that the swarm lacks.
type partWriter struct {
	uploader *Uploader
	options  Options
	size     int64           // of the file; zero for a stream
	free     map[int64]int64 // the sizes of the parts that the swarm is known to have, by their offsets
	ahead    filesAhead      // see [partsQueue]
	unstored *atomic.Int64   // is lowered by each part that is stored

	ctx     context.Context // ends when a part has failed
	stores  *errgroup.Group
	mayNext <-chan struct{} // closed once the latest part lets the next begin
	fast    atomic.Bool     // some part has been sent within [fastPart]

	mu     sync.Mutex
	begun  int64 // bytes
	sent   int64
	stored int // parts
	ids    []byte
	roots  []slot.Hash
}

func (u *Uploader) newPartWriter(ctx context.Context, o Options, size int64) *partWriter {
	first := make(chan struct{})
	close(first)
	w := &partWriter{uploader: u, options: o, size: size, unstored: new(atomic.Int64), mayNext: first}
	w.stores, w.ctx = errgroup.WithContext(ctx)
	w.stores.SetLimit(partsAtOnce)
	return w
}

// add begins to store the next part, which is the first size bytes of r, as soon as its turn has come.
// It calls done once r is no longer read. After an error the caller must call [partWriter.giveUp].
func (w *partWriter) add(r io.ReaderAt, size int64, done func()) error {
	<-w.mayNext
	err := w.ctx.Err()
	if len(w.roots) == slot.MaxParts {
		err = ErrTooLarge
	}
	if err != nil {
		done()
		return errs.Interrupted(w.ctx, err)
	}
	w.mu.Lock()
	number, start := len(w.roots), w.begun
	w.begun, w.ids, w.roots = start+size, append(w.ids, make([]byte, len(slot.ContentID{}))...), append(w.roots, slot.Hash{})
	w.mu.Unlock()

	mayNext := make(chan struct{})
	letNext := sync.OnceFunc(func() { close(mayNext) })
	w.mayNext = mayNext
	context.AfterFunc(w.ctx, letNext)
	w.stores.Go(func() error {
		defer done()
		return w.store(number, start, r, size, letNext)
	})
	return nil
}

func (w *partWriter) store(number int, start int64, r io.ReaderAt, size int64, letNext func()) error {
	if w.fast.Load() {
		letNext()
	}
	o, sent, pace := w.options, int64(0), partPace{size: size}
	o.as, o.Root, o.Acked, o.Ends, o.Following = slot.PartAt(start), new(slot.Hash), new(Copy), new(time.Time), w.following
	o.Progress = func(done, _ int64) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if takes := pace.note(done); takes < fastPart {
			w.fast.Store(true)
			letNext()
		} else if takes < slowPart && size-done <= size/paceShare {
			letNext()
		}
		w.sent, sent = w.sent+done-sent, done
		w.options.Progress(w.sent, max(w.size, w.begun))
	}
	id, err := w.uploader.newStore(o).run(w.ctx, r, size)
	if err != nil {
		return err
	}
	defer letNext()
	o.PartAcked(start, *o.Acked)
	w.mu.Lock()
	defer w.mu.Unlock()
	copy(w.ids[number*len(id):], id[:])
	w.roots[number] = *o.Root
	w.stored++
	w.unstored.Add(-size)
	return nil
}

// partPace times the sending of one part.
type partPace struct {
	size  int64
	began time.Time // when it first reported
}

// note takes a report of progress, and returns how long the whole part would take at that pace. That is forever
// until it can tell, and for a duplicate, whose one report says nothing of the link.
func (p *partPace) note(done int64) time.Duration {
	if p.began.IsZero() {
		p.began = time.Now()
	} else if done >= max(p.size/paceShare, 1) {
		return time.Duration(float64(time.Since(p.began)) * float64(p.size) / float64(done))
	}
	return math.MaxInt64
}

// following leaves out the parts that have begun, as a keeper may have charged for those already, and those that are free.
func (w *partWriter) following() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	rest := w.size - w.begun
	for start, size := range w.free {
		if start >= w.begun {
			rest -= size
		}
	}
	return max(rest, 0) + w.ahead.unstored()
}

// finish waits for the parts, and stores the list. Only then is the file acknowledged.
func (w *partWriter) finish(ctx context.Context) (slot.ContentID, error) {
	if err := w.stores.Wait(); err != nil {
		return slot.ContentID{}, w.giveUp(err)
	}
	o := w.options
	o.as, o.Root = slot.ListOfParts(w.uploader.core.PartSize()), new(slot.Hash)
	o.Progress = func(_, _ int64) {}
	cid, err := w.uploader.newStore(o).run(ctx, bytes.NewReader(w.ids), int64(len(w.ids)))
	if err != nil {
		return slot.ContentID{}, w.giveUp(err)
	}
	*w.options.Root = slot.RootOfParts(w.roots)
	return cid, nil
}

// giveUp lets the parts that are under way end. It returns the first failure among them, or else
// cause, and adds what the store has left behind.
func (w *partWriter) giveUp(cause error) error {
	err := cmp.Or(w.stores.Wait(), cause)
	if w.stored == 0 || w.options.Term.IsTemporary() {
		return err
	}
	return fmt.Errorf("%w (parts stored so far: %d. They stay, count against the quota, and are not sent again if the store is repeated)", err, w.stored)
}
