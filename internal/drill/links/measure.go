package links

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

const (
	fileSize = int64(256 * unit.KiB)
	// library is how many files the fetches choose among.
	library = 120
	// warmUp is how long the traffic runs before any of it is timed.
	warmUp = 5 * time.Second
	// fetchedBack is the most of a case's acknowledged files that it reads again.
	fetchedBack = 150
	// Calls a second. Each command costs a process and its handshakes.
	gatewayFetches, gatewayStores, commandFetches, commandStores = 6, 3, 2, 1
)

// workload is the traffic of a case with a fault. Fetches and stores are each made
// both through a long-lived gateway and by fresh commands.
type workload struct{ fetches, stores, longPut bool }

// caller makes one kind of call at random moments, and times each by when it began.
type caller struct {
	name         string
	perSecond    float64
	call         func(context.Context, load.File) error
	calm, struck load.Latencies
}

func (c *caller) spread() string {
	return fmt.Sprintf("median %d, slowest %d of %d", c.struck.Percentile(50).Milliseconds(), c.struck.Percentile(100).Milliseconds(), c.struck.Len())
}

type measured struct {
	fetches, stores []*caller
	put             pace
}

// phases are when the calm begins, when the fault strikes, and when the last call may begin.
type phases struct{ calm, fault, end time.Time }

// measure runs a workload through a calm and then a fault, which may go on until its context ends.
// It fails if any call does, or if a sample of the acknowledged files does not come back.
func (s *stage) measure(ctx context.Context, w workload, fault func(context.Context) error) (m measured, err error) {
	var stored []load.File
	var put *longPut
	if w.fetches {
		stored = sized(unit.Size(fileSize)).Files(s.rng, library)
		if err := s.fill(ctx, stored); err != nil {
			return m, err
		}
	}
	if w.longPut {
		if put, err = s.newLongPut(); err != nil {
			return m, err
		}
		defer os.RemoveAll(put.dir)
	}
	o, err := s.newOperator(ctx)
	if err != nil {
		return m, err
	}
	if w.fetches {
		m.fetches = []*caller{{name: "long-lived fetch", perSecond: gatewayFetches, call: o.Fetch}, {name: "fresh fetch", perSecond: commandFetches, call: s.getCommand}}
	}
	var acked ackedFiles
	if w.stores {
		m.stores = []*caller{
			{name: "long-lived store", perSecond: gatewayStores, call: acked.by(o.Store)},
			{name: "fresh store", perSecond: commandStores, call: acked.by(s.putCommand)},
		}
	}

	calm := time.Now().Add(warmUp)
	at := phases{calm, calm.Add(s.Calm), calm.Add(s.Calm + s.For)}
	all, running := errgroup.WithContext(ctx)
	for _, c := range m.fetches {
		rng := load.NewRand(s.rng.Uint64(), 0)
		all.Go(func() error {
			return c.run(running, rng, at, func() load.File { return stored[load.Zipf(rng, len(stored))] })
		})
	}
	for _, c := range m.stores {
		rng := load.NewRand(s.rng.Uint64(), 0)
		all.Go(func() error {
			return c.run(running, rng, at, func() load.File { return load.NewFile(rng.Uint64(), fileSize) })
		})
	}
	if put != nil {
		all.Go(func() (err error) { m.put, err = put.run(running, at, &acked); return err })
	}
	all.Go(func() error {
		if err := load.Sleep(running, time.Until(at.fault)); err != nil {
			return err
		}
		ctx, cancel := context.WithDeadline(running, at.end)
		defer cancel()
		return fault(ctx)
	})
	if err := all.Wait(); err != nil {
		return m, err
	}
	return m, s.fetchBack(ctx, acked.files)
}

// run makes calls until the end, and waits for the last of them. One that the fault strikes on its way counts as struck.
func (c *caller) run(ctx context.Context, rng *rand.Rand, at phases, next func() load.File) error {
	return arrive(ctx, rng, c.perSecond, at.end, func() func(context.Context) error {
		f := next()
		return func(ctx context.Context) error {
			began := time.Now()
			if err := c.call(ctx, f); err != nil {
				return fmt.Errorf("%s, %.1f s after the fault: %w", c.name, began.Sub(at.fault).Seconds(), err)
			}
			if ended := time.Now(); ended.After(at.fault) {
				c.struck.Add(ended.Sub(began))
			} else if began.After(at.calm) {
				c.calm.Add(ended.Sub(began))
			}
			return nil
		}
	})
}

// arrive is [load.Arrive] until a given time, or until a job fails.
func arrive(ctx context.Context, rng *rand.Rand, perSecond float64, until time.Time, next func() func(context.Context) error) (first error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	arriving, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	var failed sync.Once
	load.Arrive(arriving, rng, perSecond, func() func() {
		job := next()
		return func() {
			if err := job(ctx); err != nil {
				failed.Do(func() { first = err; stop() })
			}
		}
	})
	return first
}

func (s *stage) getCommand(ctx context.Context, f load.File) error {
	var got bytes.Buffer
	get := s.swarm.Command(ctx, "get", f.CID)
	get.Stdout = &got
	if _, err := swarm.Run(get); err != nil {
		return err
	}
	return f.Check(&got)
}

func (s *stage) putCommand(ctx context.Context, f load.File) error {
	path := filepath.Join(s.swarm.Dir, f.CID)
	defer os.Remove(path)
	if err := f.WriteFile(path); err != nil {
		return err
	}
	var list strings.Builder
	put := s.swarm.Command(ctx, "put", path)
	put.Stdout = &list
	if _, err := swarm.Run(put); err != nil {
		return err
	} else if !strings.HasPrefix(list.String(), f.CID+"  ") {
		return fmt.Errorf("%w: put listed %s as %q", load.ErrWrongBytes, f.CID, list.String())
	}
	return nil
}

// ackedFiles collects the files whose stores were acknowledged. It is safe for concurrent use.
type ackedFiles struct {
	mu    sync.Mutex
	files []load.File
}

func (a *ackedFiles) add(f load.File) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.files = append(a.files, f)
}

// by returns store, changed to add the files that it stores.
func (a *ackedFiles) by(store func(context.Context, load.File) error) func(context.Context, load.File) error {
	return func(ctx context.Context, f load.File) (err error) {
		if err = store(ctx, f); err == nil {
			a.add(f)
		}
		return err
	}
}

// fetchBack checks a sample of files through the swarm's own gateway.
func (s *stage) fetchBack(ctx context.Context, files []load.File) error {
	s.rng.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	gateway := load.NewGateway(s.swarm.Gateway)
	return load.Each(ctx, files[:min(len(files), fetchedBack)], 16, func(ctx context.Context, _ int, f load.File) error { return gateway.Fetch(ctx, f) })
}
