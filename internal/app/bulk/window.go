package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
)

const (
	// How many stores may be in flight, each with n connections.
	narrowest, firstWidth, widest = 2, 8, 32
	// A store that is this quick mostly waited for round trips, so more at once
	// will help. One that is this slow waited for a link, so they will only crowd it.
	quick, slow = 2 * time.Second, 5 * time.Second
	// maxRefusals is how many stores in a row may wait for the swarm in vain,
	// before files that are no smaller are spared the same wait.
	maxRefusals = firstWidth
	// slowestPace is the bytes of file a second that a job with a deadline counts on, until a store has shown more: 1 Mbit/s with no relays.
	slowestPace = 32 << 10
)

// window keeps as many stores in flight as the link and the swarm will bear.
type window struct {
	ctx      context.Context // the job's
	progress *Progress
	heldUp   func() int   // see [upload.Uploader.HeldUp]
	sent     func() int64 // the bytes that the client has written; nil if that is not known

	mu       sync.Mutex
	changed  sync.Cond
	width    int
	inFlight int
	large    []int64 // the sizes of those in flight that are not packed
	pace     float64 // the most bytes of file a second that the job has sent during one store
	crowds   int     // how often a store has made them more than the narrowest window takes
	refused  []int64 // the sizes of the smallest files that were refused in a row, in order; at most maxRefusals
	refusal  error   // the latest
}

func newWindow(ctx context.Context, progress *Progress) *window {
	w := &window{ctx: ctx, progress: progress, heldUp: func() int { return 0 }, width: firstWidth, pace: slowestPace}
	w.changed.L = &w.mu
	return w
}

// through runs store when there is room, unless the swarm is taking nothing of that size.
//
// On a slow link, stores can keep each other from their hosts and keepers. So one that is slow to fail in a crowd
// that is sending has a second try, in the narrowest window. A stream, whose size is zero, cannot be read again.
func (w *window) through(size int64, isStored func() bool, store func() error) error {
	for mayRepeat := size > 0; ; mayRepeat = false {
		crowds, sends, err := w.enter(size, isStored)
		if err != nil {
			return err
		}
		began, moved, end := time.Now(), w.progress.Moved.Load(), w.measure(sends)
		err = store()
		end()
		took := time.Since(began)
		mayRepeat = mayRepeat && mayStoreAgain(err) && took > slow && w.progress.Moved.Load() > moved && w.ctx.Err() == nil
		if !mayRepeat || !w.leaveCrowd(crowds) {
			w.leave(size, took, err)
			return err
		}
	}
}

// measure returns what ends a store's part in [window.leavesTime]. A duplicate moves its bytes with none sent, and so shows no pace.
func (w *window) measure(size int64) (end func()) {
	if w.sent == nil {
		return func() {}
	}
	began, moved, sent := time.Now(), w.progress.Moved.Load(), w.sent()
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.pace = max(w.pace, float64(min(w.progress.Moved.Load()-moved, w.sent()-sent))/max(time.Since(began), quick/10).Seconds())
		if i := slices.Index(w.large, size); i >= 0 {
			w.large = slices.Delete(w.large, i, i+1)
		}
	}
}

// leavesTime reports whether the smallest store would still end in half of the time that is left, if one more shared the link.
// Otherwise the deadline would cut them all off, in every run. A far smaller file may always begin, so one that is too large stops no other.
func (w *window) leavesTime(size int64) bool {
	deadline, bounded := w.ctx.Deadline()
	if !bounded || w.ctx.Err() != nil || size <= client.MaxPacked || len(w.large) <= w.heldUp() {
		return true
	}
	least := slices.Min(w.large)
	return 2*size <= least || float64(len(w.large)+1)*float64(min(least, size)) <= w.pace*time.Until(deadline).Seconds()/2
}

// leaveCrowd narrows the window and gives up a place in it, if there has been a crowd since a store entered.
func (w *window) leaveCrowd(crowds int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.crowds == crowds {
		return false
	}
	w.inFlight, w.width = w.inFlight-1, narrowest
	w.changed.Broadcast()
	return true
}

// refusals counts the refusals that a file of some size would have met too.
func (w *window) refusals(size int64) int {
	n, _ := slices.BinarySearch(w.refused, size+1)
	return n
}

// enter waits for a place, and returns the count of crowds until then, and the bytes that the store is taken to send.
// It calls isStored only for a file that the deadline would hold back, since a duplicate needs no share of the link.
func (w *window) enter(size int64, isStored func() bool) (crowds int, sends int64, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	sends = size
	// While refusals mount, the stores in flight are enough to show whether they last.
	for w.inFlight-w.heldUp() >= w.width || !w.leavesTime(sends) || w.inFlight > 0 && w.refusals(size) > 0 && w.refusals(size)+w.inFlight >= maxRefusals {
		if isStored != nil && !w.leavesTime(sends) {
			w.mu.Unlock()
			if isStored() {
				sends = 0
			}
			w.mu.Lock()
			isStored = nil
			continue
		}
		lookAgain := time.AfterFunc(quick/4, w.changed.Broadcast) // Nothing tells of a store that is held up.
		w.changed.Wait()
		lookAgain.Stop()
	}
	if w.refusals(size) >= maxRefusals {
		return 0, 0, fmt.Errorf("%w, since %d files in a row were refused: %w", ErrNotTried, maxRefusals, w.refusal)
	}
	if crowds = w.crowds; sends > client.MaxPacked && w.sent != nil {
		w.large = append(w.large, sends)
	}
	if w.inFlight++; w.inFlight > narrowest {
		w.crowds++
	}
	return crowds, sends, nil
}

func (w *window) leave(size int64, took time.Duration, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.changed.Broadcast()
	w.inFlight--
	if errors.Is(err, client.ErrNoKeeper) {
		size = 0 // No file is small enough for that.
	}
	switch {
	case MayPassLater(err) && !isGap(err) && !isUnderRepair(err): // Those say nothing of the next file.
		w.refused = slices.Insert(w.refused, w.refusals(size), size)
		w.refused, w.refusal = w.refused[:min(len(w.refused), maxRefusals)], err
	case err != nil:
	case took < quick:
		w.refused, w.width = nil, min(w.width+1, widest)
	case took > slow:
		w.refused, w.width = nil, max(w.width-1, narrowest)
	default:
		w.refused = nil
	}
}
