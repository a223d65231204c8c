package scale

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Idle is one host that has nothing to do but answer its keeper, at the default
// deadline and period.
type Idle struct {
	Slots int
	Size  unit.Size // of each file
	For   time.Duration
}

// Run returns what the host costs.
func (p Idle) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	r, err := newRig(b, config.DefaultSettings, 1, 1)
	if err != nil {
		return nil, err
	}
	defer func() { err = r.close(err) }()
	groups := max(1, p.Slots/filesPerGroup)
	b.Log.Printf("writing %d shelves", groups)
	if err := r.fillHosts(ctx, 1, groups, filesPerGroup, int64(p.Size)); err != nil {
		return nil, err
	}
	host, began := r.hosts[0], time.Now()
	if err := errors.Join(start(host), host.AwaitListening(ctx)); err != nil {
		return nil, err
	}
	figures = append(figures, seconds("listening after", time.Since(began)))
	peak := watchMemory(ctx, host)

	// The keeper starts again once it knows the shelves, so that all are owed a proof.
	b.Log.Print("waiting for a keeper to find every shelf, and have each proved once")
	for _, done := range []func(api.SwarmReport) bool{
		func(s api.SwarmReport) bool { return len(s.Hosts) == 1 && s.Hosts[0].Shelves == groups },
		func(s api.SwarmReport) bool { return s.ProofsChecked >= int64(groups*filesPerGroup) },
	} {
		if err := start(r.keepers[0]); err != nil {
			return figures, err
		} else if _, err := r.awaitStatus(ctx, "the keeper", done); err != nil {
			return figures, err
		}
	}
	figures = append(figures, mebibytes("memory, most until all is proved once", peak()))

	b.Log.Printf("watching it for %v", p.For)
	always := func(api.SwarmReport) bool { return true }
	before, err := r.awaitStatus(ctx, "a report", always)
	began, cpu, peak := time.Now(), host.CPU(), watchMemory(ctx, host)
	if err := errors.Join(err, load.Sleep(ctx, p.For)); err != nil {
		return figures, err
	}
	after, err := r.awaitStatus(ctx, "a report", always)
	elapsed := time.Since(began).Seconds()
	return append(figures,
		mebibytes("memory, most while idle", peak()),
		Figure{"CPU while idle", 100 * (host.CPU() - cpu).Seconds() / elapsed, "% of a core"},
		Figure{"proofs while idle", float64(after.ProofsChecked-before.ProofsChecked) / elapsed, "a second"},
	), err
}
