package keeper

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

// A chore is a kind of background work. Every tick asks for whatever looks
// undone, so a chore that fails or finds no room needs no queue and no retry of
// its own.
type chore struct {
	name  string
	limit int // running at once
}

type choreKey struct {
	kind    *chore
	subject any
}

// chores owns the keeper's background goroutines.
type chores struct {
	ctx context.Context
	wg  sync.WaitGroup

	mu      sync.Mutex
	running map[choreKey]bool
	counts  map[*chore]int
	failed  recent[choreKey]
	failing map[*chore]time.Time // since when each kind has only failed, or was last warned of
}

func (c *chores) init(ctx context.Context) {
	c.ctx, c.running, c.counts, c.failing = ctx, map[choreKey]bool{}, map[*chore]int{}, map[*chore]time.Time{}
}

// keepsFailing records how a chore ended, and reports true once in each stretch
// of time through which its kind has failed and never succeeded. One failure means
// little, as hosts come and go.
func (c *chores) keepsFailing(kind *chore, err error, now time.Time, stretch time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	since, failing := c.failing[kind]
	if err == nil {
		delete(c.failing, kind)
	} else if !failing || now.Sub(since) > stretch {
		c.failing[kind] = now
		return failing
	}
	return false
}

func (c *chores) wait() { c.wg.Wait() }

func (c *chores) count(kind *chore) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts[kind]
}

// spawn runs f, whose caller bounds how many there are.
func (c *chores) spawn(f func(context.Context)) { c.wg.Go(func() { f(c.ctx) }) }

// An outset is what came of asking for a chore.
type outset int

const (
	begun      outset = iota
	inHand            // it is running for this subject, or failed for it within the last beat
	crowdedOut        // its kind is at its limit
)

// do reports whether it has begun a chore.
func (k *Keeper) do(kind *chore, subject any, f func(context.Context) error) bool {
	return k.begin(kind, subject, f) == begun
}

func (k *Keeper) begin(kind *chore, subject any, f func(context.Context) error) outset {
	c, key := &k.chores, choreKey{kind, subject}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running[key] || time.Since(c.failed.get(key)) < min(k.deadline.Beat(), time.Second) {
		return inHand
	} else if c.counts[kind] >= kind.limit {
		return crowdedOut
	}
	c.running[key] = true
	c.counts[kind]++
	c.spawn(func(ctx context.Context) {
		// No chore is worth more than this, and none may hang on a lost quorum.
		ctx, cancel := context.WithTimeout(ctx, time.Duration(k.deadline))
		defer cancel()
		err, level := f(ctx), slog.LevelDebug
		if c.keepsFailing(kind, err, time.Now(), k.deadline.Grace()) {
			level = slog.LevelWarn
		}
		if err != nil {
			c.failed.set(key)
			k.log.Log(ctx, level, "chore failed", "chore", kind.name, "subject", subject, "error", err)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.running, key)
		c.counts[kind]--
	})
	return begun
}
