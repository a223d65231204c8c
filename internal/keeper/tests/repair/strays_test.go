package repair_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The host that comes back still has its old shelf, which is not handed over while
// the group lacks a seat. And it is the only one that could take that seat.
func TestTheLastFreeHostTakesALostSeatAndThenHandsItsOldShelfOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(3 << 20)
		away := s.AwaitWhole(f)[0]
		away.Stop()
		holders := s.AwaitWhole(f, away)
		for _, h := range s.Hosts {
			if h == holders[1] || !slices.Contains(holders, h) {
				h.Stop()
			}
		}
		s.Await("a seat to be lost", func() bool { return s.Standing(holders[1]) == api.Gone })
		s.Start(away)
		if got := s.AwaitWhole(f, holders[1]); got[1] != away {
			t.Errorf("the seat is %v's", got[1].Peer())
		}
		s.Await("the old shelf to be handed over", func() bool { return len(s.ShelvesOn(away)) == 1 })
		s.AwaitFile(f)
	})
}

func TestStatusSaysThatARepairWaitsForAHandoverUntilAnotherHostIsFree(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(3 << 20)
		holders := s.AwaitWhole(f)
		spares := slices.DeleteFunc(slices.Clone(s.Hosts), func(h *rig.Node) bool { return slices.Contains(holders, h) })
		for _, h := range append(spares, holders[0]) {
			h.Stop()
		}
		// It never gives up the shelf that it says that it has.
		fake := rpctest.StartOn(t, spares[0].Self, s.Listen(spares[0]), rpc.ServerOptions{})
		api.Rebuild.Handle(fake.Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) {
			return rpc.None{}, api.HoldsOtherShelf(2)
		})
		api.Ping.Handle(fake.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
			return api.PingReply{Boot: 1, Free: 1 << 30, Spare: 1}, nil
		})
		s.AwaitWarning("waits for a handover")
		s.Start(spares[1])
		s.AwaitWhole(f, holders[0])
		s.AwaitStatus("no wait", func(r api.SwarmReport) bool { return r.AwaitingHandover == 0 })
	})
}

func TestAShelfThatHasLostItsHeadIsHandedOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(3 << 20)
		holder := s.AwaitWhole(f)[0]
		holder.Stop()
		s.AwaitWhole(f, holder)
		s.Overwrite(holder, s.ShelvesOn(holder)[0], 0, rig.Random(8192))
		s.Start(holder)
		s.Await("the shelf to go to the trash", func() bool {
			return len(s.FilesOn(holder, ".trash")) == 1 && len(s.ShelvesOn(holder)) == 0
		})
	})
}

// The disk is from when the host had another seat of the group, and that shelf keeps out the one that it owes now.
func TestAHolderWithAnOldDiskRebuildsItsShelfWhenNoOtherHostIsFree(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(3 << 20)
		h := s.AwaitWhole(f)[0]
		h.Stop()
		restore := s.Backup(h)
		holders := s.AwaitWhole(f, h)
		rig.Stop(append(s.HostsBut(append(slices.Clone(holders), h)...), holders[1])...)
		s.Start(h)
		if got := s.AwaitWhole(f, holders[1]); got[1] != h {
			t.Fatalf("the seat is %v's", got[1].Peer())
		}
		h.Stop()
		restore()
		old := s.ShelvesOn(h)
		s.Start(h)
		s.Await("the shelf to be rebuilt", func() bool { return len(s.ShelvesOn(h)) == 1 && !slices.Equal(s.ShelvesOn(h), old) })
		s.AwaitWhole(f, holders[1])
	})
}

func TestTwoHostsThatHaveTakenEachOthersSeatsHandTheirOldShelvesOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		x, y := s.Holders[0], s.Holders[1]
		rig.Stop(x, y)
		holders := s.AwaitWhole(s.F, x, y)
		rig.Stop(s.HostsBut(append(slices.Clone(holders), x, y)...)...)
		// The second seat's holder takes no handover and no repair, as if it had died.
		failing := s.PutFrontOn(holders[1])
		api.Rebuild.Handle(failing.Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) {
			return rpc.None{}, rpc.Errorf(rpc.Unavailable, "not now")
		})
		api.AskSuccessor.Handle(failing.Server, func(context.Context, rpc.Caller, api.SuccessorRequest) ([]int64, error) {
			return nil, rpc.Errorf(rpc.Unavailable, "not now")
		})
		holders[0].Stop()
		s.Start(y)
		s.AwaitWhole(s.F, holders[0])
		s.DeleteShelves(holders[1])
		s.AwaitStatus("the second loss", func(r api.SwarmReport) bool { return r.SlotsLost == 1 })
		s.Start(x)
		if got := s.AwaitWhole(s.F, holders[:2]...); got[0] != y || got[1] != x {
			t.Fatal("the two have not changed places")
		}
		time.Sleep(2 * time.Duration(s.Deadline))
		if shelves := append(s.ShelvesOn(x), s.ShelvesOn(y)...); len(shelves) > 2 {
			t.Errorf("two deadlines later they have %v", shelves)
		}
		s.AwaitWhole(s.F, holders[:2]...)
		s.AwaitFile(s.F)
	})
}
