package peak

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"

	"github.com/ferrowood/holdfast/internal/drill/load"
)

const (
	// peakCallers is how many stores each operator has under way while the peak is measured: as many as a put has.
	peakCallers = 32
	// readFiles is how many files the fetches choose from, by Zipf's law.
	readFiles = 500
)

// A phase is some seconds of the flood.
type phase struct {
	name                    string
	timesPeak               float64
	fetches, stores, modest calls
}

// flood offers stores at a fixed rate, whatever becomes of them. Readers share the first operator's gateway with its part of the flood.
func (s *stage) flood(ctx context.Context) (err error) {
	gateways := make([]*load.Gateway, s.Operators+1)
	for i := range gateways {
		if gateways[i], err = s.newOperator(ctx, i); err != nil {
			return err
		}
	}
	flooders, modest := gateways[:s.Operators], gateways[s.Operators]
	read := make([]load.File, readFiles)
	for i := range read {
		read[i] = s.newFile(s.Size)
	}
	if err := load.Each(ctx, read, peakCallers, func(ctx context.Context, _ int, f load.File) error { return flooders[0].Store(ctx, f) }); err != nil {
		return err
	}
	if s.Peak == 0 {
		if s.Peak, err = s.measurePeak(ctx, flooders); err != nil {
			return err
		}
	}

	phases := []*phase{{name: "no stores"}, {name: "calm", timesPeak: 0.5}, {name: "flood", timesPeak: 3}, {name: "after", timesPeak: 0.5}}
	var all sync.WaitGroup
	for _, p := range phases {
		p.stores.mayBeBusy = p.timesPeak > 1 || p.name == "after"
		offering, stop := context.WithTimeout(ctx, s.For)
		arrive := func(perSecond float64, next func(*rand.Rand) func()) {
			rng := s.newRand()
			all.Go(func() { load.Arrive(offering, rng, perSecond, func() func() { return next(rng) }) })
		}
		arrive(s.Fetches, func(rng *rand.Rand) func() {
			f := read[load.Zipf(rng, len(read))]
			return func() { p.fetches.time(ctx, flooders[0].Fetch, f) }
		})
		arrive(p.timesPeak*s.Peak, func(rng *rand.Rand) func() {
			g := flooders[rng.IntN(len(flooders))]
			return func() { p.stores.time(ctx, g.Store, s.newFile(s.Size)) }
		})
		arrive(1, func(*rand.Rand) func() { return func() { p.modest.time(ctx, modest.Store, s.newFile(s.Size)) } })
		<-offering.Done()
		stop()
	}
	all.Wait()

	for _, p := range phases {
		s.printf("%-9s fetches %v", p.name, &p.fetches)
		if p.timesPeak > 0 {
			s.printf("%-9s stores %v; %.0f served a second", p.name, &p.stores, float64(p.stores.served.Len())/s.For.Seconds())
		}
		s.printf("%-9s the modest operator's stores %v", p.name, &p.modest)
		err = errors.Join(err, p.fetches.err(), p.stores.err(), p.modest.err())
	}
	p99 := func(p *phase) float64 { return p.fetches.served.Percentile(99).Seconds() }
	s.printf("fetch p99 in the flood: %.1f times calm (bar 3); after it: %.1f", p99(phases[2])/p99(phases[1]), p99(phases[3])/p99(phases[1]))
	return err
}

func (s *stage) measurePeak(ctx context.Context, gateways []*load.Gateway) (float64, error) {
	var stores calls
	took := repeat(ctx, peakCallers*len(gateways), s.For, func(i int) { stores.time(ctx, gateways[i%len(gateways)].Store, s.newFile(s.Size)) })
	rate := float64(stores.served.Len()) / took.Seconds()
	s.printf("peak: %.0f stores a second; %v", rate, &stores)
	return rate, stores.err()
}
