package store_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestALostFileThatIsStoredAgainUnderANewCodeNoLongerCountsAsLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartSwarmOf(t, 4, 9, quorumtest.Deadline, false))
		changeToLanes(s.Swarm)
		rig.Stop(s.Holders[1:]...)
		s.AwaitWarning("neither read nor repaired")
		s.PutData(s.F.Data)
		s.AwaitStatus("the new copy to have been read", func(r api.SwarmReport) bool { return r.CopiesRetired > 0 })
		time.Sleep(2 * time.Duration(s.Deadline))
		wantWholeWith(s.Swarm, 6, s.F)
		if r := s.AnyStatus(); r.SlotsLost > 0 || rig.Warns(r, "neither read nor repaired") {
			t.Errorf("the only file is whole, and status counts %d slots as lost", r.SlotsLost)
		}
	})
}

func TestAFalseCopyUnderANewCodeDoesNotHideALostFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartSwarmOf(t, 4, 9, quorumtest.Deadline, false))
		changeToLanes(s.Swarm)
		rig.Stop(s.Holders[1:]...)
		s.AwaitWarning("neither read nor repaired")
		s.Code, _ = erasure.NewCode(erasure.Lanes, 3, 6)
		s.StoreFalseCopy(s.F)
		for range 10 {
			if time.Sleep(s.Deadline.Grace()); !rig.Warns(s.AnyStatus(), "neither read nor repaired") {
				t.Fatal("the warning has ended")
			}
		}
	})
}

func TestTheLastHolderOfAFileThatIsStoredAgainUnderANewCodeMayLeave(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartSwarmOf(t, 4, 11, quorumtest.Deadline, false))
		h, shelf := s.Holders[0], s.ShelfOf(s.F, 0)
		changeToLanes(s.Swarm)
		rig.Stop(s.Holders...)
		h.Leaving = true
		s.Start(h)
		account := func() api.Account {
			time.Sleep(2 * time.Duration(s.Deadline))
			a, err := api.AccountOf.Do(s.Context(), rpctest.Client(t, h.Self), s.Keeper.Peer(), api.AccountRequest{Shelves: []group.ShelfID{shelf}})
			s.Must(err)
			return a
		}
		if a := account(); a.Superseded > 0 {
			t.Fatalf("the file has no other copy, and the account is %+v", a)
		}
		s.PutData(s.F.Data)
		if a := account(); a.Seats > 0 || a.Superseded != 1 {
			t.Errorf("the account is %+v", a)
		}
	})
}
