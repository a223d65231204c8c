package scale

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// Joins starts all of a swarm's hosts at once, and times them until the keepers call them all good. The hosts
// are real, and each has an address of its own. But many share a process: see [Pack].
type Joins struct {
	Hosts, Keepers int
	// PackArgv is the command that runs [Pack.Run], without the flags that name a pack.
	PackArgv []string
}

// emptyHostsPerPack need about a core for three seconds to join, and 4,000 open files.
const emptyHostsPerPack = 750

// Run returns the time for the joins, and what the swarm then costs a keeper.
func (p Joins) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	r, err := p.newRig(b, config.DefaultSettings, 0, 0)
	if err != nil {
		return nil, err
	}
	defer func() { err = r.close(err) }()
	if err := r.start(ctx, emptyHostsPerPack, p.PackArgv); err != nil {
		return nil, err
	}
	began, peak := time.Now(), watchMemory(ctx, r.keepers[p.Keepers-1])
	if _, err := r.await(ctx, "the hosts", func(c census) bool { return c.good == p.Hosts }); err != nil {
		return nil, err
	}
	figures = []Figure{seconds("all hosts are good after", time.Since(began)), seconds("a keeper's CPU until then", r.keeperCPU())}
	atRest, err := r.atRest(ctx)
	return append(figures, atRest, mebibytes("a keeper's most memory", peak())), err
}

// members is how many of the first keepers are members of etcd, in a network with packed hosts.
const members = 3

// packedRig is a closed network with packed hosts.
type packedRig struct {
	*rig
	*Observer
	stopped []*swarm.Node // on purpose
}

func (p Joins) newRig(b Bench, s config.Settings, shelves, files int) (*packedRig, error) {
	if p.Keepers < 3 || p.Keepers > firstHost {
		return nil, fmt.Errorf("there must be 3 to %d keepers", firstHost)
	}
	r, err := newRigBy(admin.Init, b, s, p.Keepers, members)
	if err != nil {
		return nil, err
	}
	o, err := Observe(r.networkDir(), Layout{Hosts: p.Hosts, Shelves: shelves, Files: files, Seed: b.Seed, Subnet: r.block[0] - 100})
	if err != nil {
		return nil, r.close(err)
	}
	return &packedRig{rig: r, Observer: o}, nil
}

func (r *packedRig) close(failure error) error {
	r.Observer.Close()
	return r.rig.close(failure)
}

// start returns as the hosts begin to join. If they have shelves, no pack has hosts of two regions.
func (r *packedRig) start(ctx context.Context, perPack int, argv []string) error {
	l := r.layout
	r.Log.Printf("making %d hosts, with %d shelves each", l.Hosts, l.Shelves)
	for first, count := 0, 0; first < l.Hosts; first += count {
		if count = min(perPack, l.Hosts-first); l.Shelves > 0 {
			count = min(count, l.Hosts/regions-first%(l.Hosts/regions))
		}
		pack := &swarm.Node{Role: swarm.Host, Region: l.region(first), Dir: filepath.Join(r.dir, fmt.Sprint("pack-", first)), Argv: slices.Concat(argv, l.flags(), []string{
			"--network", r.networkDir(), "--first", fmt.Sprint(first), "--count", fmt.Sprint(count),
		})}
		r.hosts = append(r.hosts, pack)
		if err := errors.Join(os.Mkdir(pack.Dir, 0o700), start(pack)); err != nil {
			return err
		}
	}
	for _, pack := range r.hosts {
		var said []byte
		err := await(ctx, "the packs", func() bool {
			said, _ = os.ReadFile(pack.LogFile())
			return bytes.Contains(said, []byte(packReady)) || !pack.Running()
		})
		if err != nil || !pack.Running() {
			return errors.Join(err, fmt.Errorf("%v: %s", pack, said))
		}
	}
	if err := start(r.keepers...); err != nil {
		return err
	}
	return awaitKeepers(ctx, r.admin.Invitation())
}

// await returns the first keeper's first census that is done. It waits for two deadlines at most.
func (r *packedRig) await(ctx context.Context, what string, done func(census) bool) (census, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Duration(r.settings.Deadline))
	defer cancel()
	c, err := r.follow(ctx, 0, r.Log, func(c census) (bool, error) {
		for _, n := range slices.Concat(r.keepers, r.hosts) {
			if !n.Running() && !slices.Contains(r.stopped, n) {
				return false, fmt.Errorf("%v has died", n)
			}
		}
		return done(c), nil
	})
	if err != nil {
		return c, fmt.Errorf("wait for %s: %w", what, err)
	}
	return c, nil
}

// keeperCPU returns the mean of what they have used.
func (r *packedRig) keeperCPU() time.Duration {
	return cpuOf(r.keepers...) / time.Duration(len(r.keepers))
}

func (r *packedRig) atRest(ctx context.Context) (Figure, error) {
	rest, cpu := 3*r.settings.Deadline.Beat(), r.keeperCPU()
	err := load.Sleep(ctx, rest)
	return Figure{"a keeper's CPU at rest", 100 * float64(r.keeperCPU()-cpu) / float64(rest), "% of a core"}, err
}
