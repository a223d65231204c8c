package scale

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Swarm runs real keepers and packed hosts whose disks are full of small shelves. The keepers begin with no catalog,
// and rebuild it as all hosts join at once. Then a region freezes and a keeper dies. Throughout, every host
// asks about its trash; in the storm, one in a hundred answers late. Last, all keepers lose their disks.
type Swarm struct {
	Joins
	Shelves  int // on each host
	Files    int // in each group
	Deadline time.Duration
}

// fullHostsPerPack have some 15,000 connections in a storm.
const fullHostsPerPack = 125

// Run returns how long each step took, what it cost a keeper, and what it cost honest hosts and operators.
func (p Swarm) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	if p.Shelves < 1 || p.Keepers < members+2 {
		return nil, errors.New("there must be a shelf on each host, and at least 5 keepers")
	}
	settings := config.DefaultSettings
	settings.Deadline = unit.Duration(p.Deadline)
	r, err := p.newRig(b, settings, p.Shelves, p.Files)
	if err != nil {
		return nil, err
	}
	defer func() { err = r.close(err) }()
	if err := r.start(ctx, fullHostsPerPack, append(slices.Clip(p.PackArgv), "--trash")); err != nil {
		return nil, err
	}
	for _, step := range []func(context.Context) ([]Figure, error){r.recoverCatalog, r.loseRegion, r.loseKeepers} {
		more, err := step(ctx)
		if figures = append(figures, more...); err != nil {
			return figures, err
		}
	}
	return figures, nil
}

// recoverCatalog follows the keepers from an empty catalog to the end of their wait.
func (r *packedRig) recoverCatalog(ctx context.Context) (figures []Figure, _ error) {
	l, n := r.layout, r.settings.Code.N
	began, peak := time.Now(), watchMemory(ctx, r.keepers[members])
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
		seconds("first catalog: all hosts are good after", joined), seconds("first catalog: every seat is back after", time.Since(began)),
		seconds("first catalog: a keeper's CPU until then", r.keeperCPU()), mebibytes("first catalog: a keeper's most memory", peak()),
	}
	// The hosts have no tally, so only the admin can say that none is missing.
	if _, err := r.admin.EndWait(ctx, true); err != nil {
		return figures, err
	} else if _, err := r.await(ctx, "the end of the scan", func(c census) bool { return c.Complete }); err != nil {
		return figures, err
	}
	seats, err := r.Seats(ctx, 1)
	return append(figures, Figure{"first catalog: seats that changed hands", float64(seats.Healed + seats.Robbed + seats.Missing), ""}), err
}

// loseRegion freezes a region and kills a keeper, while an operator stores and fetches, and waits until all has healed.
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
	began, cpu, peak := time.Now(), r.keeperCPU(), watchMemory(ctx, r.keepers[members])
	operating, stop := context.WithCancel(ctx)
	var operators errgroup.Group
	var served []Figure
	operators.Go(func() (err error) {
		served, err = r.Operate(operating, Traffic{Stores: 2, Fetches: 10}, io.Discard)
		return err
	})
	var worst census
	_, err = r.await(ctx, "the healing", func(c census) bool {
		worst.took, worst.Moving, worst.slowAndSilent = max(worst.took, c.took), max(worst.Moving, c.Moving), max(worst.slowAndSilent, c.slowAndSilent)
		return c.seatsLost == 0 && c.SlotsLost == 0
	})
	figures = append(figures,
		Figure{"storm: healed after", float64(time.Since(began)) / float64(r.settings.Deadline), "deadlines"},
		Figure{"storm: most moves at once", float64(worst.Moving) / float64(r.layout.Hosts), "for each host"},
		seconds("storm: a keeper's CPU", r.keeperCPU()-cpu), mebibytes("storm: a keeper's most memory", peak()), seconds("storm: slowest status", worst.took),
		Figure{"storm: most slow hosts shown as silent", float64(worst.slowAndSilent), ""})
	stop()
	err = errors.Join(err, operators.Wait())
	if figures = append(figures, served...); err != nil {
		return figures, err
	}
	seats, err := r.Seats(ctx, 1)
	return append(figures, Figure{"storm: seats healed", float64(seats.Healed), ""}, Figure{"storm: seats robbed or missing", float64(seats.Robbed + seats.Missing), ""}), err
}

// loseKeepers empties every keeper's disk while the hosts run on, and so keep their tallies. One more pack freezes, to leave something to repair.
func (r *packedRig) loseKeepers(ctx context.Context) (figures []Figure, err error) {
	r.Log.Print("emptying the keepers' disks")
	for _, keeper := range r.keepers {
		err = errors.Join(err, keeper.Kill(), os.RemoveAll(keeper.DataDir()))
		keeper.Argv = append(keeper.Argv, "--restored")
	}
	began, cpu := time.Now(), r.keeperCPU()
	if err := errors.Join(err, r.hosts[len(r.hosts)-1].Pause(), start(r.keepers...)); err != nil {
		return nil, err
	}
	finding, stop := context.WithTimeout(ctx, 2*time.Duration(r.settings.Deadline))
	defer stop()
	if err := r.Find(finding, r.Log); err != nil {
		return nil, err
	}
	figures = []Figure{seconds("lost catalog: every file can be looked up after", time.Since(began)), seconds("lost catalog: a keeper's CPU until then", r.keeperCPU()-cpu)}
	_, err = r.await(ctx, "repair", func(c census) bool { return c.Moving > 0 })
	return append(figures, seconds("lost catalog: repair has begun after", time.Since(began))), err
}
