package gateway

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// mostWaiting is a second of small stores. It leaves most of the spare connections to readers and refusals.
	mostWaiting = 160
	// standingAfter is the wait that tells a queue which will not drain from a burst.
	standingAfter = time.Second
)

// turns bounds the transfers of one kind.
type turns struct {
	taken chan struct{}
	sheds bool // a request is refused at once if the queue is long, or has stood for long

	waiting, standing atomic.Int64
}

// take waits up to a limit for a turn, and reports whether it has one.
func (t *turns) take(ctx context.Context, limit time.Duration) bool {
	waiting := t.waiting.Add(1)
	defer t.waiting.Add(-1)
	if t.sheds && len(t.taken) == cap(t.taken) && (waiting > mostWaiting || t.standing.Load() > 0) {
		return false
	}
	for late, over := time.After(standingAfter), time.After(limit); ; {
		select {
		case t.taken <- struct{}{}:
			return true
		case <-late:
			t.standing.Add(1)
			defer t.standing.Add(-1)
		case <-ctx.Done():
			return false
		case <-over:
			return false
		}
	}
}
