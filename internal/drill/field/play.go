package field

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
)

// Operator makes the traffic of one machine.
type Operator struct {
	Archive         Archive
	Fetches, Stores float64       // a second, at random moments
	Largest         int64         // of the files that those use
	Restore         bool          // also fetch the whole archive, as fast as the link allows
	Patience        time.Duration // with any one request

	Client *client.Client
	Record *Recorder
}

// Play makes traffic until ctx ends, and then lets the last fetches and stores
// finish, or the slowest would never be counted.
func (o *Operator) Play(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { o.fetch(ctx) })
	wg.Go(func() { o.store(ctx) })
	if o.Restore {
		wg.Go(func() { o.restore(ctx) })
	}
	wg.Wait()
}

// fresh returns randomness that no other operator shares.
func fresh() *rand.Rand { return load.NewRand(rand.Uint64(), 0) }

func (o *Operator) request(ctx context.Context, kind string, do func(context.Context) error) error {
	patient, cancel := context.WithTimeout(ctx, o.Patience)
	defer cancel()
	start := time.Now()
	err := do(patient)
	r := &Request{Kind: kind, Took: time.Since(start), Wrong: errors.Is(err, load.ErrWrongBytes)}
	if err != nil {
		r.Error = err.Error()
	}
	if ctx.Err() == nil || r.Wrong {
		o.Record.add(Event{Request: r})
	}
	return err
}

func (o *Operator) fetch(ctx context.Context) {
	small := slices.DeleteFunc(o.Archive.part(0, 1), func(i int) bool { return o.Archive.size(i) > o.Largest })
	if len(small) == 0 {
		return
	}
	rng := fresh()
	load.Arrive(ctx, rng, o.Fetches, func() func() {
		f := o.Archive.File(small[load.Zipf(rng, len(small))])
		return func() {
			o.request(context.WithoutCancel(ctx), Fetch, func(ctx context.Context) error { return fetch(ctx, o.Client, f, new(atomic.Int64)) })
		}
	})
}

func (o *Operator) store(ctx context.Context) {
	rng, mix := fresh(), load.Mix{Min: o.Archive.Mix.Min, Max: min(o.Archive.Mix.Max, o.Largest)}
	load.Arrive(ctx, rng, o.Stores, func() func() {
		f := mix.File(rng)
		return func() {
			// With no deadline of its own, a store is given up as soon as a gateway's would be.
			o.request(context.WithoutCancel(ctx), Store, func(ctx context.Context) error { return store(context.WithoutCancel(ctx), o.Client, f) })
		}
	})
}

func (o *Operator) restore(ctx context.Context) {
	const atOnce = 2 // so that the link is not idle between files
	var received atomic.Int64
	var wg sync.WaitGroup
	defer wg.Wait()
	for range atOnce {
		wg.Go(func() {
			for rng := fresh(); ctx.Err() == nil; {
				f := o.Archive.File(rng.IntN(o.Archive.Files))
				if o.request(ctx, Restore, func(ctx context.Context) error { return fetch(ctx, o.Client, f, &received) }) != nil {
					load.Sleep(ctx, time.Second)
				}
			}
		})
	}
	for name := rand.Uint64(); load.Sleep(ctx, time.Second) == nil; {
		o.Record.add(Event{Restore: &Progress{name, received.Load()}})
	}
}
