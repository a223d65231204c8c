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
)

// window keeps as many stores in flight as the link and the swarm will bear.
type window struct {
	ctx      context.Context // the job's
	progress *Progress
	heldUp   func() int // see [upload.Uploader.HeldUp]

	mu       sync.Mutex
	changed  sync.Cond
	width    int
	inFlight int
	crowds   int     // how often a store has made them more than the narrowest window takes
	refused  []int64 // the sizes of the smallest files that were refused in a row, in order; at most maxRefusals
	refusal  error   // the latest
}

func newWindow(ctx context.Context, progress *Progress) *window {
	w := &window{ctx: ctx, progress: progress, heldUp: func() int { return 0 }, width: firstWidth}
	w.changed.L = &w.mu
	return w
}

// through runs store when there is room, unless the swarm is taking nothing of that size.
//
// On a slow link, stores can keep each other from their hosts and keepers. So one that is slow to fail in a crowd
// that is sending has a second try, in the narrowest window. A stream, whose size is zero, cannot be read again.
func (w *window) through(size int64, store func() error) error {
	for mayRepeat := size > 0; ; mayRepeat = false {
		crowds, err := w.enter(size)
		if err != nil {
			return err
		}
		began, moved := time.Now(), w.progress.Moved.Load()
		err = store()
		took := time.Since(began)
		mayRepeat = mayRepeat && mayStoreAgain(err) && took > slow && w.progress.Moved.Load() > moved && w.ctx.Err() == nil
		if !mayRepeat || !w.leaveCrowd(crowds) {
			w.leave(size, took, err)
			return err
		}
	}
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

// enter waits for a place, and returns the count of crowds until then.
func (w *window) enter(size int64) (crowds int, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// While refusals mount, the stores in flight are enough to show whether they last.
	for w.inFlight-w.heldUp() >= w.width || w.inFlight > 0 && w.refusals(size) > 0 && w.refusals(size)+w.inFlight >= maxRefusals {
		lookAgain := time.AfterFunc(quick/4, w.changed.Broadcast) // Nothing tells of a store that is held up.
		w.changed.Wait()
		lookAgain.Stop()
	}
	if w.refusals(size) >= maxRefusals {
		return 0, fmt.Errorf("%w, since %d files in a row were refused: %w", ErrNotTried, maxRefusals, w.refusal)
	}
	crowds = w.crowds
	if w.inFlight++; w.inFlight > narrowest {
		w.crowds++
	}
	return crowds, nil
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
