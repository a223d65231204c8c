package links

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	lateBy = 400 * time.Millisecond
	// floodFactor is how many times more is offered in a flood than the hosts' links can take.
	floodFactor = 5
	// floodLinkShare is how many times slower than an operator's a host's link is in a flood. One
	// machine cannot carry five times what all of them could take at the full rate.
	floodLinkShare = 25
)

func threeKeepers(o *swarm.Options) { o.Keepers = 3 }

func slowHostLinks(o *swarm.Options) { o.Keepers, o.Link = 3, o.Link/floodLinkShare }

// silentHosts unplugs a twentieth of the hosts, and makes as many more late.
func (s *stage) silentHosts(ctx context.Context) error {
	hosts := s.hostIPs()
	s.rng.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	count := max(len(hosts)/20, 1)
	calls, err := s.measure(ctx, workload{fetches: true, stores: true}, func(context.Context) error {
		s.network.Late(hosts[count:2*count], lateBy)
		_, err := s.network.Isolate(hosts[:count]...)
		return err
	})
	if err != nil {
		return err
	}
	for _, c := range calls.fetches {
		s.reportRatio("silent-hosts", c, 99, 2)
	}
	for _, c := range calls.stores {
		s.reportRatio("silent-hosts", c, 50, 2)
		s.reportRatio("silent-hosts", c, 99, 5)
	}
	return nil
}

func (s *stage) silentKeeper(ctx context.Context) error {
	return s.loseKeeper(ctx, "silent-keeper", func(keeper *swarm.Node) error {
		_, err := s.network.Isolate(keeper.IP())
		return err
	})
}

func (s *stage) pausedKeeper(ctx context.Context) error {
	return s.loseKeeper(ctx, "paused-keeper", (*swarm.Node).Pause)
}

// loseKeeper strikes etcd's leader if the seed is a multiple of three, and otherwise one of the followers.
func (s *stage) loseKeeper(ctx context.Context, name string, strike func(*swarm.Node) error) error {
	keepers := s.swarm.Keepers()
	afterLeader := int(s.Seed % uint64(len(keepers)))
	calls, err := s.measure(ctx, workload{stores: true, longPut: true}, func(context.Context) error {
		winners := s.swarm.ElectionWinners()
		if len(winners) == 0 {
			return errors.New("no keeper has logged that it leads etcd")
		}
		return strike(keepers[(slices.Index(keepers, winners[len(winners)-1])+afterLeader)%len(keepers)])
	})
	if err != nil {
		return err
	}
	const bar = 3 * time.Second
	for _, c := range calls.stores {
		p99 := c.struck.Percentile(99)
		s.report(name, "%s p99 %d ms; bar %d: %s (calm %d ms; %s)",
			c.name, p99.Milliseconds(), bar.Milliseconds(), verdict(p99 <= bar), c.calm.Percentile(99).Milliseconds(), c.spread())
	}
	s.reportPace(name, calls.put)
	s.report(name, "it led etcd: %v; elections after the first: %d", afterLeader == 0, len(s.swarm.ElectionWinners())-1)
	return nil
}

// unreachableHost cuts one host off from a long put alone. Keepers still hear it.
func (s *stage) unreachableHost(ctx context.Context) error {
	calls, err := s.measure(ctx, workload{longPut: true}, func(context.Context) error {
		victim, err := s.network.LastSender(s.hostIPs(), longPutIP)
		if err == nil {
			_, err = s.network.Partition(netns.Addrs{victim}, netns.Addrs{longPutIP})
		}
		return err
	})
	if err == nil {
		s.reportPace("unreachable", calls.put)
	}
	return err
}

// flood has other operators offer stores at a fixed rate, however few of them end. Most cannot
// be taken, so to be told "busy" is no failure here.
func (s *stage) flood(ctx context.Context) error {
	perLink, err := s.filesASecond()
	if err != nil {
		return err
	}
	capacity := perLink * float64(s.Swarm.Hosts) / floodLinkShare
	operators := make([]*operator, int(math.Ceil(floodFactor*capacity/perLink)))
	for i := range operators {
		if operators[i], err = s.newOperator(ctx); err != nil {
			return err
		}
	}
	var acked ackedFiles
	var refused atomic.Int64
	calls, err := s.measure(ctx, workload{fetches: true}, func(ctx context.Context) error {
		rng := load.NewRand(s.rng.Uint64(), 0)
		return arrive(ctx, rng, floodFactor*capacity, time.Now().Add(s.For), func() func(context.Context) error {
			o, seed := operators[rng.IntN(len(operators))], rng.Uint64()
			return func(ctx context.Context) error {
				f := load.NewFile(seed, fileSize)
				switch err := o.Store(ctx, f); {
				case err == nil:
					acked.add(f)
				case errors.Is(err, load.ErrWrongBytes) || rpc.CodeOf(err) != rpc.Busy && ctx.Err() == nil:
					return fmt.Errorf("store %s: %w", f.CID, err)
				case ctx.Err() == nil:
					refused.Add(1)
				}
				return nil
			}
		})
	})
	if err != nil {
		return err
	}
	for _, c := range calls.fetches {
		s.reportRatio("flood", c, 99, 3)
	}
	s.report("flood", "%.0f stores a second offered, where the links take %.0f; %.1f acknowledged, and %.1f refused as busy",
		floodFactor*capacity, capacity, float64(len(acked.files))/s.For.Seconds(), float64(refused.Load())/s.For.Seconds())
	return s.fetchBack(ctx, acked.files)
}

// filesASecond returns how many files' slots fit through an operator's link.
func (s *stage) filesASecond() (float64, error) {
	cost, err := s.diskCost()
	return float64(s.Swarm.Link.In(time.Second)) / (cost * float64(fileSize)), err
}

func verdict(met bool) string {
	if met {
		return "met"
	}
	return "MISSED"
}

func (s *stage) reportRatio(name string, c *caller, percentile, bar float64) {
	calm, struck := c.calm.Percentile(percentile), c.struck.Percentile(percentile)
	ratio := float64(struck) / float64(calm)
	s.report(name, "%s p%.0f %.2f times calm; bar %.0f: %s (%d ms, calm %d; %s)",
		c.name, percentile, ratio, bar, verdict(ratio <= bar), struck.Milliseconds(), calm.Milliseconds(), c.spread())
}

func (s *stage) reportPace(name string, p pace) {
	const bar = 0.8
	s.report(name, "long put's pace %.2f of calm; bar %.1f: %s (%.1f files a second, calm %.1f; longest gap %.1f s)",
		p.struck/p.calm, bar, verdict(p.struck >= bar*p.calm), p.struck, p.calm, p.longestGap.Seconds())
}
