package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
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
	sessions, err := r.countSessions(ctx)
	if err != nil {
		return t, 0, err
	}
	defer sessions.stop()
	lost, err := sessions.during(ctx, func() error {
		return p.rationed(ctx, r, func(ctx context.Context) (err error) {
			t, err = p.measure(ctx, r)
			return err
		})
	})
	if err != nil {
		return t, 0, err
	} else if lost > 0 {
		return t, 0, fmt.Errorf("%d sessions were lost to the keepers' own work", lost)
	}
	begun, err := sessions.during(ctx, func() error { return p.interrupt(ctx, r, sessions) })
	return t, begun - keepers, err
}

// interrupt pauses every keeper for two leases, and fails unless they get over it.
func (p Keepers) interrupt(ctx context.Context, r *rig, sessions *sessions) (err error) {
	r.Log.Print("pausing the keepers")
	for _, keeper := range r.keepers {
		err = errors.Join(err, keeper.Pause())
	}
	if err := errors.Join(err, load.Sleep(ctx, 2*r.settings.Deadline.Move())); err != nil {
		return err
	}
	return p.rationed(ctx, r, func(ctx context.Context) error {
		if err := load.Sleep(ctx, p.For); err != nil {
			return err
		}
		lost, err := sessions.during(ctx, func() error {
			_, err := p.measure(ctx, r)
			return err
		})
		if err == nil && lost > 0 {
			err = fmt.Errorf("%v after a pause, the keepers went on to lose %d more sessions", p.For, lost)
		}
		return err
	})
}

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
