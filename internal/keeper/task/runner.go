// Package task runs a keeper's background work, with a limit for each kind.
package task

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/system/guard"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// A Kind is a kind of background work. Every tick asks for whatever looks
// undone, so a task that fails or finds no room needs no queue and no retry of
// its own.
type Kind struct {
	Name  string
	Limit int // running at once
}

type key struct {
	kind    *Kind
	subject any
}

// Runner owns the keeper's background goroutines.
type Runner struct {
	deadline settings.Deadline
	log      *slog.Logger
	room     Signal // raised when a kind that was at its limit has room again

	ctx context.Context
	wg  sync.WaitGroup

	mu      sync.Mutex
	running map[key]bool
	counts  map[*Kind]int
	failed  recent.Times[key]
	failing map[*Kind]time.Time // since when each kind has only failed, or was last warned of
}

// NewRunner returns a runner that must be given its context before it is used.
func NewRunner(d settings.Deadline, log *slog.Logger, room Signal) *Runner {
	return &Runner{deadline: d, log: log, room: room, running: map[key]bool{}, counts: map[*Kind]int{}, failing: map[*Kind]time.Time{}}
}

// SetContext sets the context that ends all the work.
func (r *Runner) SetContext(ctx context.Context) { r.ctx = ctx }

// Context returns the context that ends all the work.
func (r *Runner) Context() context.Context { return r.ctx }

// keepsFailing records how a task ended, and reports true once in each stretch
// of time through which its kind has failed and never succeeded. One failure means
// little, as hosts come and go.
func (r *Runner) keepsFailing(kind *Kind, err error, now time.Time, stretch time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	since, failing := r.failing[kind]
	if err == nil {
		delete(r.failing, kind)
	} else if !failing || now.Sub(since) > stretch {
		r.failing[kind] = now
		return failing
	}
	return false
}

// Wait returns once all the work has ended.
func (r *Runner) Wait() { r.wg.Wait() }

// Count returns how many tasks of a kind are running.
func (r *Runner) Count(kind *Kind) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.counts[kind]
}

// Go runs f in the background. The caller must bound how many such calls are running.
// A panic ends only f, which must tell whoever waits for it even then.
func (r *Runner) Go(f func(context.Context)) { r.wg.Go(func() { guard.Run(func() { f(r.ctx) }) }) }

// A Result is what came of asking for a task.
type Result int

// The results.
const (
	Started Result = iota
	Running        // it is running for this subject, or failed for it within the last beat
	NoRoom         // its kind is at its limit
)

// Start is [Runner.TryStart], and reports whether the task has begun.
func (r *Runner) Start(kind *Kind, subject any, f func(context.Context) error) bool {
	return r.TryStart(kind, subject, f) == Started
}

// TryStart runs f in the background for up to a deadline, unless its kind is at its limit, or is
// running or has just failed for the same subject.
func (r *Runner) TryStart(kind *Kind, subject any, f func(context.Context) error) Result {
	key := key{kind, subject}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running[key] || time.Since(r.failed.Get(key)) < r.deadline.Retry() {
		return Running
	} else if r.counts[kind] >= kind.Limit {
		return NoRoom
	}
	r.running[key] = true
	r.counts[kind]++
	r.Go(func(ctx context.Context) {
		// No task is worth more than this, and none may hang on a lost quorum.
		ctx, cancel := context.WithTimeout(ctx, time.Duration(r.deadline))
		defer cancel()
		err, level := guard.Do(func() error { return f(ctx) }), slog.LevelDebug
		if r.keepsFailing(kind, err, time.Now(), r.deadline.Grace()) {
			level = slog.LevelWarn
		}
		if err != nil {
			r.failed.Set(key)
			r.log.Log(ctx, level, "task failed", "task", kind.Name, "subject", subject, "error", err)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.running, key)
		if r.counts[kind] == kind.Limit {
			r.room.Raise()
		}
		r.counts[kind]--
	})
	return Started
}
