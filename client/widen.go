package client

import (
	"runtime"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/slot"
)

const (
	// spareBudget is the bytes that large stores may hold beyond [memoryBudget], to encode several stripes at once.
	spareBudget = 48 << 20
	// maxWidth stripes keep about eight cores busy. journal/stores-near-the-floor.md has the measurements.
	maxWidth = 12
)

// spareStripes lends memory to passes over large files. Nobody waits for it: a pass that finds none
// takes a stripe at a time, and there are then enough other passes to use the cores.
type spareStripes struct {
	mu   sync.Mutex
	lent int // bytes
}

// widen returns how many stripes a pass over a file may hold, until it calls release.
func (s *spareStripes) widen(e slot.Entry) (width int, release func()) {
	if isSmall(e) {
		return 1, func() {}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	each := e.Layout().StripeMemory()
	extra := min(maxWidth-1, 2*runtime.GOMAXPROCS(0)-1, (spareBudget-s.lent)/each)
	s.lent += extra * each
	return 1 + extra, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.lent -= extra * each
	}
}
