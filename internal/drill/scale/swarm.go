package scale

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Swarm runs real keepers and packed hosts whose disks are full of small shelves. The keepers begin with no catalog,
// and rebuild it as all hosts join at once. Then a region freezes and a keeper dies. Throughout, every host
// asks about its trash; in the storm, one in a hundred answers late.
type Swarm struct {
	Joins
	Shelves  int // on each host
	Deadline time.Duration
}

// fullHostsPerPack have some 15,000 connections in a storm.
const fullHostsPerPack = 125

// Run returns how long each step took, what it cost a keeper, and what it cost honest hosts and operators.
func (p Swarm) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	if p.Shelves < 1 || p.Keepers < 4 {
		return nil, errors.New("there must be a shelf on each host, and at least 4 keepers")
	}
	settings := config.DefaultSettings
	settings.Deadline = unit.Duration(p.Deadline)
	r, err := p.newRig(b, settings, p.Shelves)
	if err != nil {
		return nil, err
	}
	defer func() { err = r.close(err) }()
	if err := r.start(ctx, fullHostsPerPack, append(slices.Clip(p.PackArgv), "--trash")); err != nil {
		return nil, err
	}
	if figures, err = r.recoverCatalog(ctx); err != nil {
		return figures, err
	}
	more, err := r.loseRegion(ctx)
	return append(figures, more...), err
}

// recoverCatalog follows the keepers from an empty catalog to the end of their wait.
func (r *packedRig) recoverCatalog(ctx context.Context) (figures []Figure, _ error) {
	l, n := r.layout, r.settings.Code.N
	began, peak := time.Now(), watchMemory(ctx, r.keepers[0])
	var joined time.Duration
	_, err := r.await(ctx, "the catalog", func(c census) bool {
		if joined == 0 && c.good == l.Hosts {
			joined = time.Since(began)
		}
		return joined != 0 && c.seats == l.groups(n)*n
	})
	if err != nil {
		return nil, err
	}
	figures = []Figure{
		seconds("lost catalog: all hosts are good after", joined), seconds("lost catalog: every seat is back after", time.Since(began)),
		seconds("lost catalog: a keeper's CPU until then", r.keeperCPU()), mebibytes("lost catalog: a keeper's most memory", peak()),
	}
	// The hosts have no tally, so only the admin can say that none is missing.
	if _, err := r.admin.EndWait(ctx, true); err != nil {
		return figures, err
	} else if _, err := r.await(ctx, "the end of the scan", func(c census) bool { return c.Complete }); err != nil {
		return figures, err
	}
	seats, err := r.Seats(ctx, 1)
	return append(figures, Figure{"lost catalog: seats that changed hands", float64(seats.Healed + seats.Robbed + seats.Missing), ""}), err
}

// loseRegion freezes a region and kills a keeper, while an operator looks files up, and waits until all has healed.
func (r *packedRig) loseRegion(ctx context.Context) (figures []Figure, err error) {
	atRest, err := r.atRest(ctx)
	if err != nil {
		return nil, err
	}
	calm, err := r.census(ctx, 0)
	if err != nil {
		return nil, err
	}
	figures = []Figure{atRest, seconds("status", calm.took)}

	r.Log.Printf("freezing %s, and killing a keeper", lostRegion)
	for _, pack := range r.hosts {
		if pack.Region == lostRegion {
			err = errors.Join(err, pack.Pause())
		}
	}
	r.stopped = r.keepers[len(r.keepers)-1:]
	if err := errors.Join(err, r.stopped[0].Kill()); err != nil {
		return figures, err
	}
	began, cpu, peak, failedCalls := time.Now(), r.keeperCPU(), watchMemory(ctx, r.keepers[0]), r.keepLookingUp(ctx)
	var worst census
	_, err = r.await(ctx, "the healing", func(c census) bool {
		worst.took, worst.Moving, worst.slowAndSilent = max(worst.took, c.took), max(worst.Moving, c.Moving), max(worst.slowAndSilent, c.slowAndSilent)
		return c.seatsLost == 0 && c.SlotsLost == 0
	})
	figures = append(figures,
		Figure{"storm: healed after", float64(time.Since(began)) / float64(r.settings.Deadline), "deadlines"},
		Figure{"storm: most moves at once", float64(worst.Moving) / float64(r.layout.Hosts), "for each host"},
		seconds("storm: a keeper's CPU", r.keeperCPU()-cpu), mebibytes("storm: a keeper's most memory", peak()), seconds("storm: slowest status", worst.took),
		Figure{"storm: most slow hosts shown as silent", float64(worst.slowAndSilent), ""}, Figure{"storm: an operator's calls that failed", float64(failedCalls()), ""})
	if err != nil {
		return figures, err
	}
	seats, err := r.Seats(ctx, 1)
	return append(figures, Figure{"storm: seats healed", float64(seats.Healed), ""}, Figure{"storm: seats robbed or missing", float64(seats.Robbed + seats.Missing), ""}), err
}

// keepLookingUp makes ten calls a second to the first keeper, until failed is called.
func (r *packedRig) keepLookingUp(ctx context.Context) (failed func() int64) {
	arriving, stop := context.WithCancel(ctx)
	var failures atomic.Int64
	done, rng := make(chan struct{}), load.NewRand(r.Seed+5, 0)
	go func() {
		defer close(done)
		load.Arrive(arriving, rng, 10, func() func() {
			number := rng.IntN(r.layout.groups(r.settings.Code.N))
			return func() {
				ctx, cancel := context.WithTimeout(ctx, 20*time.Second) // as a client allows
				defer cancel()
				if holders, err := r.holders(ctx, 0, number, 1); err != nil || slices.Max(holders) < 0 {
					failures.Add(1)
				}
			}
		})
	}()
	return func() int64 {
		stop()
		<-done
		return failures.Load()
	}
}
