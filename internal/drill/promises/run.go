// Package promises runs a swarm under load, injects faults from a seed, and
// keeps the record from which package verdict says what promises were kept.
package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Options describe one run.
type Options struct {
	Swarm           swarm.Options // Keepers may be zero, for the seed to choose
	Seed            uint64
	Faults          []Kind // none means all
	Stores, Fetches float64
	Least           record.Least

	Network   *netns.Network // nil if packets cannot be dropped
	OwnMounts bool           // the process has a mount namespace of its own
	Record    *record.Writer
	Log       io.Writer
}

// run is a swarm under test, and all that faults need to get at it.
type run struct {
	Options
	swarm    *swarm.Swarm
	clients  *operator.Operators
	operator config.Client
	nodes    map[*swarm.Node]*node
	hosts    []*node
	keepers  []*node
	free     *pool
	guests   guests

	background *errgroup.Group // watches and liars, which outlast the load
	lasting    context.Context
}

// node is a node of the swarm with its key and, for a host, its ledger.
type node struct {
	*swarm.Node
	name string
	self *identity.Self
	disk *ledger.Disk
}

func (n *node) peer() wire.Peer { return wire.Peer{ID: n.self.ID(), Addr: n.Addr.String()} }

// Run starts a swarm, drills it and stops it. An error means that the drill
// itself failed; whether the swarm did is for the verdict to say.
func Run(ctx context.Context, o Options) (err error) {
	o.Swarm.Keepers = cmp.Or(o.Swarm.Keepers, keepersFor(o.Seed, o.Faults))
	r := &run{Options: o}
	if r.swarm, err = swarm.Start(ctx, o.Swarm); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.swarm.Close()) }()
	if err := r.meet(); err != nil {
		return err
	}
	r.clients, err = operator.Open(ctx, operator.Config{
		Client: r.swarm.Config, Gateway: r.swarm.Gateway, Seed: o.Seed, Stores: o.Stores, Fetches: o.Fetches, Record: o.Record,
	})
	if err != nil {
		return err
	}
	defer r.clients.Close()

	lasting, stop := context.WithCancel(ctx)
	r.background, r.lasting = errgroup.WithContext(lasting)
	for _, host := range r.hosts {
		r.background.Go(func() error { return host.disk.Watch(r.lasting) })
	}
	r.background.Go(r.watchMemory)
	err = r.drill(r.lasting)
	stop()
	return errors.Join(err, r.background.Wait())
}

// meet reads the nodes' keys, and names them in the record.
func (r *run) meet() (err error) {
	if r.operator, err = config.LoadClient(r.swarm.Config); err != nil {
		return err
	}
	admin, err := config.LoadKey(filepath.Join(r.swarm.Dir, "network"))
	if err != nil {
		return err
	}
	r.guests = newGuests(admin)
	r.nodes = map[*swarm.Node]*node{}
	for _, process := range r.swarm.Nodes {
		n := &node{Node: process, name: process.String()}
		if process.Role != swarm.Gateway {
			if n.self, err = config.LoadKey(process.Dir); err != nil {
				return err
			}
			n.name = NameOf(n.self)
		}
		switch r.nodes[process] = n; process.Role {
		case swarm.Keeper:
			r.keepers = append(r.keepers, n)
		case swarm.Host:
			n.disk = newDisk(n.name, n.Dir, r.Record)
			r.hosts = append(r.hosts, n)
		}
		r.Record.Write(record.Record{Nodes: []record.Node{{Name: n.name, Role: record.Role(n.Role), Dir: filepath.Base(n.Dir)}}})
	}
	r.free = newPool(shuffled(load.NewRand(r.Seed, hostStream), r.hosts))
	return nil
}

// drill plays the load and the plan together.
func (r *run) drill(ctx context.Context) error {
	kinds := r.Faults
	if len(kinds) == 0 {
		kinds = Kinds
	}
	steps := plan(r.Seed, slices.DeleteFunc(slices.Clone(kinds), r.cannot), r.Least.Deadlines)

	work, ctx := errgroup.WithContext(ctx)
	work.Go(func() error { return r.clients.Run(ctx, r.Least) })
	var oneWide sync.Mutex
	for i, step := range steps {
		work.Go(func() error {
			s := &strike{run: r, ctx: ctx, kind: step.Name, rng: load.NewRand(r.Seed, faultStream+uint64(i))}
			s.sleep(time.Duration(step.at * float64(s.deadline())))
			if step.wide {
				oneWide.Lock()
				defer oneWide.Unlock()
			}
			return s.carryOut(step.inject)
		})
	}
	return work.Wait()
}

// cannot reports whether this machine or swarm rules a kind of fault out.
func (r *run) cannot(kind Kind) bool {
	switch {
	case kind.needs&cuts != 0 && r.Network == nil:
		fmt.Fprintf(r.Log, "leaving out %s: it takes a network namespace\n", kind.Name)
	case kind.needs&mounts != 0 && !r.OwnMounts:
		fmt.Fprintf(r.Log, "leaving out %s: it takes root, on Linux\n", kind.Name)
	default:
		return kind.needs&threeKeepers != 0 && len(r.keepers) < 3
	}
	return true
}

// watchMemory records each rise in a node's memory.
func (r *run) watchMemory() error {
	const step = 8 << 20
	peaks := map[*node]int64{}
	for load.Sleep(r.lasting, 250*time.Millisecond) == nil {
		for _, n := range r.nodes {
			if bytes := n.Memory(); bytes > 0 && (peaks[n] == 0 || bytes/step > peaks[n]/step) {
				peaks[n] = bytes
				r.Record.Write(record.Record{Memory: []record.Memory{{At: record.Now(), Node: n.name, Bytes: bytes}}})
			}
		}
	}
	return nil
}
