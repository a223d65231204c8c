package host

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/gather"
)

const (
	// maxUploads bounds the memory of stores, in turns of turnBytes. Each upload holds 128 KiB of its body
	// and its head, which is 1 KiB for a small file and 512 KiB for the largest.
	maxUploads = 81
	turnBytes  = 200 << 10
	// operatorUploads is how many of them one operator may have, so that it cannot
	// shut out the others with uploads that it never finishes.
	operatorUploads = 64
	// turnMemory is a third of the 1.1 MiB that a large upload takes.
	turnMemory = 1130 << 10 / 3
)

// turnsFor returns how many turns an upload takes. Under the lane code a large slot takes three, for the leaves that it fills side by side.
func turnsFor(places group.List) int {
	var most int64
	for _, p := range places {
		most = max(most, p.Entry.Layout().HasherMemory())
	}
	return 1 + int(most/turnBytes)
}

// uploadLimiter bounds the uploads under way. It is a [gather.Lender] too: rebuilds may use the memory of free turns, until
// an upload has to wait.
type uploadLimiter struct {
	mu         sync.Mutex
	running    int   // uploads
	taken      int   // turns
	lent       int64 // bytes
	byOperator map[identity.ID]int
	waiting    []*uploadWaiter
}

type uploadWaiter struct {
	operator identity.ID
	turns    int
	admitted chan struct{}
}

func newUploadLimiter() *uploadLimiter { return &uploadLimiter{byOperator: map[identity.ID]int{}} }

// take waits for some turns, and reports whether it got them. The caller must end them.
func (t *uploadLimiter) take(ctx context.Context, operator identity.ID, turns int, wait time.Duration) bool {
	w := &uploadWaiter{operator, turns, make(chan struct{})}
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

func (t *uploadLimiter) end(operator identity.ID, turns int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running, t.taken = t.running-1, t.taken-turns
	if t.byOperator[operator] -= turns; t.byOperator[operator] == 0 {
		delete(t.byOperator, operator)
	}
	t.admit()
}

// admit gives the free turns to those who have waited longest. It needs t.mu held.
func (t *uploadLimiter) admit() {
	t.waiting = slices.DeleteFunc(t.waiting, func(w *uploadWaiter) bool {
		if int64(w.turns)*turnMemory > t.free() || t.byOperator[w.operator]+w.turns > operatorUploads {
			return false
		}
		t.running, t.taken = t.running+1, t.taken+w.turns
		t.byOperator[w.operator] += w.turns
		close(w.admitted)
		return true
	})
}

// free returns the bytes that neither uploads nor rebuilds have. It needs t.mu held.
func (t *uploadLimiter) free() int64 { return int64(maxUploads-t.taken)*turnMemory - t.lent }

// Borrow implements [gather.Lender].
func (t *uploadLimiter) Borrow(want int64) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) > 0 {
		return 0
	}
	granted := min(want, t.free(), gather.MaxBorrowed-t.lent)
	t.lent += granted
	return granted
}

// Repay implements [gather.Lender].
func (t *uploadLimiter) Repay(bytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lent -= bytes
	t.admit()
}

func (t *uploadLimiter) count() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.running
}
