package trash_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The second side has just the two hosts that each group needs, so its seats cannot be drawn anew.
func TestShelvesThatUntrashBringsBackGoAgainOnATightSide(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartClosedSwarmOf(t, 6, 6))
		s.AddSomeInvited("second", 2)
		s.SignSides(2, "second")
		s.AwaitStatus("two shelves to move", func(r api.SwarmReport) bool { return r.Sides == 2 && r.GroupsExposed == 0 })
		holders := s.AwaitWhole(s.F)
		s.AwaitTrash(1, slices.DeleteFunc(s.Holders, func(h *rig.Node) bool { return slices.Contains(holders, h) })...)
		s.Untrash()
		time.Sleep(3 * time.Duration(s.Deadline))
		if status := s.AnyStatus(); status.Strays > 0 {
			t.Errorf("%d shelves are left over, and status warns of %q", status.Strays, status.Warnings)
		}
	})
}

// Hosts of the two sides get each other's old seats in the new draws, and may not have their own back.
func TestShelvesThatUntrashBringsBackGoAgainAfterTheSidesWereSwapped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 6, 5)
		s.AddSomeInvited("second", 5)
		s.SignSides(2, "second")
		s.AwaitStatus("the sides", func(r api.SwarmReport) bool { return r.Sides == 2 && r.Storing })
		for range 6 {
			s.Put(rig.OwnGroup)
		}
		s.SignSides(3, rig.FirstInvitation)
		s.AwaitStatus("four shelves of each group to be handed over", func(r api.SwarmReport) bool { return r.Trashed >= 4*6 && r.Strays == 0 })
		s.Untrash()
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitStatus("no shelf to be left over", func(r api.SwarmReport) bool { return r.Strays == 0 })
	})
}

// The host that comes back is the only one that could take a lost seat.
func TestNoShelfIsHandedOverWhileItsGroupLacksSeats(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartSwarmOf(t, 4, 5, quorumtest.Deadline, false))
		stray, dead := s.Holders[0], s.Holders[1:3]
		stray.Stop()
		s.AwaitWhole(s.F, stray)
		rig.Stop(dead...)
		s.Await("two holders to be gone", func() bool { return s.Standing(dead[0]) == api.Gone && s.Standing(dead[1]) == api.Gone })
		s.Start(stray)
		time.Sleep(time.Duration(s.Deadline))
		if len(s.FilesOn(stray, ".trash")) > 0 {
			t.Error("a shelf has gone to the trash, though three hosts cannot make the group whole")
		} else if got := s.ShelvesOn(stray); len(got) != 2 {
			t.Errorf("the host has %v, and not a lost seat's shelf beside its old one", got)
		}
	})
}
