// Package promises runs a swarm under load, injects faults from a seed, and
// keeps the record from which package verdict says what promises were kept.
// The swarm is made of processes, or is simulated. A [Storm] is such a run with
// one plan of faults, on a full swarm with slow links, and is timed.
package promises

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// Options describe one run.
type Options struct {
	Swarm           swarm.Options // Keepers may be zero, for the seed to choose
	Seed            uint64
	Faults          []Kind // none means the usual ones
	Steps           []Step // nil, to draw them from Seed and Faults
	Stores, Fetches float64
	InParts         int // files that are larger than the swarm's part size
	Flood           int // stores in each wave of a flood
	Least           record.Least

	Network   *netns.Network // nil if packets cannot be dropped
	OwnMounts bool           // the process has a mount namespace of its own
	Record    *record.Writer
	Log       *slog.Logger

	// NextCode, unless zero, replaces the swarm's code before the load begins. It must have the same k and n.
	NextCode erasure.Code
	// Past, unless zero, is what the swarm lives through before the load begins.
	Past Past
}

// run is a swarm under test, and all that faults need to get at it.
type run struct {
	Options
	swarm    testbed
	clients  *operator.Operators
	operator config.Client
	keepers  []*node
	free     *pool
	guests   guests
	toTag    []string                // content IDs; see [run.beginSums]
	oneWide  sync.Mutex              // held by a fault that can stop the whole swarm
	oneSet   sync.Mutex              // held while the newest set has a stolen key
	atEnd    []func(context.Context) // what thieves leave to be recorded; oneSet guards it

	mu    sync.Mutex
	nodes []*node // grows with churn

	background *errgroup.Group // watches and liars, which outlast the load
	lasting    context.Context
}

// drill loads a swarm and injects the faults.
func drill(ctx context.Context, swarm testbed, o Options) (err error) {
	r := &run{Options: o, swarm: swarm}
	if err := r.meet(); err != nil {
		return err
	}
	r.clients, err = operator.Open(ctx, operator.Config{
		Client: swarm.config(), Gateway: swarm.gateway(), Dial: swarm.dial(), Seed: o.Seed, Stores: o.Stores, Fetches: o.Fetches,
		InParts: o.InParts, Record: o.Record,
	})
	if err != nil {
		return err
	}
	defer r.clients.Close()

	lasting, stop := context.WithCancel(ctx)
	r.background, r.lasting = errgroup.WithContext(lasting)
	for _, host := range r.hosts() {
		r.background.Go(func() error { return host.disk.Watch(r.lasting) })
	}
	if r.onProcesses() {
		r.background.Go(r.watchMemory)
		r.background.Go(r.watchLateness)
	}
	err = r.play(r.lasting)
	for _, note := range r.atEnd {
		note(r.lasting)
	}
	stop()
	return errors.Join(err, r.background.Wait())
}

// meet enrols the nodes that the swarm starts with.
func (r *run) meet() error {
	if err := r.readKeys(); err != nil {
		return err
	}
	for _, n := range r.swarm.nodes() {
		r.enrol(n, 0)
	}
	r.free = newPool(shuffled(load.NewRand(r.Seed, hostStream), r.hosts()))
	return nil
}

func (r *run) readKeys() (err error) {
	if err := r.swarm.readKeys(); err != nil {
		return err
	}
	r.guests = newGuests(r.swarm.admin())
	r.operator, err = config.LoadClient(r.swarm.config())
	return err
}

// enrol names a node in the record, and gives a host a ledger.
func (r *run) enrol(n *node, joined record.Time) {
	if n.name = cmp.Or(n.name, n.label); n.self != nil {
		n.name = NameOf(n.self)
	}
	switch n.role {
	case record.Keeper:
		r.keepers = append(r.keepers, n)
	case record.Host:
		if n.disk = newDisk(n.name, n.folder, r.Record); n.space > 0 {
			n.disk.ReportSizes()
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nodes = append(r.nodes, n)
	r.Record.Write(record.Record{Nodes: []record.Node{{Name: n.name, Role: n.role, Dir: n.label, Addr: n.addr.String(), NoEtcd: n.noEtcd, Joined: joined, Invitation: n.invitation, Side: n.side, Space: n.space}}})
}

func (r *run) allNodes() []*node {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.nodes)
}

// hosts returns every host that has joined, dead or alive.
func (r *run) hosts() []*node {
	return slices.DeleteFunc(r.allNodes(), func(n *node) bool { return n.role != record.Host })
}

// steps returns the run's plan of faults.
func (r *run) steps() []Step {
	if r.Steps != nil {
		return r.Steps
	}
	kinds := r.Faults
	if len(kinds) == 0 {
		kinds = usualKinds()
	}
	return plan(r.Seed, slices.DeleteFunc(slices.Clone(kinds), r.cannot), r.Least.Deadlines)
}

// play runs the load and the plan together.
func (r *run) play(ctx context.Context) error {
	if r.NextCode != (erasure.Code{}) {
		if err := r.changeCode(ctx); err != nil {
			return err
		}
	}
	steps := r.steps()
	if underSums(steps) {
		if err := r.beginSums(ctx); err != nil {
			return err
		}
	}
	if r.Past != (Past{}) {
		if err := r.liveThroughPast(ctx); err != nil {
			return err
		}
	}
	work, ctx := errgroup.WithContext(ctx)
	var striking sync.WaitGroup
	for _, step := range steps {
		striking.Add(1)
		work.Go(func() error {
			defer striking.Done()
			s := &strike{run: r, ctx: ctx, kind: step.Kind.Name, rng: load.NewRand(r.Seed, step.Stream)}
			s.sleep(time.Duration(step.At * float64(s.deadline())))
			if step.Kind.wide {
				r.oneWide.Lock()
				defer r.oneWide.Unlock()
			}
			return s.carryOut(step.Kind.inject)
		})
	}
	lastEnded := make(chan record.Time, 1)
	go func() {
		striking.Wait()
		lastEnded <- record.Now()
	}()
	work.Go(func() error {
		return r.clients.Run(ctx, r.Least, func(ctx context.Context) record.Span { return r.settle(ctx, <-lastEnded) })
	})
	return work.Wait()
}

func (r *run) onProcesses() bool { return r.swarm.lacks(kernel) == "" }

// cannot reports whether this machine or swarm rules a kind of fault out.
func (r *run) cannot(kind Kind) bool {
	if why := r.swarm.lacks(kind.needs); why != "" {
		r.Log.Info("leaving out a fault", "kind", kind.Name, "why", why)
		return true
	}
	return kind.needs&threeKeepers != 0 && len(r.keepers) < 3
}

// watchMemory records each rise in a node's memory.
func (r *run) watchMemory() error {
	const step = 8 << 20
	peaks := map[*node]int64{}
	for load.Sleep(r.lasting, 250*time.Millisecond) == nil {
		for _, n := range r.allNodes() {
			if bytes := n.Memory(); bytes > 0 && (peaks[n] == 0 || bytes/step > peaks[n]/step) {
				peaks[n] = bytes
				r.Record.Write(record.Record{Memory: []record.Memory{{At: record.Now(), Node: n.name, Bytes: bytes}}})
			}
		}
	}
	return nil
}

// watchLateness records each rise in how late the drill's own timers fire. A drill that
// is short of processor misdates what it sees, so a reader of its verdict needs to know.
func (r *run) watchLateness() error {
	const every = 20 * time.Millisecond
	var worst time.Duration
	for began := time.Now(); load.Sleep(r.lasting, every) == nil; began = time.Now() {
		if late := time.Since(began) - every; late > worst {
			worst = late
			r.Record.Write(record.Record{Delays: []record.Delay{{At: record.Now(), Late: late}}})
		}
	}
	return nil
}
