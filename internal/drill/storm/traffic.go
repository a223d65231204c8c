package storm

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
)

// traffic is what the operators do throughout, and the record of it.
type traffic struct {
	mu                        sync.Mutex
	fetches, restores, stores []request
}

type request struct {
	file       load.File
	start, end time.Time
	err        error
}

// record makes a request and adds it to list.
func (t *traffic) record(ctx context.Context, list *[]request, f load.File, do func(context.Context, load.File) error) error {
	start := time.Now()
	err := do(ctx, f)
	end := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	*list = append(*list, request{f, start, end, err})
	return err
}

// play makes traffic until ctx ends.
func (r *run) play(ctx context.Context) {
	// One unlimited gateway stands for the many operators who each do a little.
	everyone := load.NewGateway(r.swarm.Gateway)
	var wg sync.WaitGroup
	wg.Go(func() { r.fetch(ctx, everyone) })
	wg.Go(func() { r.store(ctx, everyone) })
	for i, operator := range r.restorers {
		wg.Go(func() { r.restore(ctx, operator, restoreStream+uint64(i)) })
	}
	wg.Wait()
}

// fetch lets the last fetches finish, or the slowest would never be counted.
func (r *run) fetch(ctx context.Context, gateway *load.Gateway) {
	rng := r.rand(fetchStream)
	files := slices.DeleteFunc(slices.Clone(r.files), func(f load.File) bool { return f.Size > int64(r.FetchMax) })
	if len(files) == 0 {
		return
	}
	const draws = 10_000
	meanSize := 0.0 // as popularity weighs it
	for range draws {
		meanSize += float64(files[load.Zipf(rng, len(files))].Size) / draws
	}
	load.Arrive(ctx, rng, r.FetchShare*r.allLinks()/meanSize, func() func() {
		f := files[load.Zipf(rng, len(files))]
		return func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.Deadline)
			defer cancel()
			r.traffic.record(ctx, &r.traffic.fetches, f, gateway.Fetch)
		}
	})
}

// store offers each file once.
func (r *run) store(ctx context.Context, gateway *load.Gateway) {
	// The files must be new to a reused swarm, even under the same seed.
	rng := r.rand(storeStream + uint64(len(r.files))<<32)
	mix := load.Mix{Min: int64(r.MinSize), Max: int64(r.StoreMax)}
	load.Arrive(ctx, rng, r.StoreShare*r.allLinks()*r.fileShare()/mix.Mean(), func() func() {
		f := mix.File(rng)
		return func() {
			if r.traffic.record(ctx, &r.traffic.stores, f, gateway.Store) == nil {
				r.ledger.expect(f.CID)
			}
		}
	})
}

// restore fetches the whole archive, over and over, as fast as its link allows.
func (r *run) restore(ctx context.Context, operator *load.Gateway, stream uint64) {
	const atOnce = 2 // so that the link is not idle between files
	rng := r.rand(stream)
	for ctx.Err() == nil {
		load.Each(ctx, rng.Perm(len(r.files)), atOnce, func(ctx context.Context, _, i int) error {
			if r.traffic.record(ctx, &r.traffic.restores, r.files[i], operator.Fetch) != nil {
				load.Sleep(ctx, time.Second)
			}
			return nil
		})
	}
}

// Service is how the operators fared in one phase.
type Service struct {
	Fetches               int
	FetchP50, FetchP99    time.Duration // failed fetches count with the time that they took
	Offered, Acknowledged int           // stores; one still waiting at the end is not acknowledged
	Restore               float64       // the slowest restore's file bytes, as a share of its link
}

// service sums up the phase from one time to another. A fetch counts where it
// ended, so that one caught by the storm does not spoil the calm; those that
// outlast the last phase belong to it.
func (t *traffic) service(from, to time.Time, last bool) (s Service) {
	var latencies load.Latencies
	for _, f := range t.fetches {
		if f.end.After(from) && (last || !f.end.After(to)) {
			latencies.Add(f.end.Sub(f.start))
		}
	}
	s.Fetches, s.FetchP50, s.FetchP99 = latencies.Len(), latencies.Percentile(50), latencies.Percentile(99)
	for _, store := range t.stores {
		if store.start.After(from) && !store.start.After(to) {
			s.Offered++
			if store.err == nil && !store.end.After(to) {
				s.Acknowledged++
			}
		}
	}
	return s
}

// failedFetches includes those of restores, but for the ones that the drill cut short.
func (t *traffic) failedFetches() (errs []error) {
	for _, f := range slices.Concat(t.fetches, t.restores) {
		if f.err != nil && !errors.Is(f.err, context.Canceled) {
			errs = append(errs, f.err)
		}
	}
	return errs
}

// wrongBytes returns the first wrong answer, if there was one.
func (t *traffic) wrongBytes() error {
	for _, r := range slices.Concat(t.fetches, t.restores, t.stores) {
		if errors.Is(r.err, load.ErrWrongBytes) {
			return r.err
		}
	}
	return nil
}

func (t *traffic) acknowledged() (files []load.File) {
	for _, s := range t.stores {
		if s.err == nil {
			files = append(files, s.file)
		}
	}
	return files
}
