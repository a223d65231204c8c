package promises

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// takeMany takes more than n-k hosts out of the pool, and up to all.
func (s *strike) takeMany() []*node {
	code := s.clients.Settings().Code
	least := code.N - code.K + 1
	return s.free.take(least+s.rng.IntN(len(s.hosts())-least+1), nil)
}

// away is about the deadline at most.
var away = length{1.5, 6}

func exodus(s *strike) error {
	hosts := s.takeMany()
	defer s.free.giveBack(s.grace(), hosts...)
	return s.silence(hosts, pick(s.rng, []outage{kill, cut, pause}), away, record.Overload)
}

func exodusWithRollback(s *strike) error {
	if err := s.snapshot(s.keepers); err != nil {
		return err
	}
	s.sleep(s.draw(length{0.5, 2}))
	hosts := s.takeMany()
	defer s.free.giveBack(s.grace(), hosts...)
	leave, comeBack := pick(s.rng, []outage{kill, cut, pause})(s, hosts)
	forget := func() error {
		return s.refit(s.keepers, pick(s.rng, []func(*node) error{(*node).restoreDisk, (*node).emptyDisk}), record.Forgets)
	}
	return s.during(s.fault(hosts, record.Down, record.Overload), leave, s.wait(length{0, 1.5}), forget, s.wait(length{0.5, 4.5}), comeBack)
}

// rollback takes none, some or all of the keepers, and likewise of the idle hosts.
func rollback(s *strike) error {
	some := func(all int) int { return pick(s.rng, []int{all, s.rng.IntN(all + 1), s.rng.IntN(all + 1)}) }
	hosts := s.free.take(max(some(len(s.hosts())), 1), nil)
	defer s.free.giveBack(s.grace(), hosts...)
	return s.goBack(slices.Concat(hosts, shuffled(s.rng, s.keepers)[:some(len(s.keepers))]))
}

func keeperCopy(s *strike) error {
	start, stop, err := s.swarm.copyKeepers(s.ctx)
	if err != nil {
		return err
	}
	s.sleep(s.draw(length{0, 2}))
	return s.during(s.fault(s.keepers, record.Copied), start, s.wait(length{1, 5}), stop)
}

// lostGroup leaves a file that was just stored too few shelves to be listed again. Status must still count it.
func lostGroup(s *strike) error {
	_, cid, err := s.storeOwn("")
	if err != nil {
		return err
	}
	stop, start := kill(s, s.keepers)
	deleteShelves := func() error {
		return s.spoilAllBut(1+s.rng.IntN(s.clients.Settings().Code.K-1), cid, func(host *node, spots []ledger.Spot) error {
			return s.tamperShelves(s.fault([]*node{host}, record.Erased), host, spots, ledger.Spot.RemoveShelf)
		})
	}
	return s.during(s.fault(s.keepers, record.Down, record.Forgets), stop, each(s.keepers, (*node).emptyDisk), deleteShelves, s.wait(moment), start)
}
