package names

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A Write is one caller's changes, which all go into one version or none.
type Write struct {
	Creates bool     // it is refused unless it makes the first version
	Changes []string // keys
	Reads   []string // other keys, that it copies from
	Bytes   int      // of its rows and its small files
	// OnlyRemoves lets it be made beyond the quota.
	OnlyRemoves bool
	// Staged, unless it is nil, has its earlier changes. It then gets a version of its own.
	Staged *Staged

	// Decide returns the edit to each key if base were the version before, or why there is to be none. It may be called several times.
	Decide func(ctx context.Context, base *Version, nodes listing.Source) (map[string]Edit, error)
}

// An Edit gives a key a row.
type Edit struct {
	Row     listing.Row // whose extents are to be taken from the pieces
	Pieces  []Piece     // are changed in place as they are packed, so that they are packed only once
	LatestS int64       // the latest date that the key has had
}

// row returns the edit's row as it now stands. Bytes that are not stored yet have extents that name no file, at offset zero.
func (e Edit) row() listing.Row {
	row := e.Row
	row.Extents = slices.Clone(row.Extents)
	for i := range row.Extents {
		row.Extents[i] = e.Pieces[i].Extent
	}
	return row
}

// ErrNameExists is the refusal of a write that Creates.
var ErrNameExists = errors.New("the name has a version already")

// write is one call of [Name.Submit].
type write struct {
	Write
	ctx context.Context

	mayLandIn atomic.Uint64 // the last version that it was decided for
	alone     bool          // it shares its version with no other; see [writeQueue.repeatAlone]

	done    chan struct{} // closed once these are set:
	version uint64        // with an error, that in which it may yet land
	err     error
}

// maxBatchBytes of rows and small files end a batch of writes, so that those at its start are not kept waiting long.
const maxBatchBytes = 8 << 20

// writeQueue holds the writes that wait for a version. It is as long as the callers are many.
type writeQueue struct {
	writer  uint64 // see [api.Advance]
	removes bool   // likewise

	mu      sync.Mutex
	waiting []*write
	serving bool
}

// Submit returns the number of the version that has a write, once that is acknowledged. With an error, a number other than
// zero is that of the one version in which the write may yet take effect.
func (n *Name) Submit(ctx context.Context, changes Write) (uint64, error) {
	queue := &n.impatient
	if _, ok := ctx.Deadline(); ok {
		queue = &n.patient
	}
	version, err := n.submitTo(ctx, queue, changes)
	if changes.OnlyRemoves && version == 0 && errs.CodeOf(err) == rpc.Denied {
		return n.submitTo(ctx, &n.removals, changes)
	}
	return version, err
}

func (n *Name) submitTo(ctx context.Context, queue *writeQueue, changes Write) (uint64, error) {
	w := &write{Write: changes, ctx: ctx, done: make(chan struct{})}
	if r := rehearsalOf(ctx); r != nil {
		return 0, r.write(n, w, queue.removes)
	} else if w.Staged != nil {
		queue = &writeQueue{writer: rand.Uint64() | 1, removes: queue.removes}
	}
	if queue.add(w) {
		go n.serveWrites(queue)
	}
	select {
	case <-w.done:
	case <-w.ctx.Done():
		select { // A batch ends with its last caller, and knows better why it got no further.
		case <-w.done:
		case <-time.After(n.names.core.Timing().Pause):
			return w.abandon()
		}
	}
	if w.ctx.Err() == context.DeadlineExceeded && errors.Is(w.err, context.Canceled) {
		return w.abandon()
	}
	return w.version, w.err
}

// abandon returns the outcome of a write that its batch may go on with.
func (w *write) abandon() (uint64, error) {
	return w.mayLandIn.Load(), errs.Interrupted(w.ctx, errVersionPending)
}

var errVersionPending = rpc.Errorf(rpc.Busy, "the version was still on its way")

// add queues w, and reports whether the caller must start a server.
func (q *writeQueue) add(w *write) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	idle := !q.serving
	q.waiting, q.serving = append(q.waiting, w), true
	return idle
}

// next takes a batch. If there is none, the server must end. A version has one row for a key,
// so a write that uses a key which the batch changes already keeps its place for the next.
func (q *writeQueue) next() (batch []*write) {
	q.mu.Lock()
	defer q.mu.Unlock()
	changed, bytes := map[string]bool{}, 0
	clashes := func(key string) bool { return changed[key] }
	var later []*write
	for _, w := range q.waiting {
		switch {
		case w.ctx.Err() != nil:
		case len(batch) > 0 && (w.alone || batch[0].alone):
			later = append(later, w)
		case bytes >= maxBatchBytes || slices.ContainsFunc(w.Changes, clashes) || slices.ContainsFunc(w.Reads, clashes):
			later = append(later, w)
		default:
			batch, bytes = append(batch, w), bytes+w.Bytes
			for _, key := range w.Changes {
				changed[key] = true
			}
		}
	}
	q.waiting, q.serving = later, len(batch) > 0
	return batch
}

// isRefusal reports whether a batch failed for the quota or a full gap, which may be the doing of only some of its writes.
func isRefusal(err error) bool {
	_, inGap := errors.AsType[*GapError](err)
	return inGap || errs.CodeOf(err) == rpc.Denied
}

// repeatAlone puts the writes of a batch that was refused back at the head of the queue. It returns the rest:
// those that are no longer wanted, and removals over the quota, which need none and go on together in [Name.Submit].
func (q *writeQueue) repeatAlone(batch []*write, overQuota bool) (rest []*write) {
	var again []*write
	for _, w := range batch {
		if overQuota && w.OnlyRemoves || w.ctx.Err() != nil {
			rest = append(rest, w)
		} else {
			w.alone, w.err, again = true, nil, append(again, w)
		}
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(again, q.waiting...)
	return rest
}

// serveWrites makes one version after another. Those who come during one version share the next.
func (n *Name) serveWrites(q *writeQueue) {
	unopposed := false
	for batch := q.next(); len(batch) > 0; batch = q.next() {
		ctx, cancel := contextOfAll(n.names.core.Life, batch)
		b := &versionBatch{name: n, writer: q.writer, removes: q.removes, writes: batch, unopposed: unopposed}
		began := time.Now()
		err := guard.Do(func() error { return b.commit(ctx) })
		cancel()
		unopposed = err == nil && !b.opposed
		writers := q.length() + len(batch)
		if len(batch) > 1 && b.version == 0 && isRefusal(err) {
			batch = q.repeatAlone(batch, errs.CodeOf(err) == rpc.Denied)
		}
		for _, w := range batch {
			if err != nil && w.err == nil && b.version > 0 {
				w.version, w.err = b.version, err
			} else if err != nil {
				w.err = err
			} else if w.err == nil {
				w.version = b.version
			}
			close(w.done)
		}
		if pause.For(n.names.core.Life, b.giveWay); err == nil && writers > 1 {
			q.linger(n.names.core.Life, writers, min(time.Since(began)/16, maxLinger))
		}
	}
}

// maxLinger bounds the wait for more writes after a slow version.
const maxLinger = 50 * time.Millisecond

// linger waits a little for some writes. Callers who have just been answered are likely to write again
// at once. They would miss the next version by a moment, and so each write would wait for two.
func (q *writeQueue) linger(ctx context.Context, writers int, most time.Duration) {
	const looks = 8
	for range looks {
		if q.length() >= writers || !pause.For(ctx, most/looks) {
			return
		}
	}
}

func (q *writeQueue) length() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting)
}

// contextOfAll returns a context that lasts for as long as that of any write does.
func contextOfAll(parent context.Context, batch []*write) (context.Context, context.CancelFunc) {
	var latest time.Time
	bounded := true
	for _, w := range batch {
		deadline, ok := w.ctx.Deadline()
		if bounded = bounded && ok; deadline.After(latest) {
			latest = deadline
		}
	}
	stopTimer := func() {}
	if bounded {
		parent, stopTimer = context.WithDeadline(parent, latest)
	}
	ctx, cancel := context.WithCancel(parent)
	var ended atomic.Int64
	for _, w := range batch {
		stop := context.AfterFunc(w.ctx, func() {
			if ended.Add(1) == int64(len(batch)) && (!bounded || time.Now().Before(latest)) {
				cancel()
			}
		})
		context.AfterFunc(ctx, func() { stop() })
	}
	return ctx, func() { cancel(); stopTimer() }
}
