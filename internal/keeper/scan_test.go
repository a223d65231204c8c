package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// shelvesOf counts the hosts that have a slot of a file on some shelf of its group.
func (s *swarm) shelvesOf(id group.ID, hosts []*node) (count int) {
	for _, h := range hosts {
		for index := range s.code.N {
			if d := s.describe(h, group.ShelfID{Group: id, Index: index}); len(d.Places) > 0 {
				count++
			}
		}
	}
	return count
}

// The keeper loses its catalog while a file is down to k hosts, and something then prolongs the recovery scan.
func TestRepairWaitsForARecoveryScanForOneGraceAtMost(t *testing.T) {
	t.Parallel()
	for name, prolong := range map[string]func(stored){
		"hosts keep joining":       func(s stored) { s.addHost() },
		"strangers show nothing":   func(s stored) { s.joinAndShowNothing() },
		"the keeper keeps failing": func(s stored) { s.keeper.stop(); s.start(s.keeper) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := stored{swarm: newPatientSwarm(t)}
			s.f = s.put(ownGroup)
			s.holders = s.awaitWhole(s.f)
			id, dead := s.shelfOf(s.f, 0).Group, s.holders[:s.code.N-s.code.K]
			s.awaitSealed(s.holders[s.code.N-1], group.ShelfID{Group: id, Index: s.code.N - 1})
			s.awaitTallies(int64(s.code.N))
			stop(dead...)
			s.loseCatalog()
			for range 3 {
				time.Sleep(s.deadline.Grace() * 2 / 5)
				prolong(s)
			}
			time.Sleep(s.deadline.Grace() * 2 / 5)
			if shelves := s.shelvesOf(id, s.hostsBut(dead...)); shelves < s.code.N {
				t.Errorf("the group has %d shelves", shelves)
			}
		})
	}
}

// rebuildDuringScan loses the catalog while n−k of a file's holders are off, and has a stranger prolong the
// scan. It returns once their shelves have been rebuilt, and names the hosts that did that.
func rebuildDuringScan(t *testing.T) (s stored, id group.ID, rebuilders []*node) {
	s = stored{swarm: newPatientSwarm(t)}
	s.f = s.put(ownGroup)
	s.holders = s.awaitWhole(s.f)
	id, s.most = s.shelfOf(s.f, 0).Group, s.holders[:s.code.N-s.code.K]
	s.addHosts(3)
	s.awaitSealed(s.holders[s.code.N-1], group.ShelfID{Group: id, Index: s.code.N - 1})
	s.awaitTallies(int64(s.code.N))
	stop(s.most...)
	s.loseCatalog()
	s.joinAndShowNothing()
	time.Sleep(s.deadline.Grace() * 6 / 5)
	for _, h := range s.hostsBut(s.holders...) {
		if s.shelvesOf(id, []*node{h}) > 0 {
			rebuilders = append(rebuilders, h)
		}
	}
	if len(rebuilders) != len(s.most) {
		t.Fatalf("%d shelves were rebuilt", len(rebuilders))
	}
	return s, id, rebuilders
}

func TestAHolderThatIsHeardDuringTheScanKeepsItsSeatThoughItsGroupSeemedBelowK(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, _, _ := rebuildDuringScan(t)
		last := s.holders[s.code.N-1]
		last.stop()
		time.Sleep(s.deadline.Grace() / 2)
		s.wantReadNow(s.f)
		for _, h := range append(slices.Clone(s.most), last) {
			s.start(h)
		}
		time.Sleep(3 * s.deadline.Grace()) // to the end of the scan
		if holders := s.awaitWhole(s.f); !slices.Equal(holders, s.holders) {
			t.Error("a seat has changed hands")
		}
	})
}

func TestRepairGoesOnDuringAScanWhoeverDies(t *testing.T) {
	t.Parallel()
	for name, choose := range map[string]func(s stored, rebuilders []*node) []*node{
		"the last holders":         func(s stored, _ []*node) []*node { return s.holders[len(s.most):] },
		"the hosts of new shelves": func(_ stored, rebuilders []*node) []*node { return rebuilders },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, id, rebuilders := rebuildDuringScan(t)
			dead := choose(s, rebuilders)
			stop(dead...)
			time.Sleep(s.deadline.Grace() * 3 / 2)
			if shelves := s.shelvesOf(id, s.hostsBut(slices.Concat(s.most, dead)...)); shelves < s.code.N {
				t.Errorf("the group has %d shelves", shelves)
			}
			s.wantReadNow(s.f)
		})
	}
}

// The hosts that it has heard have meanwhile handed their shelves over.
func TestAWaitEndsThoughTheKeeperRestartsDuringIt(t *testing.T) {
	t.Parallel()
	for name, fromBackup := range map[string]bool{"with its disk": false, "from a backup of that time": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			s.loseCatalogAndRebuild(s.most...)
			second := s.put(ownGroup)
			restore := s.backup(s.keeper)
			s.start(s.most[0])
			time.Sleep(time.Duration(s.deadline))
			if s.keeper.stop(); fromBackup {
				restore()
			}
			s.start(s.keeper)
			s.start(s.most[1])
			s.awaitAllWell(s.f, second)
		})
	}
}

func TestAScanEndsThoughNoKeeperRunsForTheWholeOfIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		life      time.Duration
		strangers int
	}{
		"restarts inside the grace":       {4 * time.Minute, 0},
		"rarer ones, and a mute stranger": {14 * time.Minute, 1},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			f := s.put(ownGroup)
			dead := s.awaitWhole(f)[0]
			s.awaitTallies(int64(s.code.N))
			dead.stop()
			s.loseCatalog()
			for range c.strangers {
				s.joinAndShowNothing()
			}
			for began := time.Now(); time.Since(began)+c.life <= trueDeadline; s.start(s.keeper) {
				if time.Sleep(c.life); s.isWholeWithout(f, dead) {
					return
				}
				s.keeper.stop()
			}
			t.Fatal("the seat is vacant after a deadline")
		})
	}
}
