package keeper_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The host that comes back still has its old shelf, which is not handed over while
// the group lacks a seat. And it is the only one that could take that seat.
func TestTheLastFreeHostHandsItsOldShelfOverToTakeALostSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20)
		away := s.awaitWhole(f)[0]
		away.stop()
		holders := s.awaitWhole(f, away)
		for _, h := range s.hosts {
			if h == holders[1] || !slices.Contains(holders, h) {
				h.stop()
			}
		}
		s.await("a seat to be lost", func() bool { return s.standing(holders[1]) == api.Gone })
		s.start(away)
		if got := s.awaitWhole(f, holders[1]); got[1] != away || len(s.shelvesOn(away)) != 1 {
			t.Errorf("the seat is %v's, and the host that came back has %v", got[1].peer(), s.shelvesOn(away))
		}
		s.awaitFile(f)
	})
}

func TestStatusSaysThatARepairWaitsForAHandoverUntilAnotherHostIsFree(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20)
		holders := s.awaitWhole(f)
		spares := slices.DeleteFunc(slices.Clone(s.hosts), func(h *node) bool { return slices.Contains(holders, h) })
		for _, h := range append(spares, holders[0]) {
			h.stop()
		}
		// It never gives up the shelf that it says that it has.
		fake := rpctest.StartOn(t, spares[0].self, s.listen(spares[0]), rpc.ServerOptions{})
		api.Rebuild.Handle(fake.Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) {
			return rpc.None{}, api.HoldsOtherShelf(2)
		})
		api.Ping.Handle(fake.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
			return api.PingReply{Boot: 1, Free: 1 << 30, Spare: 1}, nil
		})
		s.awaitWarning("waits for a handover")
		s.start(spares[1])
		s.awaitWhole(f, holders[0])
		s.awaitStatus("no wait", func(r api.SwarmReport) bool { return r.AwaitingHandover == 0 })
	})
}

func TestAShelfThatHasLostItsHeadIsHandedOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20)
		holder := s.awaitWhole(f)[0]
		holder.stop()
		s.awaitWhole(f, holder)
		s.overwrite(holder, s.shelvesOn(holder)[0], 0, random(8192))
		s.start(holder)
		s.await("the shelf to go to the trash", func() bool {
			return len(s.filesOn(holder, ".trash")) == 1 && len(s.shelvesOn(holder)) == 0
		})
	})
}

// The disk is from when the host had another seat of the group, and that shelf keeps out the one that it owes now.
func TestAHolderWithAnOldDiskRebuildsItsShelfWhenNoOtherHostIsFree(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20)
		h := s.awaitWhole(f)[0]
		h.stop()
		restore := s.backup(h)
		holders := s.awaitWhole(f, h)
		stop(append(s.hostsBut(append(slices.Clone(holders), h)...), holders[1])...)
		s.start(h)
		if got := s.awaitWhole(f, holders[1]); got[1] != h {
			t.Fatalf("the seat is %v's", got[1].peer())
		}
		h.stop()
		restore()
		old := s.shelvesOn(h)
		s.start(h)
		s.await("the shelf to be rebuilt", func() bool { return len(s.shelvesOn(h)) == 1 && !slices.Equal(s.shelvesOn(h), old) })
		s.awaitWhole(f, holders[1])
	})
}

func TestTwoHostsThatHaveTakenEachOthersSeatsHandTheirOldShelvesOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		x, y := s.holders[0], s.holders[1]
		stop(x, y)
		holders := s.awaitWhole(s.f, x, y)
		stop(s.hostsBut(append(slices.Clone(holders), x, y)...)...)
		// The second seat's holder takes no handover and no repair, as if it had died.
		failing := s.putFrontOn(holders[1])
		api.Rebuild.Handle(failing.Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) {
			return rpc.None{}, rpc.Errorf(rpc.Unavailable, "not now")
		})
		api.AskSuccessor.Handle(failing.Server, func(context.Context, rpc.Caller, api.SuccessorRequest) ([]int64, error) {
			return nil, rpc.Errorf(rpc.Unavailable, "not now")
		})
		holders[0].stop()
		s.start(y)
		s.awaitWhole(s.f, holders[0])
		s.deleteShelves(holders[1])
		s.awaitStatus("the second loss", func(r api.SwarmReport) bool { return r.SlotsLost == 1 })
		s.start(x)
		if got := s.awaitWhole(s.f, holders[:2]...); got[0] != y || got[1] != x {
			t.Fatal("the two have not changed places")
		}
		time.Sleep(2 * time.Duration(s.deadline))
		if shelves := append(s.shelvesOn(x), s.shelvesOn(y)...); len(shelves) > 2 {
			t.Errorf("two deadlines later they have %v", shelves)
		}
		s.awaitWhole(s.f, holders[:2]...)
		s.awaitFile(s.f)
	})
}
