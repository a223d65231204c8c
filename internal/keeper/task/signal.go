package task

import (
	"context"
	"time"
)

// A Signal wakes a loop. Raising it again before the loop has woken does nothing.
type Signal chan struct{}

// NewSignal returns a signal that has not been raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise wakes the loop. It never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Await waits for a tick or a signal, and reports false if ctx ends first.
func Await(ctx context.Context, tick <-chan time.Time, s Signal) bool {
	select {
	case <-tick:
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
