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
	"github.com/ferrowood/holdfast/internal/unit"
)

// Keepers gives one keeper more proofs than it can check, and then several
// keepers as many hosts each. It takes six cores of hosts to keep one core of
// keeper busy, so each keeper is held to a share of a core. Those are plain
// keepers, and etcd runs in the drill.
//
// A session must outlast the work that a keeper has in hand, which on such a share
// takes seconds. So the deadline cannot be short, and the load is in long shelves.
type Keepers struct {
	Proofs
	Keepers int
	Share   float64
}

// saturated is how much of its share the idlest keeper must have used. Below
// that, the hosts set the pace, and the run says nothing of the keepers.
const saturated = 0.95

// Run returns how many times as many proofs the several keepers check.
func (p Keepers) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	var rates []float64
	for _, keepers := range []int{1, p.Keepers} {
		t, err := p.saturate(ctx, b, keepers)
		if err != nil {
			return figures, err
		}
		name, used := fmt.Sprintf("keepers=%d: ", keepers), slices.Min(t.keeperCPU)/t.seconds/p.Share
		figures = append(append(figures, t.figures(name)...), Figure{name + "the idlest used", 100 * used, "% of its share"})
		if rates = append(rates, t.rate()); used < saturated {
			return figures, errors.New("a keeper had time to spare; lower --share, raise --hosts and --groups, or find the hosts more cores")
		}
	}
	return append(figures, Figure{fmt.Sprintf("%d keepers against one", p.Keepers), rates[1] / rates[0], "times"}), nil
}

func (p Keepers) saturate(ctx context.Context, b Bench, keepers int) (t tally, err error) {
	r, err := newRig(b, p.settings(), 1+keepers, 1)
	if err != nil {
		return t, err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	etcd, err := r.member(ctx, 0)
	if err != nil {
		return t, err
	}
	defer etcd.stop()
	r.keepers, r.keys = r.keepers[1:], r.keys[1:]
	r.link = 1000 * unit.Mbit // or the hosts' soundings would take much of a share
	for _, keeper := range r.keepers {
		keeper.Argv = append([]string{"env", "GOMAXPROCS=1"}, keeper.Argv...)
	}
	if err := p.start(ctx, r); err != nil {
		return t, err
	}
	ctx, stop := context.WithCancel(ctx)
	rations, ctx := errgroup.WithContext(ctx)
	for _, keeper := range r.keepers {
		rations.Go(func() error { return ration(ctx, keeper, p.Share) })
	}
	t, err = p.measure(ctx, r)
	stop()
	return t, errors.Join(err, rations.Wait())
}

// ration pauses a node whenever it has had more than its share of a core. What
// it leaves unused is not saved up for long.
func ration(ctx context.Context, n *swarm.Node, share float64) error {
	const step, mostSaved = 5 * time.Millisecond, 20 * time.Millisecond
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
