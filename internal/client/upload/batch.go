package upload

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A small file costs its hosts far more in calls, signatures and syncs than in bytes.
// So small files that are stored at about the same time are offered as one batch, and
// share a ticket. A batch is tried once. A file that it does not store is then offered by
// itself, so no file ever gets another's error. journal/small-files-share-a-ticket.md
// has the measurements.

// batchBytes is the most that a batch sends to one host.
const batchBytes = 512 << 10

// maxLingers is how often a batch waits for more files, if each wait has brought some.
const maxLingers = 3

// batcher holds the batch that is still taking files.
type batcher struct {
	mu      sync.Mutex
	forming *batch
	stores  atomic.Int64 // small ones under way
}

type batch struct {
	files  []*encodedFile
	room   int64
	spare  int64         // the most quota that any of its files must leave free
	closed chan struct{} // once it takes no more files

	offered atomic.Bool   // it is past waiting for the limiter
	done    chan struct{} // once it has been tried
	tried   *store        // which tried it; nil if its one file is to be offered by itself
}

// storeInBatch gets a small file acknowledged, in a batch if it can.
func (s *store) storeInBatch(ctx context.Context) error {
	file := s.files[0]
	if file.bodies == nil || s.options.version != nil || s.options.Following() > 0 {
		return s.offerUntilStored(ctx)
	}
	defer s.uploader.batcher.enter()()
	defer s.release()
	t, err := s.tryInBatches(ctx)
	if err != nil {
		return err
	} else if t != nil {
		s.history = t.history
		if s.bad.set(hostFailed, t.bad.list(hostFailed)); s.takeRecoding(t) {
			return errRecode
		}
		if acked, ok := t.confirmed[file.entry]; ok {
			s.confirmed[file.entry] = acked
			if s.lastErr = s.readBack(ctx); s.lastErr == nil {
				return s.options.Unchanged()
			}
		}
	}
	return s.offerUntilStored(ctx)
}

// tryInBatches returns the store that has tried the file's batch, or nil if the file was alone. When the swarm
// is overloaded, the file joins another batch: a ticket for each file would add to the load.
func (s *store) tryInBatches(ctx context.Context) (*store, error) {
	_, bounded := ctx.Deadline()
	for policy := newRetryPolicy(s.timing, s.files[0].entry.Code, bounded); ; {
		began := time.Now()
		b, first := s.uploader.batcher.join(s.files[0], s.options.Spare)
		if first {
			s.sendBatch(ctx, b)
		}
		select {
		case <-b.done:
		case <-ctx.Done():
			s.files[0].buffer = nil // The batch may still be sending it, so it must not be reused.
			s.queued = !b.offered.Load()
			return nil, ctx.Err()
		}
		if b.tried == nil || !errors.Is(b.tried.lastErr, api.ErrOverloaded) {
			return b.tried, nil
		}
		s.release()
		s.lastErr = b.tried.lastErr
		var next step
		if policy, next = policy.after(tryResult{ended: offerRefused, took: time.Since(began)}, s.lastErr); !pause.For(ctx, next.pause) {
			return nil, ctx.Err()
		} else if next.giveUp {
			return nil, s.lastErr
		}
	}
}

// sendBatch makes a batch's one try. The batch takes files while it waits for the limiter.
func (s *store) sendBatch(ctx context.Context, b *batch) {
	defer close(b.done)
	_ = s.acquire(ctx) // If ctx has ended, the offer fails at once.
	files := s.uploader.batcher.finish(b, s.timing.Linger)
	// While the swarm queues offers, a lone file too goes as a batch, so that a refusal brings it back to later files.
	if b.offered.Store(s.admitted); len(files) == 1 && !s.uploader.limiter.swarmQueues() {
		return
	}
	b.tried = s.uploader.newStore(NewOptions())
	b.tried.files, b.tried.timing, b.tried.options.Spare = files, s.timing, b.spare
	keeper, reply, err := b.tried.offerToAny(ctx)
	if err == nil {
		err = b.tried.acknowledge(ctx, keeper, reply) // Each file looks for itself among those confirmed.
	}
	b.tried.batchFailed, b.tried.lastErr = b.tried.batchFailed || err != nil, err
}

// join puts a file in the batch that is forming, or else in a new one, which the caller
// must then send. A store that has no others beside it does not wait for any.
func (bs *batcher) join(file *encodedFile, spare int64) (_ *batch, first bool) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	size, b := file.slotSize(), bs.forming
	if first = b == nil || size > b.room || file.entry.Code != b.files[0].entry.Code || file.entry.Term != b.files[0].entry.Term; first {
		b = bs.begin()
	}
	b.files, b.room, b.spare = append(b.files, file), b.room-size, max(b.spare, spare)
	if b.room < size || len(b.files) == api.MaxBatch || bs.stores.Load() == 1 {
		bs.close(b)
	}
	return b, first
}

// begin replaces the batch that is forming. The caller holds the lock.
func (bs *batcher) begin() *batch {
	if bs.forming != nil {
		bs.close(bs.forming)
	}
	bs.forming = &batch{room: batchBytes, closed: make(chan struct{}), done: make(chan struct{})}
	return bs.forming
}

// enter counts a store as under way, until leave is called.
func (bs *batcher) enter() (leave func()) {
	bs.stores.Add(1)
	return func() { bs.stores.Add(-1) }
}

// close has a batch take no more files. The caller holds the lock.
func (bs *batcher) close(b *batch) {
	if bs.forming == b {
		bs.forming = nil
		close(b.closed)
	}
}

// finish waits until a batch is full or has lingered, and returns its files.
func (bs *batcher) finish(b *batch, linger time.Duration) []*encodedFile {
	for lingers, had := 1, 1; ; lingers++ {
		select {
		case <-b.closed:
		case <-time.After(linger):
		}
		bs.mu.Lock()
		files := b.files
		if len(files) == had || lingers == maxLingers {
			bs.close(b)
		}
		closed := bs.forming != b
		bs.mu.Unlock()
		if had = len(files); closed {
			return files
		}
	}
}
