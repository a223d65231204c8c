package scale

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Joins starts all of a swarm's hosts at once, and times them until the keepers call them all good. The hosts
// are real, and each has an address of its own. But many share a process, and their disks are in memory.
type Joins struct {
	Hosts, Keepers int
	// PackArgv is the command that runs [Pack.Run], without the flags that name a pack.
	PackArgv []string
}

// hostsPerPack need about a core for three seconds to join, and 4,000 open files.
const hostsPerPack = 750

// Run returns the time for the joins, and what the swarm then costs a keeper.
func (p Joins) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	if p.Hosts < 1 || p.Hosts > maxPackedHosts || p.Keepers < 3 || p.Keepers > firstHost {
		return nil, fmt.Errorf("there must be 1 to %d hosts, and 3 to %d keepers", maxPackedHosts, firstHost)
	}
	r, err := newRig(b, config.DefaultSettings, p.Keepers, 3)
	if err != nil {
		return nil, err
	}
	defer func() { err = r.close(err) }()
	if err := start(r.keepers...); err != nil {
		return nil, err
	} else if _, err := r.awaitStatus(ctx, "the keepers", func(s api.SwarmReport) bool { return s.Keepers == p.Keepers }); err != nil {
		return nil, err
	}

	r.Log.Printf("starting %d hosts", p.Hosts)
	began, peak := time.Now(), watchMemory(ctx, r.keepers[0])
	if err := p.startPacks(r); err != nil {
		return nil, err
	} else if err := p.awaitGood(ctx, r); err != nil {
		return nil, err
	}
	each := time.Duration(p.Keepers)
	figures = []Figure{seconds("all hosts are good after", time.Since(began)), seconds("a keeper's CPU until then", cpuOf(r.keepers...)/each)}

	const rest = 15 * time.Second
	cpu := cpuOf(r.keepers...)
	if err := load.Sleep(ctx, rest); err != nil {
		return figures, err
	}
	atRest := Figure{"a keeper's CPU at rest", 100 * float64((cpuOf(r.keepers...)-cpu)/each) / float64(rest), "% of a core"}
	return append(figures, atRest, mebibytes("a keeper's most memory", peak())), nil
}

func (p Joins) startPacks(r *rig) error {
	for first := 0; first < p.Hosts; first += hostsPerPack {
		pack := &swarm.Node{Role: swarm.Host, Dir: filepath.Join(r.dir, fmt.Sprint("pack-", first)), Argv: slices.Concat(p.PackArgv, []string{
			"--join", filepath.Join(r.dir, "network", "guest-invitation.txt"),
			"--subnet", fmt.Sprint(r.block[0] - 100), "--first", fmt.Sprint(first), "--count", fmt.Sprint(min(hostsPerPack, p.Hosts-first)),
		})}
		r.hosts = append(r.hosts, pack)
		if err := os.Mkdir(pack.Dir, 0o700); err != nil {
			return err
		}
	}
	return start(r.hosts...)
}

// awaitGood asks seldom, since a report of 40,000 hosts is itself work.
func (p Joins) awaitGood(ctx context.Context, r *rig) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(r.settings.Deadline))
	defer cancel()
	for good := 0; good < p.Hosts; r.Log.Printf("%d hosts are good", good) {
		if err := load.Sleep(ctx, r.settings.Deadline.Beat()); err != nil {
			return fmt.Errorf("wait for the hosts: %w", err)
		} else if slices.ContainsFunc(slices.Concat(r.keepers, r.hosts), func(n *swarm.Node) bool { return !n.Running() }) {
			return errors.New("a keeper or a pack of hosts has died")
		}
		report, _ := api.Status.Do(ctx, r.client, r.peer(0), rpc.None{})
		good = len(slices.DeleteFunc(report.Hosts, func(h api.HostReport) bool { return h.Standing != api.Good }))
	}
	return nil
}
