package host

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

const (
	// maxUploads bounds the memory of stores. Each holds 128 KiB of its body
	// and its head, which is 1 KiB for a small file and 512 KiB for the largest.
	maxUploads = 96
	// operatorUploads is how many of them one operator may have, so that it cannot
	// shut out the others with uploads that it never finishes.
	operatorUploads = 64
)

// uploadLimiter bounds the uploads under way.
type uploadLimiter struct {
	mu         sync.Mutex
	running    int
	byOperator map[identity.ID]int
	waiting    []*uploadWaiter
}

type uploadWaiter struct {
	operator identity.ID
	admitted chan struct{}
}

func newUploadLimiter() *uploadLimiter { return &uploadLimiter{byOperator: map[identity.ID]int{}} }

// take waits for a turn, and reports whether it got one. The caller must end it.
func (t *uploadLimiter) take(ctx context.Context, operator identity.ID, wait time.Duration) bool {
	w := &uploadWaiter{operator, make(chan struct{})}
	t.mu.Lock()
	t.waiting = append(t.waiting, w)
	t.admit()
	t.mu.Unlock()
	select {
	case <-w.admitted:
		return true
	case <-time.After(wait):
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	at := slices.Index(t.waiting, w)
	if at >= 0 {
		t.waiting = slices.Delete(t.waiting, at, at+1)
	}
	return at < 0 // It was admitted at the last moment.
}

func (t *uploadLimiter) end(operator identity.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running--
	if t.byOperator[operator]--; t.byOperator[operator] == 0 {
		delete(t.byOperator, operator)
	}
	t.admit()
}

// admit gives the free turns to those who have waited longest. It needs t.mu held.
func (t *uploadLimiter) admit() {
	t.waiting = slices.DeleteFunc(t.waiting, func(w *uploadWaiter) bool {
		if t.running == maxUploads || t.byOperator[w.operator] == operatorUploads {
			return false
		}
		t.running++
		t.byOperator[w.operator]++
		close(w.admitted)
		return true
	})
}

func (t *uploadLimiter) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.running
}
