package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// firstFullSeed begins the seeds at the limits. Their swarms are old and full, and have few hosts to spare.
const firstFullSeed = 2_000_000_000

// Past is what a swarm has lived through.
type Past struct {
	LargeFiles int // stored first. A day costs little while the groups are few
	Days       int // each begins with an outage of every host
	Groups     int // at least so many small files are stored last, each in a group of its own
}

const (
	largeSlot = 512 << 10
	smallSlot = 4 << 10
	// smallShelf is about the disk that a shelf with one small slot takes.
	smallShelf = 20 << 10
)

// shapeForLimits replaces a plan's swarm, but for its invitations and sides.
func (s *Simulation) shapeForLimits(rng *rand.Rand) {
	shape := pick(rng, [][2]int{{2, 6}, {2, 6}, {3, 8}})
	code := ofKind(s.Shape.Settings.Code.Kind, erasure.Code{K: shape[0], N: shape[1]})
	s.Shape.Settings.Code, s.Shape.Settings.ShelfSize, s.NextCode = code, smallSlot, erasure.Code{}
	keepers := pick(rng, [][2]int{{1, 1}, {2, 1}, {2, 1}, {3, 3}})
	s.Shape.Keepers, s.Shape.Members, s.Shape.Link = keepers[0], keepers[1], 100e6/8
	s.Shape.Hosts = code.N + 2 + rng.IntN(4)
	s.Shape.Regions = pick(rng, []int{0, s.Shape.Hosts})

	groups := pick(rng, []int{500, 1500, 1500, 1500})
	held := int64(groups) * smallShelf * 3 / 2 // by each seat, a third of it in large files
	s.Past = Past{LargeFiles: int(held / 3 / largeSlot), Days: pick(rng, []int{1, 1, 1, 2}), Groups: groups / 4}
	mean := 2 * held * int64(code.N) / int64(s.Shape.Hosts) // A full swarm holds about half of its space.
	for range s.Shape.Hosts {
		s.Shape.Spaces = append(s.Shape.Spaces, mean*pick(rng, []int64{3, 4, 4, 5, 8})/4)
	}
	s.Least.Deadlines, s.Least.Stores = 6, 0

	// Beats are no further apart under a longer deadline, and most of a day's cost is theirs.
	const quicker = 3
	s.Shape.Settings.Deadline /= quicker
	s.Stores, s.Fetches = s.Stores*quicker, s.Fetches*quicker
}

// strain gives a seed at the limits a fault that is made for such a swarm, and keeps a third of its others.
// All of them would leave so small a swarm no honest host, and nothing could be asked of it.
func (s *Simulation) strain(rng *rand.Rand) {
	names := []string{"strain-dwindle", "strain-restart"}
	if s.Shape.Keepers > 1 {
		names = append(names, "strain-keeper-down")
	}
	own := planAdded(s.Seed, mustChoose(pick(rng, names)), s.Least.Deadlines)
	s.Steps = append(slices.DeleteFunc(s.Steps, func(Step) bool { return rng.IntN(3) > 0 }), own...)
}

// liveThroughPast leaves old trash on the hosts, and then has stores take all the room that they can.
func (r *run) liveThroughPast(ctx context.Context) error {
	s := &strike{run: r, ctx: ctx, kind: "past", rng: randFor(r.Seed, "past")}
	k := int64(s.clients.Settings().Code.K)
	s.fill(r.Past.LargeFiles, k*largeSlot)
	for range r.Past.Days {
		for _, host := range shuffled(s.rng, s.hosts()) {
			if err := s.silence([]*node{host}, pick(s.rng, []outage{kill, cut}), long); err != nil {
				return err
			}
			s.sleep(2 * s.grace())
		}
		s.sleep(s.clients.Settings().Deadline.Day() + s.deadline())
	}
	const most = 20_000
	stored := s.fill(most, k*smallSlot)
	s.Log.Info("the swarm is full", "small_files", stored)
	if stored < r.Past.Groups || stored == most {
		return fmt.Errorf("the swarm took %d small files, and should have been full after %d or more", stored, r.Past.Groups)
	}
	s.sleep(s.grace())
	return s.forGood(s.fault(nil, record.Filled), func() error { return nil })
}

// fill stores up to so many files, until the swarm refuses them. Only some are read and followed
// during the run, since a report on each would take most of its time.
func (s *strike) fill(most int, size int64) int {
	const atOnce, followEvery = 8, 25
	var tried, stored atomic.Int64
	var storing sync.WaitGroup
	for range atOnce {
		s := s.fork()
		storing.Go(func() {
			for i := tried.Add(1); i <= int64(most); i = tried.Add(1) {
				manner := record.Cold
				if i%followEvery == 1 {
					manner = ""
				}
				if !s.clients.Store(s.ctx, s.clients.Endpoint(), manner, load.NewFile(s.rng.Uint64(), size)) {
					return
				}
				stored.Add(1)
			}
		})
	}
	storing.Wait()
	return int(stored.Load())
}

// takeFullest takes up to so many idle hosts out of the pool for good, those with the most slots first.
func (s *strike) takeFullest(count int) []*node {
	idle := s.free.idle()
	slices.SortStableFunc(idle, func(a, b *node) int { return cmp.Compare(len(b.disk.Spots()), len(a.disk.Spots())) })
	idle = idle[:min(count, len(idle))]
	return s.free.take(count, func(n *node) bool { return slices.Contains(idle, n) })
}

// dwindle puts seats that no host can take at the head of the queue, and then seats that one can behind them.
func dwindle(s *strike) error {
	for range len(s.hosts()) - s.clients.Settings().Code.N + 2 {
		if err := s.carryOut(hostKill); err != nil {
			return err
		}
		s.sleep(s.grace() * 3 / 2)
	}
	s.sleep(s.grace())
	return s.withHost(func(hosts []*node) error {
		if err := s.refit(hosts, (*node).emptyDisk, record.Forgets); err != nil {
			return err
		}
		// Disks take no time here. If the host could write at once, each seat would be mended as its challenge failed, and none would queue.
		setFull := func(full bool) func() error {
			return func() error { return hosts[0].setFull(full) }
		}
		return s.during(s.fault(hosts, record.Full), setFull(true), s.wait(length{5, 5}), setFull(false))
	})
}

// fullestDiesWithKeeperDown takes the last keeper, which runs no etcd if any does not.
func fullestDiesWithKeeperDown(s *strike) error {
	s.oneWide.Lock()
	defer s.oneWide.Unlock()
	var losing errgroup.Group
	other := s.fork()
	losing.Go(func() error {
		other.sleep(2 * s.grace())
		return other.killFullest(1)
	})
	return errors.Join(s.silence(s.keepers[len(s.keepers)-1:], kill, length{18, 18}), losing.Wait())
}

// fullestDieInRestart has the keepers come back to wait for hosts that never do.
func fullestDieInRestart(s *strike) error {
	s.oneWide.Lock()
	defer s.oneWide.Unlock()
	if err := s.killFullest(2); err != nil {
		return err
	}
	return s.silence(s.keepers, kill, moment)
}

func (s *strike) killFullest(count int) error {
	hosts := s.takeFullest(count)
	if len(hosts) == 0 {
		return errNoTarget
	}
	return s.killForGood(hosts)
}
