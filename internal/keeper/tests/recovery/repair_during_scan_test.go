package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The keeper loses its catalog while a file is down to k hosts, and something then prolongs the recovery scan.
func TestRepairWaitsForARecoveryScanForOneGraceAtMost(t *testing.T) {
	t.Parallel()
	for name, prolong := range map[string]func(rig.Stored){
		"hosts keep joining":       func(s rig.Stored) { s.AddHost() },
		"strangers show nothing":   func(s rig.Stored) { s.JoinAndShowNothing() },
		"the keeper keeps failing": func(s rig.Stored) { s.Keeper.Stop(); s.Start(s.Keeper) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.Stored{Swarm: rig.NewPatientSwarm(t)}
			s.F = s.Put(rig.OwnGroup)
			s.Holders = s.AwaitWhole(s.F)
			id, dead := s.ShelfOf(s.F, 0).Group, s.Holders[:s.Code.N-s.Code.K]
			s.AwaitSealed(s.Holders[s.Code.N-1], group.ShelfID{Group: id, Index: s.Code.N - 1})
			s.AwaitTallies(int64(s.Code.N))
			rig.Stop(dead...)
			s.LoseCatalog()
			for range 3 {
				time.Sleep(s.Deadline.Grace() * 2 / 5)
				prolong(s)
			}
			time.Sleep(s.Deadline.Grace() * 2 / 5)
			if shelves := s.ShelvesOf(id, s.HostsBut(dead...)); shelves < s.Code.N {
				t.Errorf("the group has %d shelves", shelves)
			}
		})
	}
}

// rebuildDuringScan loses the catalog while n−k of a file's holders are off, and has a stranger prolong the
// scan. It returns once their shelves have been rebuilt, and names the hosts that did that.
func rebuildDuringScan(t *testing.T) (s rig.Stored, id group.ID, rebuilders []*rig.Node) {
	s = rig.Stored{Swarm: rig.NewPatientSwarm(t)}
	s.F = s.Put(rig.OwnGroup)
	s.Holders = s.AwaitWhole(s.F)
	id, s.Most = s.ShelfOf(s.F, 0).Group, s.Holders[:s.Code.N-s.Code.K]
	s.AddHosts(3)
	s.AwaitSealed(s.Holders[s.Code.N-1], group.ShelfID{Group: id, Index: s.Code.N - 1})
	s.AwaitTallies(int64(s.Code.N))
	rig.Stop(s.Most...)
	s.LoseCatalog()
	s.JoinAndShowNothing()
	time.Sleep(s.Deadline.Grace() * 6 / 5)
	for _, h := range s.HostsBut(s.Holders...) {
		if s.ShelvesOf(id, []*rig.Node{h}) > 0 {
			rebuilders = append(rebuilders, h)
		}
	}
	if len(rebuilders) != len(s.Most) {
		t.Fatalf("%d shelves were rebuilt", len(rebuilders))
	}
	return s, id, rebuilders
}

func TestAHolderThatIsHeardDuringTheScanKeepsItsSeatThoughItsGroupSeemedBelowK(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, _, _ := rebuildDuringScan(t)
		last := s.Holders[s.Code.N-1]
		last.Stop()
		time.Sleep(s.Deadline.Grace() / 2)
		s.WantReadNow(s.F)
		for _, h := range append(slices.Clone(s.Most), last) {
			s.Start(h)
		}
		time.Sleep(3 * s.Deadline.Grace()) // to the end of the scan
		if holders := s.AwaitWhole(s.F); !slices.Equal(holders, s.Holders) {
			t.Error("a seat has changed hands")
		}
	})
}

func TestRepairGoesOnDuringAScanWhoeverDies(t *testing.T) {
	t.Parallel()
	for name, choose := range map[string]func(s rig.Stored, rebuilders []*rig.Node) []*rig.Node{
		"the last holders":         func(s rig.Stored, _ []*rig.Node) []*rig.Node { return s.Holders[len(s.Most):] },
		"the hosts of new shelves": func(_ rig.Stored, rebuilders []*rig.Node) []*rig.Node { return rebuilders },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, id, rebuilders := rebuildDuringScan(t)
			dead := choose(s, rebuilders)
			rig.Stop(dead...)
			time.Sleep(s.Deadline.Grace() * 3 / 2)
			if shelves := s.ShelvesOf(id, s.HostsBut(slices.Concat(s.Most, dead)...)); shelves < s.Code.N {
				t.Errorf("the group has %d shelves", shelves)
			}
			s.WantReadNow(s.F)
		})
	}
}

// The hosts that it has heard have meanwhile handed their shelves over.
func TestAWaitEndsThoughTheKeeperRestartsDuringIt(t *testing.T) {
	t.Parallel()
	for name, fromBackup := range map[string]bool{"with its disk": false, "from a backup of that time": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			s.LoseCatalogAndRebuild(s.Most...)
			second := s.Put(rig.OwnGroup)
			restore := s.Backup(s.Keeper)
			s.Start(s.Most[0])
			time.Sleep(time.Duration(s.Deadline))
			if s.Keeper.Stop(); fromBackup {
				restore()
			}
			s.Start(s.Keeper)
			s.Start(s.Most[1])
			s.AwaitAllWell(s.F, second)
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
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f := s.Put(rig.OwnGroup)
			dead := s.AwaitWhole(f)[0]
			s.AwaitTallies(int64(s.Code.N))
			dead.Stop()
			s.LoseCatalog()
			for range c.strangers {
				s.JoinAndShowNothing()
			}
			for began := time.Now(); time.Since(began)+c.life <= rig.TrueDeadline; s.Start(s.Keeper) {
				if time.Sleep(c.life); s.IsWholeWithout(f, dead) {
					return
				}
				s.Keeper.Stop()
			}
			t.Fatal("the seat is vacant after a deadline")
		})
	}
}
