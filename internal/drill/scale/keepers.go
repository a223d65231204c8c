package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/quorum"
)

// Keepers gives one keeper more proofs than it can check, and then several
// keepers as many hosts each. It takes six cores of hosts to keep one core of
// keeper busy, so each keeper is held to a share of a core. If none
// is a member, etcd runs in the drill.
//
// That load must cost no keeper its session. Then all are paused until they have
// lost them, and must get over it on the same share.
type Keepers struct {
	Proofs
	Keepers int
	Members int // of etcd, among them
	Share   float64
}

// saturated is how much of its share the idlest keeper must have used. Below
// that, the hosts set the pace, and the run says nothing of the keepers.
const saturated = 0.95

// Run returns how many times as many proofs the several keepers check.
func (p Keepers) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	var rates []float64
	for _, keepers := range []int{1, p.Keepers} {
		t, relapses, err := p.saturate(ctx, b, keepers)
		if err != nil {
			return figures, err
		}
		name, used := fmt.Sprintf("keepers=%d: ", keepers), slices.Min(t.keeperCPU)/t.seconds/p.Share
		figures = append(append(figures, t.figures(name)...),
			Figure{name + "the idlest used", 100 * used, "% of its share"},
			Figure{name + "after a pause, lost again", float64(relapses), "sessions"})
		if rates = append(rates, t.rate()); used < saturated {
			return figures, errors.New("a keeper had time to spare; lower --share, raise --hosts and --groups, or find the hosts more cores")
		}
	}
	return append(figures, Figure{fmt.Sprintf("%d keepers against one", p.Keepers), rates[1] / rates[0], "times"}), nil
}

func (p Keepers) saturate(ctx context.Context, b Bench, keepers int) (t tally, relapses int, err error) {
	standIns := max(0, 1-p.Members)
	r, err := newRig(b, p.settings(), standIns+keepers, standIns+min(p.Members, keepers))
	if err != nil {
		return t, 0, err
	}
	defer func() { err = r.close(err) }()
	if standIns > 0 {
		etcd, err := r.member(ctx, 0)
		if err != nil {
			return t, 0, err
		}
		defer etcd.stop()
		r.keepers, r.keys = r.keepers[1:], r.keys[1:]
	}
	for _, keeper := range r.keepers {
		keeper.Argv = append([]string{"env", "GOMAXPROCS=1"}, keeper.Argv...)
	}
	if err := p.start(ctx, r); err != nil {
		return t, 0, err
	}
	counting, stop := context.WithCancel(ctx)
	defer stop()
	sessions, err := r.countSessions(counting)
	if err != nil {
		return t, 0, err
	}
	err = p.rationed(ctx, r, func(ctx context.Context) (err error) {
		if t, err = p.measure(ctx, r); err == nil && sessions() != keepers {
			err = fmt.Errorf("%d sessions were lost to the keepers' own work", sessions()-keepers)
		}
		return err
	})
	if err == nil {
		relapses, err = p.interrupt(ctx, r, sessions)
	}
	return t, relapses, err
}

// interrupt pauses every keeper for two leases. It returns how many sessions are
// lost after that, and fails unless there is an end to it.
func (p Keepers) interrupt(ctx context.Context, r *rig, sessions func() int) (relapses int, err error) {
	before := sessions()
	r.Log.Print("pausing the keepers")
	for _, keeper := range r.keepers {
		err = errors.Join(err, keeper.Pause())
	}
	if err := errors.Join(err, load.Sleep(ctx, 2*r.settings.Deadline.Move())); err != nil {
		return 0, err
	}
	err = p.rationed(ctx, r, func(ctx context.Context) error {
		if err := load.Sleep(ctx, p.For); err != nil {
			return err
		}
		settled := sessions()
		if _, err := p.measure(ctx, r); err != nil || sessions() == settled {
			return err
		}
		return fmt.Errorf("%v after a pause, the keepers went on to lose %d more sessions", p.For, sessions()-settled)
	})
	return sessions() - before - len(r.keepers), err
}

// countSessions tells how many different leases etcd has had, from now until ctx ends.
func (r *rig) countSessions(ctx context.Context) (func() int, error) {
	members, err := r.members()
	if err != nil {
		return nil, err
	}
	client, err := quorum.Dial(quorum.Config{Self: r.keys[0], Members: members, Deadline: r.settings.Deadline}, nil)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	seen := map[clientv3.LeaseID]bool{}
	count := func() int {
		mu.Lock()
		defer mu.Unlock()
		// A starved member may hide a short lease, but not the one that follows it.
		for {
			if live, err := client.Leases(ctx); err == nil {
				for _, lease := range live.Leases {
					seen[lease.ID] = true
				}
				return len(seen)
			} else if load.Sleep(ctx, pollEvery) != nil {
				return len(seen)
			}
		}
	}
	go func() {
		defer client.Close()
		for load.Sleep(ctx, pollEvery) == nil {
			count()
		}
	}()
	return count, nil
}

const pollEvery = 100 * time.Millisecond

// rationed holds every keeper to its share while f runs.
func (p Keepers) rationed(ctx context.Context, r *rig, f func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	rations, ctx := errgroup.WithContext(ctx)
	for _, keeper := range r.keepers {
		rations.Go(func() error { return ration(ctx, keeper, p.Share) })
	}
	err := f(ctx)
	stop()
	return errors.Join(err, rations.Wait())
}

// ration pauses a node whenever it has had more than its share of a core. What
// it leaves unused is not saved up for long.
func ration(ctx context.Context, n *swarm.Node, share float64) error {
	const step, mostSaved = 5 * time.Millisecond, 20 * time.Millisecond
	if err := n.Resume(); err != nil {
		return err
	}
	allowed, last, paused := n.CPU(), time.Now(), false
	for load.Sleep(ctx, step) == nil {
		used, now := n.CPU(), time.Now()
		allowed, last = min(allowed+time.Duration(share*float64(now.Sub(last))), used+mostSaved), now
		if over := used > allowed; over != paused {
			signal := n.Resume
			if paused = over; over {
				signal = n.Pause
			}
			if err := signal(); err != nil {
				return err
			}
		}
	}
	return n.Resume()
}
