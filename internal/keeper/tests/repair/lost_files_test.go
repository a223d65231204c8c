package repair_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestALostFileIsNotRebuiltAgainUntilItCanBeRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(rig.OwnGroup)
		holders := s.AwaitWhole(f)
		orders := s.CountOrders(s.SpareHosts(holders))
		// One of the hosts that stay has lost its shelf, so there seem to be k sources.
		s.DeleteShelves(holders[1])
		holders[2].Stop()
		holders[3].Stop()
		s.AwaitStatus("the file to be lost", func(r api.SwarmReport) bool { return r.SlotsLost == 3 })
		time.Sleep(time.Duration(s.Deadline))
		tried := orders.Load()
		if time.Sleep(2 * time.Duration(s.Deadline)); tried == 0 || orders.Load() != tried {
			t.Fatalf("after %d orders in vain, %d more were given", tried, orders.Load()-tried)
		}
		s.Start(holders[2])
		s.AwaitWhole(f, holders[3])
	})
}

func TestAFileThatHasKSlotsAgainIsRebuiltThoughAnotherOfItsGroupStaysLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		sound, lost := s.Put(1000), s.Put(1000)
		holders := s.AwaitWhole(lost)
		rig.Stop(s.HostsBut(holders...)...) // so that the holes stay on these hosts
		entry, _ := s.Encode(lost.Data)
		s.SpoilSlots(entry)
		time.Sleep(2 * time.Duration(s.Deadline))
		s.AddHosts(3)
		s.DeleteShelves(holders[1])
		rig.Stop(holders[2:]...)
		time.Sleep(2 * time.Duration(s.Deadline)) // for the rebuilds to fail

		s.Start(holders[2])
		time.Sleep(time.Duration(s.Deadline))
		rig.Stop(holders[0], holders[2])
		s.WantReadNow(sound)
	})
}

// Nobody else may be asked for that hole, and the holder's failure says nothing new of the file.
func TestAHolderThatFailsToRepairALostFileIsNeitherAskedAgainNorCountedAsMoving(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		sound, lost := s.Put(1000), s.Put(1000)
		s.AwaitWhole(lost)
		entry, _ := s.Encode(lost.Data)
		s.SpoilSlots(entry)
		s.AwaitStatus("the holes to be counted", func(r api.SwarmReport) bool { return r.SlotsLost == 4 })
		time.Sleep(time.Duration(s.Deadline))

		// It takes each order, fails it, and goes on saying that it is at work.
		var orders atomic.Int32
		f := s.PutFrontOn(s.AwaitWhole(sound)[0])
		api.Rebuild.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, o api.RebuildOrder) (rpc.None, error) {
			orders.Add(1)
			return api.Rebuild.Do(ctx, f.Client, f.Real, o)
		})
		api.AwaitRebuild.Handle(f.Server, func(context.Context, rpc.Caller, api.RebuildWait) (api.Progress, error) {
			return api.Progress{}, rpc.Errorf(rpc.Failed, "a lie")
		})
		api.EndRebuild.Handle(f.Server, func(context.Context, rpc.Caller, group.ShelfID) (rpc.None, error) { return rpc.None{}, nil })
		s.Keeper.Stop() // and so forgets that the repair has failed
		s.Start(s.Keeper)
		s.Await("a repair in place", func() bool { return orders.Load() > 0 })
		time.Sleep(3 * s.Deadline.Grace())
		if r := s.AwaitStatus("a status", rig.AnyReport); orders.Load() != 1 || r.Moving != 0 {
			t.Errorf("it was given %d orders, and %d shelves are moving", orders.Load(), r.Moving)
		}
	})
}

// No repair in place is coming that would find it.
func TestNewDamageBesideTheHoleOfALostFileIsALoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		sound, lost := s.Put(1000), s.Put(1000)
		s.AwaitWhole(lost)
		entry, _ := s.Encode(lost.Data)
		s.SpoilSlots(entry)
		s.AwaitStatus("the holes to be counted", func(r api.SwarmReport) bool { return r.SlotsLost == 4 })
		time.Sleep(time.Duration(s.Deadline))
		s.AddHost() // The free hosts may all be former holders, which keep their damaged slots and so can take no other seat.

		holder, shelf := s.AwaitWhole(sound)[0], s.ShelfOf(sound, 0)
		f := s.PutFrontOn(holder)
		api.Ping.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
			reply, err := api.Ping.Do(ctx, f.Client, f.Real, req)
			reply.Damaged = []group.ShelfID{shelf}
			return reply, err
		})
		var damaged atomic.Int64
		damaged.Store(slot.Align)
		api.ListDamage.Handle(f.Server, func(context.Context, rpc.Caller, group.ShelfID) ([]int64, error) {
			return []int64{damaged.Load()}, nil
		})
		if time.Sleep(2 * s.Deadline.Grace()); s.Holders(sound)[0] != holder {
			t.Fatal("it lost its seat for the hole")
		}
		damaged.Store(0)
		s.AwaitWhole(sound, holder)
	})
}

func TestStatDatesNoProofOfASlotThatItsShelfLacks(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		sound, lost := s.Put(1000), s.Put(1000)
		s.AwaitWhole(lost)
		entry, _ := s.Encode(lost.Data)
		s.SpoilSlots(entry)
		spoiled := time.Now()
		s.AwaitStatus("the holes to be counted", func(r api.SwarmReport) bool { return r.Holes == 4 })
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitWhole(sound)
		report, err := s.Client.Stat(t.Context(), lost.Cid)
		if s.Must(err); len(report.Slots) != s.Code.N {
			t.Fatalf("stat gives %+v", report)
		}
		for _, slot := range report.Slots {
			if slot.ProvedSince().After(spoiled) {
				t.Errorf("slot %d is %s, and was proved %v after it was spoiled", slot.Index, slot.State, slot.ProvedSince().Sub(spoiled))
			}
		}
	})
}
