// Package guard confines a panic to the piece of work that caused it. A node works on
// strangers' data, so a slip that ended one node would end each of the others in turn.
//
// Only a program that has called [Contain] survives a panic. Any other ends, so a panic
// still fails a test or a simulator's seed. Guarded work must free its locks, and tell
// whoever waits for it, in deferred calls.
package guard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

// ErrPanic matches the error of work that panicked. Its text is also the log's message.
var ErrPanic = errors.New("a bug in Holdfast failed a piece of work")

const (
	// logEvery keeps a stranger who has found a bug from filling the log with its stack.
	logEvery = 10 * time.Second
	// restartAfter keeps a loop that panics at once from spinning.
	restartAfter = time.Second
)

var (
	contained atomic.Bool
	logger    atomic.Pointer[slog.Logger]
	panics    atomic.Int64
	loggedAt  atomic.Pointer[time.Time]
)

// Contain has the process survive panics in guarded work, until undo is called.
func Contain() (undo func()) {
	contained.Store(true)
	return func() {
		contained.Store(false)
		panics.Store(0)
		loggedAt.Store(nil)
	}
}

// SetLog says where panics are logged, if not in [slog.Default].
func SetLog(log *slog.Logger) { logger.Store(log) }

// Panics returns how many the process has survived.
func Panics() int64 { return panics.Load() }

// Do returns f's error, or an [ErrPanic] if f panics.
func Do(f func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = Caught(value)
		}
	}()
	return f()
}

// Run is [Do] for work that has no result. It reports whether f returned.
func Run(f func()) (returned bool) { return Do(func() error { f(); return nil }) == nil }

// Loop runs a loop that is to last as long as ctx, and starts it again after each panic.
func Loop(ctx context.Context, loop func(context.Context)) {
	for !Run(func() { loop(ctx) }) && pause.For(ctx, restartAfter) {
	}
}

// Caught reports a value that the caller has just recovered, and returns the work's error.
func Caught(value any) error {
	if err, ok := value.(error); ok && errors.Is(err, ErrPanic) {
		return err // A [Group] has passed it on.
	}
	stack := debug.Stack()
	if !contained.Load() {
		go panic(fmt.Sprintf("%v\n\n%s", value, stack)) // In this goroutine, net/http might recover it.
		select {}
	}
	count, now := panics.Add(1), time.Now()
	if last := loggedAt.Load(); (last == nil || now.Sub(*last) >= logEvery) && loggedAt.CompareAndSwap(last, &now) {
		cmp.Or(logger.Load(), slog.Default()).Error(ErrPanic.Error(), "panic", fmt.Sprint(value), "so_far", count, "stack", string(stack))
	}
	return fmt.Errorf("%w: %v", ErrPanic, value)
}

// Group is a [sync.WaitGroup] for the parts of one piece of work, which fails if any part panics.
type Group struct {
	parts  sync.WaitGroup
	failed atomic.Pointer[error]
}

// Go runs a part in a new goroutine.
func (g *Group) Go(f func()) {
	g.parts.Go(func() {
		if err := Do(func() error { f(); return nil }); err != nil {
			g.failed.Store(&err)
		}
	})
}

// Wait waits for all the parts, and then panics if one did.
func (g *Group) Wait() {
	if g.parts.Wait(); g.failed.Load() != nil {
		panic(*g.failed.Load())
	}
}
