package trash_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1904.
func TestDropsAfterOutagesAreNoSurge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHosts(2 * s.Code.N)
		for dropped := int64(0); dropped <= int64(s.Code.N); {
			away := s.AwaitWhole(s.F)[dropped%int64(s.Code.N)]
			away.Stop()
			s.AwaitWhole(s.F, away)
			s.Start(away)
			r := s.AwaitStatus("its old shelf to be dropped", func(r api.SwarmReport) bool { return r.Trashed > dropped })
			if dropped = r.Trashed; r.DropSurge {
				t.Fatalf("status warns %q", r.Warnings)
			}
		}
	})
}

// B2571: half of the file's hosts are silent, so their shelves are rebuilt within the grace, and then are not needed.
func TestDropsAfterShortOutagesAreNoSurge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHosts(2 * s.Code.N)
		var r api.SwarmReport
		for outages := 0; r.Trashed <= int64(s.Code.N); outages++ {
			if outages == 20 {
				t.Fatalf("only %d shelves were dropped", r.Trashed)
			}
			away := s.AwaitWhole(s.F)[outages%2*2:][:2]
			rig.Stop(away...)
			time.Sleep(s.Deadline.Grace() / 2)
			for _, h := range away {
				s.Start(h)
			}
			time.Sleep(time.Duration(s.Deadline))
			r = s.AnyStatus()
		}
		if r.DropSurge {
			t.Errorf("status warns %q", r.Warnings)
		}
	})
}

// robbed returns a swarm whose one group a stolen key has sent to the trash, after before has run.
func robbed(t *testing.T, before func(rig.Stored)) (rig.Stored, *identity.Self) {
	s := rig.NewStored(t)
	id, key := s.ShelfOf(s.F, 0).Group, s.Network.Keeper()
	for index, h := range s.Holders {
		s.AwaitSealed(h, group.ShelfID{Group: id, Index: index})
	}
	before(s)
	s.Steal(key, id)
	return s, key
}

func TestATheftIsWarnedOfAfterItsRepairAndARestartUntilTheAdminActs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, key := robbed(t, func(rig.Stored) {})
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitWhole(s.F)
		rig.Stop(s.Keeper)
		s.Start(s.Keeper)
		s.AwaitWhole(s.F)
		s.AwaitStatus("the alarm", func(r api.SwarmReport) bool { return r.DropSurge && rig.Warns(r, key.ID().String()) })
		s.Untrash()
		time.Sleep(time.Duration(s.Deadline))
		if r := s.AnyStatus(); r.DropSurge {
			t.Errorf("after untrash, status warns %q", r.Warnings)
		}
	})
}

func TestATheftWhileNoKeeperRanIsWarnedOfThoughItsHostsHaveRestarted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, _ := robbed(t, func(s rig.Stored) { rig.Stop(s.Keeper) })
		rig.Stop(s.Holders...)
		for _, n := range append(s.Holders, s.Keeper) {
			s.Start(n)
		}
		s.AwaitStatus("the alarm", func(r api.SwarmReport) bool { return r.DropSurge })
	})
}

// The backup still gives the seat to the host that has handed its shelf over since.
func TestADropThatARestoredCatalogHasForgottenIsNoTheft(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		away := s.Holders[0]
		s.AwaitSealed(away, s.ShelfOf(s.F, 0))
		restore := s.Backup(s.Keeper)
		away.Stop()
		s.AwaitWhole(s.F, away)
		s.Start(away)
		s.AwaitTrash(1, away)
		rig.Stop(s.Keeper)
		restore()
		s.Start(s.Keeper)
		for end := time.Now().Add(time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Move()) {
			if r := s.AnyStatus(); r.DropSurge {
				t.Fatalf("status warns %q", r.Warnings)
			}
		}
	})
}

// Stores that fail leave such shelves, and in a small swarm they soon outnumber the others.
func TestDropsOfShelvesThatAreBlankAreNoSurge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		for _, h := range s.Hosts {
			label := group.Label{Mark: s.MarkOf(h), Shelf: group.ShelfID{Group: group.NewID()}, Code: s.Code, Host: h.Self.ID()}
			_, err := rig.AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(s.Keeper.Self, label))
			s.Must(err)
			_, err = rig.AskAsKeeper(s.Swarm, api.DropShelf, h, identity.Sign(s.Keeper.Self, api.Drop{Label: label}))
			if s.Must(err); len(s.Describe(h, label.Shelf).Label.Body) > 0 {
				t.Fatal("the shelf is still there")
			}
		}
		time.Sleep(s.Deadline.Grace())
		if status, err := s.Client.Status(t.Context()); err != nil || status.DropSurge {
			t.Errorf("status warns %q: %v", status.Warnings, err)
		}
	})
}
