package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// A small file costs its hosts far more in calls, signatures and syncs than in bytes.
// So small files that are stored at about the same time are offered as one batch, and
// share a ticket. A batch is tried once. A file that it does not store is then offered by
// itself, so no file ever gets another's error. journal/small-files-share-a-ticket.md
// has the measurements.

// batchBytes is the most that a batch sends to one host.
const batchBytes = 512 << 10

// batcher holds the batches that are still taking files.
type batcher struct {
	mu      sync.Mutex
	forming map[identity.ID]*batch // by the keeper that its files are offered to
	stores  int                    // small ones under way
}

type batch struct {
	keeper identity.ID
	files  []*encodedFile
	room   int64
	closed chan struct{} // once it takes no more files

	offered atomic.Bool   // it is past waiting for the limiter
	done    chan struct{} // once it has been tried
	tried   *store        // which tried it; nil if it had only one file
}

// storeInBatch gets a small file acknowledged, in a batch if it can.
func (s *store) storeInBatch(ctx context.Context) error {
	file := s.files[0]
	keepers := s.client.keepers.Ranked(file.entry.CID[:])
	if file.bodies == nil || s.options.version != nil || len(keepers) == 0 {
		return s.offerUntilStored(ctx)
	}
	b, first := s.client.batcher.join(keepers[0].ID, file)
	defer s.client.batcher.leave()
	defer s.release()
	if first {
		s.sendBatch(ctx, b)
	}
	select {
	case <-b.done:
	case <-ctx.Done():
		file.buffer = nil // The batch may still be sending it, so it must not be reused.
		s.queued = !b.offered.Load()
		return ctx.Err()
	}
	if t := b.tried; t != nil {
		s.heard, s.challengeFailed, s.avoided, s.stalls = t.heard, t.challengeFailed, slices.Clone(t.avoided), t.stalls
		if s.copiesLeft, s.guestFailures = t.copiesLeft, t.guestFailures; s.takeRecoding(t) {
			return errRecode
		}
		if acked, ok := t.confirmed[file.entry]; ok {
			s.confirmed[file.entry] = acked
			if s.lastErr = s.readBack(ctx); s.lastErr == nil {
				return s.options.unchanged()
			}
		}
	}
	return s.offerUntilStored(ctx)
}

// sendBatch makes a batch's one try. The batch takes files while it waits for the limiter.
func (s *store) sendBatch(ctx context.Context, b *batch) {
	defer close(b.done)
	_ = s.acquire(ctx) // If ctx has ended, the offer fails at once.
	files := s.client.batcher.finish(b, s.timing.linger)
	if b.offered.Store(s.admitted); len(files) == 1 {
		return
	}
	b.tried = s.client.newStore(putOptionsOf(nil))
	b.tried.files, b.tried.timing = files, s.timing
	if keeper, reply, err := b.tried.offerToAny(ctx); err == nil {
		_ = b.tried.acknowledge(ctx, keeper, reply) // Each file looks for itself among those confirmed.
	}
}

// join puts a file in the batch that is forming, or else in a new one, which the caller
// must then send. A store that has no others beside it does not wait for any.
func (bs *batcher) join(keeper identity.ID, file *encodedFile) (_ *batch, first bool) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.stores++
	size, b := file.slotSize(), bs.forming[keeper]
	if first = b == nil || size > b.room || file.entry.Code != b.files[0].entry.Code; first {
		b = bs.begin(keeper)
	}
	b.files, b.room = append(b.files, file), b.room-size
	if b.room < size || len(b.files) == api.MaxBatch || bs.stores == 1 {
		bs.close(b)
	}
	return b, first
}

// begin replaces the batch that is forming for a keeper. The caller holds the lock.
func (bs *batcher) begin(keeper identity.ID) *batch {
	if old := bs.forming[keeper]; old != nil {
		bs.close(old)
	} else if bs.forming == nil {
		bs.forming = map[identity.ID]*batch{}
	}
	bs.forming[keeper] = &batch{keeper: keeper, room: batchBytes, closed: make(chan struct{}), done: make(chan struct{})}
	return bs.forming[keeper]
}

func (bs *batcher) leave() {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.stores--
}

// close has a batch take no more files. The caller holds the lock.
func (bs *batcher) close(b *batch) {
	if bs.forming[b.keeper] == b {
		delete(bs.forming, b.keeper)
		close(b.closed)
	}
}

// finish waits until a batch is full or has lingered, and returns its files.
func (bs *batcher) finish(b *batch, linger time.Duration) []*encodedFile {
	select {
	case <-b.closed:
	case <-time.After(linger):
	}
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.close(b)
	return b.files
}
