package scale

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Traffic is how many requests operators make in a second.
type Traffic struct{ Stores, Fetches float64 }

// The kinds of request that are timed apart. A store needs every host of its group, so one that is late by design says nothing of the keepers.
const (
	promptStore = "store"
	lateStore   = "store-with-late-host"
	plainFetch  = "fetch"
	readBack    = "read-back"
)

var storeMix = load.Mix{Min: 4 << 10, Max: 256 << 10}

// Operate stores new files and reads them back, and fetches the layout's by Zipf's law, until ctx ends. It checks every
// byte, and finds files through keepers only. For each request it writes the Unix time of its start, its kind, its seconds and any error.
func (o *Observer) Operate(ctx context.Context, t Traffic, out io.Writer) ([]Figure, error) {
	c, err := o.census(ctx, 0)
	if err != nil {
		return nil, err
	}
	late := map[identity.ID]bool{}
	for _, h := range c.Hosts {
		late[h.ID] = isSlow(o.numbers[h.Addr])
	}
	endpoint, err := operator.OpenClient(filepath.Join(o.network, "operator.toml"), client.WithKeepersOnly())
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	times := &requestTimes{out: out}
	// Requests outlive ctx, or the slowest would never be counted.
	request := func(do func(context.Context) (kind string, _ error)) error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), o.set.Deadline.Grace())
		defer cancel()
		began := time.Now()
		kind, err := do(ctx)
		times.add(kind, began, err)
		return err
	}
	fetch := func(kind string, file load.File) {
		_ = request(func(ctx context.Context) (string, error) {
			var got bytes.Buffer
			if err := endpoint.Get(ctx, file, 0, file.Size, &got); err != nil {
				return kind, err
			}
			return kind, file.Check(&got)
		})
	}
	store := func(file load.File) {
		err := request(func(ctx context.Context) (string, error) {
			ack, err := endpoint.Put(ctx, file)
			for _, host := range ack.Hosts {
				if late[identity.ID(host)] {
					return lateStore, file.CheckAck(ack, err)
				}
			}
			return promptStore, file.CheckAck(ack, err)
		})
		if err == nil {
			fetch(readBack, file)
		}
	}
	var traffic sync.WaitGroup
	stores, fetches := load.NewRand(rand.Uint64(), 0), load.NewRand(o.layout.Seed+5, 0) // The files must be new, even to a swarm that has had this traffic.
	traffic.Go(func() {
		load.Arrive(ctx, stores, t.Stores, func() func() {
			file := storeMix.File(stores)
			return func() { store(file) }
		})
	})
	load.Arrive(ctx, fetches, t.Fetches, func() func() {
		number := load.Zipf(fetches, o.layout.groups(o.set.Code.N))
		return func() { fetch(plainFetch, o.layout.file(number)) }
	})
	traffic.Wait()
	return times.figures(), nil
}

// requestTimes collects how long requests took. It is safe for concurrent use.
type requestTimes struct {
	out io.Writer

	mu     sync.Mutex
	took   map[string][]time.Duration // by kind, with those that failed
	failed int
}

func (r *requestTimes) add(kind string, began time.Time, err error) {
	took, outcome := time.Since(began), "ok"
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.took == nil {
		r.took = map[string][]time.Duration{}
	}
	if r.took[kind] = append(r.took[kind], took); err != nil {
		r.failed, outcome = r.failed+1, fmt.Sprintf("%q", err)
	}
	fmt.Fprintf(r.out, "%.3f %s %.3f %s\n", float64(began.UnixMilli())/1000, kind, took.Seconds(), outcome)
}

func (r *requestTimes) figures() (figures []Figure) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, kind := range slices.Sorted(maps.Keys(r.took)) {
		took := slices.Sorted(slices.Values(r.took[kind]))
		figures = append(figures, Figure{kind + ": requests", float64(len(took)), ""}, seconds(kind+": median", took[len(took)/2]), seconds(kind+": p99", took[len(took)*99/100]))
	}
	return append(figures, Figure{"requests that failed", float64(r.failed), ""})
}
