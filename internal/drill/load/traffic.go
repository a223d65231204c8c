package load

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Each calls do for every item, atOnce at a time, and stops at the first error.
func Each[T any](ctx context.Context, items []T, atOnce int, do func(ctx context.Context, i int, item T) error) error {
	g, working := errgroup.WithContext(ctx)
	g.SetLimit(atOnce)
	for i, item := range items {
		if working.Err() != nil {
			break
		}
		g.Go(func() error { return do(working, i, item) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// Arrive starts jobs at random moments, perSecond on average, until ctx ends,
// and then waits for them. It never waits for one job before starting the
// next, so a slow swarm cannot thin out its own load. Calls of next are made
// one at a time and may use rng.
func Arrive(ctx context.Context, rng *rand.Rand, perSecond float64, next func() (job func())) {
	if perSecond <= 0 {
		return
	}
	var jobs sync.WaitGroup
	defer jobs.Wait()
	for due := time.Now(); ; {
		due = due.Add(time.Duration(rng.ExpFloat64() / perSecond * float64(time.Second)))
		if Sleep(ctx, time.Until(due)) != nil {
			return
		}
		jobs.Go(next())
	}
}

// Sleep waits for d, or returns ctx's error.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}

// Latencies collects durations. It is safe for concurrent use.
type Latencies struct {
	mu      sync.Mutex
	samples []time.Duration
}

// Add records one duration.
func (l *Latencies) Add(d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.samples = append(l.samples, d)
}

// Len returns the number of durations.
func (l *Latencies) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.samples)
}

// Percentile returns the least duration that p percent of them do not exceed,
// or zero if there are none.
func (l *Latencies) Percentile(p float64) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.samples) == 0 {
		return 0
	}
	slices.Sort(l.samples)
	rank := int(math.Ceil(p * float64(len(l.samples)) / 100))
	return l.samples[max(rank, 1)-1]
}
