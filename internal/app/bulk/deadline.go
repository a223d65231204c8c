package bulk

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	paceInterval = time.Second
	// sendingShare is how much of the time that is left may go on sending. The rest is for proofs and the commit.
	sendingShare = 0.7
)

var errPreempted = errors.New("it was stopped so that other files could be finished in time")

// deadlineWatch stops some stores if the link is too slow to finish all that share it by the deadline. They would
// all be cut off, and the same would happen in every run. It does nothing while there is time enough.
type deadlineWatch struct {
	mu      sync.Mutex
	stores  []*watchedStore
	sent    int64         // by stores that were sending for a whole interval
	sending time.Duration // the intervals in which there were any
}

type watchedStore struct {
	size, done int64 // done is as of the last look
	tally      *tally
	stop       context.CancelCauseFunc
}

// run calls store, and returns [errPreempted] if that was stopped. A stream never is, since it cannot be read again.
func (d *deadlineWatch) run(ctx context.Context, u upload, store func(context.Context) error) error {
	if u.isStream() {
		return store(ctx)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	w := &watchedStore{size: u.size(), tally: u.tally, stop: stop}
	u.tally.skipTo(0)
	d.mu.Lock()
	d.stores = append(d.stores, w)
	d.mu.Unlock()

	err := store(ctx)
	if err != nil && context.Cause(ctx) == errPreempted {
		err = errPreempted
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stores = slices.DeleteFunc(d.stores, func(other *watchedStore) bool { return other == w })
	return err
}

// follow watches until ctx ends. It narrows the window first, so that the stores that it stops wait for the others.
func (d *deadlineWatch) follow(ctx context.Context, window *window) {
	for deadline, ok := ctx.Deadline(); ok && pause.For(ctx, paceInterval); {
		for _, w := range d.surplus(time.Until(deadline)) {
			window.oneAtATime()
			w.stop(errPreempted)
		}
	}
}

// surplus returns the sending stores that there is no time for. The one nearest to its end is never among them.
func (d *deadlineWatch) surplus(left time.Duration) []*watchedStore {
	d.mu.Lock()
	defer d.mu.Unlock()
	var senders []*watchedStore
	for _, w := range d.stores {
		done := w.tally.done.Load()
		if 0 < w.done && w.done < done && done < w.size {
			senders, d.sent = append(senders, w), d.sent+done-w.done
		}
		w.done = done
	}
	if len(senders) == 0 {
		return nil
	}
	d.sending += paceInterval
	slices.SortStableFunc(senders, func(a, b *watchedStore) int { return cmp.Compare(a.size-a.done, b.size-b.done) })
	room := float64(d.sent) / d.sending.Seconds() * left.Seconds() * sendingShare
	for i, w := range senders {
		if room -= float64(w.size - w.done); room < 0 {
			return senders[max(i, 1):]
		}
	}
	return nil
}
