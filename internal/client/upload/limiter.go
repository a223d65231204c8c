package upload

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// A client may have minOpenOffers tickets for small files, and never more
	// than maxOpenOffers. Each takes n connections.
	minOpenOffers, maxOpenOffers = 4, 32
	// offerGap is the least time between offers beyond the minimum, in which the load
	// of the last may show. It allows 500 tickets a second.
	offerGap = 2 * time.Millisecond
	// But for queuedLife after a keeper has said that processors are short, it has only queuedOffers. Files then
	// gather in larger batches, which cost the swarm far less, and not as small ones in the keeper's queue.
	queuedLife, queuedOffers = 2 * time.Second, 2
)

// ticketLimiter holds back stores of small files while the process or the swarm is short of processor.
// A thousand fit the memory budget, and their handshakes alone would keep its
// fetches waiting, and make good keepers and hosts seem silent.
type ticketLimiter struct {
	front      chan struct{} // of the line
	taken      chan struct{}
	overloaded func() bool
	queued     atomic.Int64 // when an offer last had to wait for the swarm's processors, in Unix nanoseconds
}

func newTicketLimiter(overloaded func() bool) *ticketLimiter {
	return &ticketLimiter{front: make(chan struct{}, 1), taken: make(chan struct{}, maxOpenOffers), overloaded: overloaded}
}

// acquire waits for a place, which the caller must release unless there is an error.
func (t *ticketLimiter) acquire(ctx context.Context) error {
	if err := core.Enter(ctx, t.front); err != nil {
		return err
	}
	defer func() { <-t.front }()
	for len(t.taken) >= queuedOffers && t.swarmQueues() {
		if !pause.For(ctx, offerGap) {
			return ctx.Err()
		}
	}
	for wait := true; wait && len(t.taken) >= minOpenOffers; wait = t.overloaded() {
		if !pause.For(ctx, offerGap) {
			return ctx.Err()
		}
	}
	if err := core.Enter(ctx, t.taken); err != nil {
		return err
	} else if err := ctx.Err(); err != nil { // A place that came too late is no turn.
		t.release()
		return err
	}
	return nil
}

func (t *ticketLimiter) swarmQueues() bool { return since(&t.queued) < queuedLife }

func (t *ticketLimiter) release() { <-t.taken }

// acquire waits for the limiter, unless the store has a place already. A large file
// needs none, as the memory budget keeps those few.
func (s *store) acquire(ctx context.Context) (err error) {
	if !s.admitted && s.files[0].bodies != nil {
		err = s.uploader.limiter.acquire(ctx)
		s.admitted, s.queued = err == nil, err != nil
	}
	return err
}

func (s *store) release() {
	if s.admitted {
		s.uploader.limiter.release()
		s.admitted = false
	}
}
