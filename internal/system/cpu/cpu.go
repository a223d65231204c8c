// Package cpu tells a process that it has taken on more than its processors
// can do. Whatever it starts then only delays the rest, timers and all, so that
// its peers seem slow or silent.
package cpu

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Overloaded reports whether a long line of goroutines is waiting for each core.
func Overloaded() bool {
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	return runnable[0].Value.Uint64() > uint64(32*runtime.GOMAXPROCS(0))
}

// turns is about how often a call and its answer wait for a processor.
const turns = 8

// WithTimeout returns a context that ends after d, and after the process has had
// enough turns to hear an answer. So a peer is not blamed for our own waits.
func WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for i := 0; i < turns && pause.For(ctx, d/turns); i++ {
			runtime.Gosched() // A timer jumps the queue, and an answer cannot.
		}
	}()
	return ctx, cancel
}
