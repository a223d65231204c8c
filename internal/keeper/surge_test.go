package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1904.
func TestDropsAfterOutagesAreNoSurge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHosts(2 * s.code.N)
		for dropped := int64(0); dropped <= int64(s.code.N); {
			away := s.awaitWhole(s.f)[dropped%int64(s.code.N)]
			away.stop()
			s.awaitWhole(s.f, away)
			s.start(away)
			r := s.awaitStatus("its old shelf to be dropped", func(r api.SwarmReport) bool { return r.Trashed > dropped })
			if dropped = r.Trashed; r.DropSurge {
				t.Fatalf("status warns %q", r.Warnings)
			}
		}
	})
}

// B2571: half of the file's hosts are silent, so their shelves are rebuilt within the grace, and then are not needed.
func TestDropsAfterShortOutagesAreNoSurge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHosts(2 * s.code.N)
		var r api.SwarmReport
		for outages := 0; r.Trashed <= int64(s.code.N); outages++ {
			if outages == 20 {
				t.Fatalf("only %d shelves were dropped", r.Trashed)
			}
			away := s.awaitWhole(s.f)[outages%2*2:][:2]
			stop(away...)
			time.Sleep(s.deadline.Grace() / 2)
			for _, h := range away {
				s.start(h)
			}
			time.Sleep(time.Duration(s.deadline))
			r = s.anyStatus()
		}
		if r.DropSurge {
			t.Errorf("status warns %q", r.Warnings)
		}
	})
}

// robbed returns a swarm whose one group a stolen key has sent to the trash, after before has run.
func robbed(t *testing.T, before func(stored)) (stored, *identity.Self) {
	s := newStored(t)
	id, key := s.shelfOf(s.f, 0).Group, s.network.Keeper()
	for index, h := range s.holders {
		s.awaitSealed(h, group.ShelfID{Group: id, Index: index})
	}
	before(s)
	s.steal(key, id)
	return s, key
}

func TestATheftIsWarnedOfAfterItsRepairAndARestartUntilTheAdminActs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, key := robbed(t, func(stored) {})
		time.Sleep(time.Duration(s.deadline))
		s.awaitWhole(s.f)
		stop(s.keeper)
		s.start(s.keeper)
		s.awaitWhole(s.f)
		s.awaitStatus("the alarm", func(r api.SwarmReport) bool { return r.DropSurge && warns(r, key.ID().String()) })
		s.untrash()
		time.Sleep(time.Duration(s.deadline))
		if r := s.anyStatus(); r.DropSurge {
			t.Errorf("after untrash, status warns %q", r.Warnings)
		}
	})
}

func TestATheftWhileNoKeeperRanIsWarnedOfThoughItsHostsHaveRestarted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, _ := robbed(t, func(s stored) { stop(s.keeper) })
		stop(s.holders...)
		for _, n := range append(s.holders, s.keeper) {
			s.start(n)
		}
		s.awaitStatus("the alarm", func(r api.SwarmReport) bool { return r.DropSurge })
	})
}

// The backup still gives the seat to the host that has handed its shelf over since.
func TestADropThatARestoredCatalogHasForgottenIsNoTheft(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		away := s.holders[0]
		s.awaitSealed(away, s.shelfOf(s.f, 0))
		restore := s.backup(s.keeper)
		away.stop()
		s.awaitWhole(s.f, away)
		s.start(away)
		s.awaitTrash(1, away)
		stop(s.keeper)
		restore()
		s.start(s.keeper)
		for end := time.Now().Add(time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Move()) {
			if r := s.anyStatus(); r.DropSurge {
				t.Fatalf("status warns %q", r.Warnings)
			}
		}
	})
}
