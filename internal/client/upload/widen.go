package upload

import (
	"runtime"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/slot"
)

const (
	// spareBudget is the bytes that large stores may hold beyond [memoryBudget], to encode several stripes at once.
	spareBudget = 48 << 20
	// firstWidth stripes keep about eight cores busy in the first pass. The second shares the cores with
	// the connections, and needs only to keep ahead of them. journal/stores-near-the-floor.md has the measurements.
	firstWidth, secondWidth = 12, 6
)

// spareStripes lends memory to passes over large files. Nobody waits for it: a pass that finds none
// takes a stripe at a time, and there are then enough other passes to use the cores.
type spareStripes struct {
	mu   sync.Mutex
	lent int // bytes
}

// widen returns how many stripes a pass over a file may hold, up to most, until it calls release.
func (s *spareStripes) widen(e slot.Entry, most int) (width int, release func()) {
	if isSmall(e) {
		return 1, func() {}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	each := e.Layout().StripeMemory()
	extra := min(most-1, 2*runtime.GOMAXPROCS(0)-1, (spareBudget-s.lent)/each)
	s.lent += extra * each
	return 1 + extra, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.lent -= extra * each
	}
}
