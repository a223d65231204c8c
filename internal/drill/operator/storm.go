package operator

import (
	"cmp"
	"context"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// Fill stores files, and records nothing. It offers each again while the swarm
// is busy or unavailable, until the timeout.
func Fill(ctx context.Context, endpoint Endpoint, files []load.File, atOnce int, timeout time.Duration, log *log.Logger) error {
	var stored, refused atomic.Int64
	began := time.Now()
	err := load.Each(ctx, files, atOnce, func(ctx context.Context, _ int, file load.File) error {
		file = file.Named()
		for first := time.Now(); ; load.Sleep(ctx, time.Second) {
			err := file.CheckAck(endpoint.Put(ctx, file))
			if err == nil {
				break
			} else if code := client.CodeOf(err); code != client.Busy && code != client.Unavailable || ctx.Err() != nil || time.Since(first) > timeout {
				return err
			} else if n := refused.Add(1); n&(n-1) == 0 { // ever more rarely
				log.Printf("refusal %d: %v", n, err)
			}
		}
		if n := stored.Add(1); n%int64(max(1000, len(files)/50)) == 0 {
			log.Printf("%d of %d files stored", n, len(files))
		}
		return nil
	})
	log.Printf("%d files stored in %v, after %d refusals", stored.Load(), time.Since(began).Round(time.Second), refused.Load())
	return err
}

// The streams of the seed that a storm's traffic draws from.
const (
	zipfStream = iota + 4
	offerStream
	restoreStream // and up, one for each restore
)

// StormTraffic is what operators do to a filled swarm while its service is timed.
// Unlike [Operators.Run] it speaks only through endpoints, so it suits any version of the product.
type StormTraffic struct {
	Archive []load.File // that the swarm holds
	Seed    uint64
	Record  *record.Writer

	// Endpoint stands for the many operators who each do a little. Through it come
	// fetches by Zipf's law, and stores that are each offered once.
	Endpoint            Endpoint
	Fetches, FetchBytes float64 // a second, counted either way
	FetchMax            int64   // the largest file that they ask for
	FetchTimeout        time.Duration
	Stores              float64 // a second
	StoreMix            load.Mix
	Stored              func(load.File) // if not nil, hears of each acknowledgement

	// Restores each fetch the whole archive, over and over, as fast as their links allow.
	Restores       []*Restore
	RestoreTimeout time.Duration // with one file; zero for no limit
}

// Restore is one operator's endpoint, which counts the bytes that come through it.
type Restore struct {
	Endpoint
	Name     string
	received atomic.Int64
}

// Get implements [Endpoint].
func (r *Restore) Get(ctx context.Context, file load.File, from, to int64, w io.Writer) error {
	return r.Endpoint.Get(ctx, file, from, to, counter{w, &r.received})
}

type counter struct {
	w     io.Writer
	total *atomic.Int64
}

func (c counter) Write(p []byte) (int, error) {
	c.total.Add(int64(len(p)))
	return c.w.Write(p)
}

// NoteRestores records how much each restore has received, of unfinished files too.
func (t *StormTraffic) NoteRestores() {
	for _, r := range t.Restores {
		t.Record.Write(record.Record{Readings: []record.Reading{{At: record.Now(), Meter: record.Restored, Of: r.Name, Value: r.received.Load()}}})
	}
}

// Play makes the traffic until ctx ends. It then lets the last of the Zipf fetches
// finish, or the slowest would never be counted.
func (t *StormTraffic) Play(ctx context.Context) {
	var traffic sync.WaitGroup
	traffic.Go(func() { t.fetch(ctx) })
	traffic.Go(func() { t.store(ctx) })
	for i, r := range t.Restores {
		traffic.Go(func() { t.restore(ctx, r, load.NewRand(t.Seed, restoreStream+uint64(i))) })
	}
	traffic.Wait()
}

func (t *StormTraffic) fetch(ctx context.Context) {
	files := slices.DeleteFunc(slices.Clone(t.Archive), func(f load.File) bool { return f.Size > t.FetchMax })
	if len(files) == 0 {
		return
	}
	const draws = 10_000
	rng, meanSize := load.NewRand(t.Seed, zipfStream), 0.0 // as popularity weighs it
	for range draws {
		meanSize += float64(files[load.Zipf(rng, len(files))].Size) / draws
	}
	load.Arrive(ctx, rng, t.Fetches+t.FetchBytes/meanSize, func() func() {
		file := files[load.Zipf(rng, len(files))]
		return func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), t.FetchTimeout)
			defer cancel()
			fetch(ctx, t.Record, t.Endpoint, file.Named(), record.Fetch{Length: file.Size})
		}
	})
}

func (t *StormTraffic) store(ctx context.Context) {
	// The files must be new to a reused swarm, even under the same seed.
	rng := load.NewRand(t.Seed, offerStream+uint64(len(t.Archive))<<32)
	load.Arrive(ctx, rng, t.Stores, func() func() {
		file := t.StoreMix.File(rng)
		return func() {
			if store(ctx, t.Record, t.Endpoint, file, record.Store{}) && t.Stored != nil {
				t.Stored(file)
			}
		}
	})
}

func (t *StormTraffic) restore(ctx context.Context, endpoint Endpoint, rng *rand.Rand) {
	const atOnce = 2 // so that the link is not idle between files
	for ctx.Err() == nil {
		load.Each(ctx, rng.Perm(len(t.Archive)), atOnce, func(ctx context.Context, _, i int) error {
			file := t.Archive[i].Named()
			limited, cancel := context.WithTimeout(ctx, cmp.Or(t.RestoreTimeout, math.MaxInt64))
			defer cancel()
			if !fetch(limited, t.Record, endpoint, file, record.Fetch{Restore: true, Length: file.Size}) {
				load.Sleep(ctx, time.Second)
			}
			return nil
		})
	}
}
