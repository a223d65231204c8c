package operator

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// Files are far smaller than the chain's, since faults show in counts of
// files and shelves, and a drill's disk is small. Each mix is a path of its own:
// less than a cell a slot, less than a stripe, and many stripes.
var (
	tiny  = load.Mix{Min: 1, Max: 1 << 10}
	small = load.Mix{Min: 4 << 10, Max: 96 << 10}
	large = load.Mix{Min: 256 << 10, Max: 2 << 20}
)

// The streams of the seed that the traffic draws from.
const (
	storeStream = iota + 1
	fetchStream
	partsStream = 50 // and those after it, one for each file
)

// scrubDeadlines is the scrub's week, at the default deadline.
const scrubDeadlines = 7 * 24 * 2

// Run stores and fetches for some deadlines, reads every acknowledged file
// back, and records the run with the least that it needed to count. If settle is
// not nil, the reading waits for it, and the run's calm is what it returns.
func (o *Operators) Run(ctx context.Context, least record.Least, settle func(context.Context) record.Span) error {
	endpoints := []Endpoint{o.veteran, o.novices, o.novices}
	if o.config.Gateway != "" {
		gateway := load.NewGateway(o.config.Gateway)
		defer gateway.Close()
		endpoints = append(endpoints, gateway)
	}
	began := record.Now()
	arriving, cancel := context.WithTimeout(ctx, time.Duration(least.Deadlines)*o.Deadline())
	defer cancel()
	stores, fetches := load.NewRand(o.config.Seed, storeStream), load.NewRand(o.config.Seed, fetchStream)
	reporting, endReports := context.WithCancel(ctx)
	var traffic sync.WaitGroup
	traffic.Go(func() { o.recordReports(reporting) })
	traffic.Go(func() {
		load.Arrive(arriving, stores, o.config.Stores, func() func() { return o.nextStore(ctx, stores, endpoints) })
	})
	traffic.Go(func() {
		load.Arrive(arriving, fetches, o.config.Fetches, func() func() { return o.nextFetch(ctx, fetches, endpoints) })
	})
	traffic.Go(func() { o.useFilesInParts(ctx, time.Duration(least.Deadlines)*o.Deadline(), endpoints) })
	<-arriving.Done()
	run := record.Run{
		Span: record.Since(began), K: o.settings.Code.K, N: o.settings.Code.N,
		Deadline: o.Deadline(), Scrub: scrubDeadlines * o.Deadline(), Least: least,
	}
	if settle != nil {
		run.Calm = settle(ctx)
	}
	endReports()
	traffic.Wait()
	o.config.Record.Write(record.Record{Runs: []record.Run{run}})
	return o.readBack(ctx)
}

// Acked returns the files acknowledged so far, oldest first.
func (o *Operators) Acked() []load.File {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clip(o.acked)
}

func (o *Operators) nextStore(ctx context.Context, rng *rand.Rand, endpoints []Endpoint) func() {
	endpoint, file, again := endpoints[rng.IntN(len(endpoints))], small.File(rng), rng.Float64()
	switch dice, acked := rng.IntN(100), o.Acked(); {
	case dice < 1:
		file = large.File(rng)
	case dice < 6:
		file = load.NewFile(file.Seed, tiny.Draw(rng)-1)
	case dice < 14 && len(acked) > 0:
		file = acked[int(again*float64(len(acked)))]
	}
	return func() {
		if o.Store(ctx, endpoint, "", file) {
			o.Fetch(ctx, o.novices, file) // at once, and maybe through another keeper
		}
	}
}

func (o *Operators) nextFetch(ctx context.Context, rng *rand.Rand, endpoints []Endpoint) func() {
	endpoint, acked := endpoints[rng.IntN(len(endpoints))], o.Acked()
	var file load.File
	switch dice := rng.IntN(100); {
	case dice < 1 || len(acked) == 0:
		file = small.File(rng) // never stored
	case dice < 50:
		file = acked[load.Zipf(rng, len(acked))]
	default:
		file = acked[rng.IntN(len(acked))]
	}
	from, to := int64(0), file.Size
	if file.Size > 0 && rng.IntN(5) == 0 {
		from = rng.Int64N(file.Size)
		to = from + 1 + rng.Int64N(file.Size-from)
	}
	return func() { o.fetch(ctx, endpoint, file, from, to) }
}

func (o *Operators) readBack(ctx context.Context) error {
	const atOnce = 16
	o.mu.Lock()
	files := slices.Concat(o.acked, o.cold)
	o.mu.Unlock()
	reader, err := o.newKeepersOnly()
	if err != nil {
		return err
	}
	defer reader.Close()
	return load.Each(ctx, files, atOnce, func(ctx context.Context, _ int, file load.File) error {
		o.Fetch(ctx, reader, file)
		return ctx.Err()
	})
}
