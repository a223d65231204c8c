package bulk

import (
	"fmt"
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
	// before the rest of a folder is spared the same wait.
	maxRefusals = firstWidth
)

// window keeps as many stores in flight as the link and the swarm will bear.
type window struct {
	mu       sync.Mutex
	changed  sync.Cond
	width    int
	inFlight int
	refusals int   // in a row
	refusal  error // the latest
}

func newWindow() *window {
	w := &window{width: firstWidth}
	w.changed.L = &w.mu
	return w
}

// through runs store when there is room, unless the swarm is taking nothing.
func (w *window) through(store func() error) error {
	if err := w.enter(); err != nil {
		return err
	}
	began := time.Now()
	err := store()
	w.leave(time.Since(began), err)
	return err
}

func (w *window) enter() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	// While refusals mount, the stores in flight are enough to show whether they last.
	for w.inFlight >= w.width || w.inFlight > 0 && w.refusals > 0 && w.refusals+w.inFlight >= maxRefusals {
		w.changed.Wait()
	}
	if w.refusals >= maxRefusals {
		return fmt.Errorf("%w, since %d files in a row were refused: %w", ErrNotTried, w.refusals, w.refusal)
	}
	w.inFlight++
	return nil
}

func (w *window) leave(took time.Duration, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.changed.Broadcast()
	w.inFlight--
	switch code := client.CodeOf(err); {
	case code == client.Busy || code == client.Unavailable:
		w.refusals, w.refusal = w.refusals+1, err
	case err != nil:
	case took < quick:
		w.refusals, w.width = 0, min(w.width+1, widest)
	case took > slow:
		w.refusals, w.width = 0, max(w.width-1, narrowest)
	default:
		w.refusals = 0
	}
}
