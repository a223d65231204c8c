// Package files times storing and fetching on a healthy swarm.
package files

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Case is a number of files of one size.
type Case struct {
	Name   string
	Count  int
	Size   unit.Size
	AtOnce int
}

func (c Case) String() string { return fmt.Sprintf("%d x %v, %d at a time", c.Count, c.Size, c.AtOnce) }

// Result is the cost of storing, or fetching, the files of one case.
type Result struct {
	Name         string
	Files        int
	Bytes        int64
	Wall, P99    time.Duration
	CPU          time.Duration // of all the product's processes, and not the drill's
	ClientMemory int64         // peak resident bytes, where the client is a process of its own
}

func (r Result) String() string {
	seconds, bytes := r.Wall.Seconds(), float64(r.Bytes)
	line := fmt.Sprintf("%-12s %7.1f files/s %7.1f MB/s  p99 %5d ms %6.1f CPU-s %6.1f CPU-s/GB", r.Name+":",
		float64(r.Files)/seconds, bytes/1e6/seconds, r.P99.Milliseconds(), r.CPU.Seconds(), r.CPU.Seconds()/(bytes/1e9))
	if r.ClientMemory > 0 {
		line += fmt.Sprintf("  client peak %d MiB", r.ClientMemory/int64(unit.MiB))
	}
	return line
}

// Run stores fresh files through the swarm's gateway, then fetches and checks
// them. Any refusal is an error.
func (c Case) Run(ctx context.Context, s *swarm.Swarm, rng *rand.Rand) ([]Result, error) {
	files := load.Mix{Min: int64(c.Size), Max: int64(c.Size)}.Files(rng, c.Count)
	gateway := load.NewGateway(s.Gateway)
	stored, err := c.time(ctx, s, "store", files, gateway.Store)
	if err != nil {
		return nil, err
	}
	// In the order of storing, neighbours would share their hosts.
	rng.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	fetched, err := c.time(ctx, s, "fetch", files, gateway.Fetch)
	return []Result{stored, fetched}, err
}

func (c Case) time(ctx context.Context, s *swarm.Swarm, verb string, files []load.File, do func(context.Context, load.File) error) (Result, error) {
	var latencies load.Latencies
	running := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *swarm.Node) bool { return !n.Running() })
	cpu, start := s.CPU(), time.Now()
	err := load.Each(ctx, files, c.AtOnce, func(ctx context.Context, _ int, f load.File) error {
		start := time.Now()
		defer func() { latencies.Add(time.Since(start)) }()
		return do(ctx, f)
	})
	for _, n := range running {
		if err == nil && !n.Running() {
			err = fmt.Errorf("%v has died, and taken its count of CPU with it", n)
		}
	}
	return Result{
		Name: c.Name + " " + verb, Files: len(files), Bytes: load.TotalSize(files),
		Wall: time.Since(start), P99: latencies.Percentile(99), CPU: s.CPU() - cpu,
	}, err
}
