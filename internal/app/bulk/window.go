package bulk

import (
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
	mu       sync.Mutex
	changed  sync.Cond
	width    int
	inFlight int
	refused  []int64 // the sizes of the smallest files that were refused in a row, in order; at most maxRefusals
	refusal  error   // the latest
}

func newWindow() *window {
	w := &window{width: firstWidth}
	w.changed.L = &w.mu
	return w
}

// through runs store when there is room, unless the swarm is taking nothing of that size.
func (w *window) through(size int64, store func() error) error {
	if err := w.enter(size); err != nil {
		return err
	}
	began := time.Now()
	err := store()
	w.leave(size, time.Since(began), err)
	return err
}

// refusals counts the refusals that a file of some size would have met too.
func (w *window) refusals(size int64) int {
	n, _ := slices.BinarySearch(w.refused, size+1)
	return n
}

func (w *window) enter(size int64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	// While refusals mount, the stores in flight are enough to show whether they last.
	for w.inFlight >= w.width || w.inFlight > 0 && w.refusals(size) > 0 && w.refusals(size)+w.inFlight >= maxRefusals {
		w.changed.Wait()
	}
	if w.refusals(size) >= maxRefusals {
		return fmt.Errorf("%w, since %d files in a row were refused: %w", ErrNotTried, maxRefusals, w.refusal)
	}
	w.inFlight++
	return nil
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
	case mayPassLater(err):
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
