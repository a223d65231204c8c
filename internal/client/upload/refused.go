package upload

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// refusedQueue has the stores of large files that wait for a swarm which is short of processor, oldest first. Only the first offers,
// so a client's later files cannot take its turns until its half minute is over. The memory budget admits six such stores to a swarm that takes few,
// and a keeper counts each as at work for four seconds at most, so all have their turns in time.
type refusedQueue struct {
	mu     sync.Mutex
	stores []*store

	temporary *semaphore.Weighted // see [refusedQueue.temporaryMemory]
}

// temporaryBudget is the part of [memoryBudget] that temporary stores may hold. The rest is one large store's share under the default code.
const temporaryBudget = memoryBudget * 5 / 6

// temporaryMemory is where temporary stores wait before they ask for memory. A swarm can refuse them for
// hours while it takes permanent files, and each keeps its share meanwhile, so they must not have all of it.
func (q *refusedQueue) temporaryMemory() *semaphore.Weighted {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.temporary == nil {
		q.temporary = semaphore.NewWeighted(temporaryBudget)
	}
	return q.temporary
}

// mayOffer reports whether no older store is waiting. If one is, or if always is set, it puts s in the queue.
func (q *refusedQueue) mayOffer(s *store, always bool) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if (always || len(q.stores) > 0) && !slices.Contains(q.stores, s) {
		q.stores = append(q.stores, s)
	}
	return len(q.stores) == 0 || q.stores[0] == s
}

func (q *refusedQueue) leave(s *store) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stores = slices.DeleteFunc(q.stores, func(other *store) bool { return other == s })
}

// awaitOlder waits until a large file may be offered, or its patience is spent. It returns how long that took, which counts as time refused.
func (s *store) awaitOlder(ctx context.Context, policy retryPolicy) (waited time.Duration) {
	for began := time.Now(); s.files[0].bodies == nil && !s.uploader.refused.mayOffer(s, false); waited = time.Since(began) {
		if s.lastErr = api.ErrOverloaded; !policy.bounded && policy.refusedFor+waited >= s.timing.Limit || !pause.For(ctx, s.timing.Pause) {
			break
		}
	}
	return waited
}

// noteOverload takes the outcome of an offer.
func (s *store) noteOverload(err error) {
	if s.files[0].bodies == nil && errors.Is(err, api.ErrOverloaded) {
		s.uploader.refused.mayOffer(s, true)
	} else {
		s.uploader.refused.leave(s)
	}
}
