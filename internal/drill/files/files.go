// Package files times storing and fetching on a healthy swarm.
package files

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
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
	Wall         time.Duration
	Median, P99  time.Duration // of one file
	CPU          time.Duration // see [Target.CountCPU]
	ClientMemory int64         // peak resident bytes, where the client is a process of its own
}

func (r Result) String() string {
	seconds, bytes := r.Wall.Seconds(), float64(r.Bytes)
	line := fmt.Sprintf("%-12s %7.1f files/s %7.1f MB/s  p50 %7.1f ms  p99 %5d ms", r.Name+":",
		float64(r.Files)/seconds, bytes/1e6/seconds, r.Median.Seconds()*1e3, r.P99.Milliseconds())
	if r.CPU > 0 {
		line += fmt.Sprintf(" %6.1f CPU-s %6.1f CPU-s/GB", r.CPU.Seconds(), r.CPU.Seconds()/(bytes/1e9))
	}
	if r.ClientMemory > 0 {
		line += fmt.Sprintf("  client peak %d MiB", r.ClientMemory/int64(unit.MiB))
	}
	return line
}

// Run stores fresh files, then fetches and checks them. Any refusal is an error.
func (c Case) Run(ctx context.Context, t Target, rng *rand.Rand) ([]Result, error) {
	files := load.Mix{Min: int64(c.Size), Max: int64(c.Size)}.Files(rng, c.Count)
	stored, err := c.time(ctx, t, "store", files, t.Store)
	if err != nil {
		return nil, err
	} else if t.Fetch == nil {
		return []Result{stored}, nil
	}
	// In the order of storing, neighbours would share their hosts.
	rng.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	fetched, err := c.time(ctx, t, "fetch", files, t.Fetch)
	return []Result{stored, fetched}, err
}

func (c Case) time(ctx context.Context, t Target, verb string, files []load.File, do func(context.Context, load.File) error) (Result, error) {
	var latencies load.Latencies
	usedCPU, start := t.CountCPU(), time.Now()
	err := load.Each(ctx, files, c.AtOnce, func(ctx context.Context, _ int, f load.File) error {
		start := time.Now()
		defer func() { latencies.Add(time.Since(start)) }()
		return do(ctx, f)
	})
	wall := time.Since(start)
	cpu, uncounted := usedCPU()
	return Result{
		Name: c.Name + " " + verb, Files: len(files), Bytes: load.TotalSize(files),
		Wall: wall, Median: latencies.Percentile(50), P99: latencies.Percentile(99), CPU: cpu,
	}, cmp.Or(err, uncounted)
}
