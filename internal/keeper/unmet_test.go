package keeper_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// countOrders counts the rebuilds that some hosts are given from now on.
func (s *swarm) countOrders(hosts []*node) *atomic.Int32 {
	var orders atomic.Int32
	for _, h := range hosts {
		f := s.putFrontOn(h)
		api.Rebuild.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, o api.RebuildOrder) (rpc.None, error) {
			orders.Add(1)
			return api.Rebuild.Do(ctx, f.client, f.real, o)
		})
	}
	return &orders
}

func TestALostFileIsNotRebuiltAgainUntilItCanBeRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(ownGroup)
		holders := s.awaitWhole(f)
		orders := s.countOrders(s.spareHosts(holders))
		// One of the hosts that stay has lost its shelf, so there seem to be k sources.
		s.deleteShelves(holders[1])
		holders[2].stop()
		holders[3].stop()
		s.awaitStatus("the file to be lost", func(r api.SwarmReport) bool { return r.SlotsLost == 3 })
		time.Sleep(time.Duration(s.deadline))
		tried := orders.Load()
		if time.Sleep(2 * time.Duration(s.deadline)); tried == 0 || orders.Load() != tried {
			t.Fatalf("after %d orders in vain, %d more were given", tried, orders.Load()-tried)
		}
		s.start(holders[2])
		s.awaitWhole(f, holders[3])
	})
}

func TestAFileThatHasKSlotsAgainIsRebuiltThoughAnotherOfItsGroupStaysLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		sound, lost := s.put(1000), s.put(1000)
		holders := s.awaitWhole(lost)
		stop(s.hostsBut(holders...)...) // so that the holes stay on these hosts
		entry, _ := s.encode(lost.data)
		s.spoilSlots(entry)
		time.Sleep(2 * time.Duration(s.deadline))
		s.addHosts(3)
		s.deleteShelves(holders[1])
		stop(holders[2:]...)
		time.Sleep(2 * time.Duration(s.deadline)) // for the rebuilds to fail

		s.start(holders[2])
		time.Sleep(time.Duration(s.deadline))
		stop(holders[0], holders[2])
		s.wantReadNow(sound)
	})
}

// Nobody else may be asked for that hole, and the holder's failure says nothing new of the file.
func TestAHolderThatFailsToRepairALostFileIsNeitherAskedAgainNorCountedAsMoving(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		sound, lost := s.put(1000), s.put(1000)
		s.awaitWhole(lost)
		entry, _ := s.encode(lost.data)
		s.spoilSlots(entry)
		s.awaitStatus("the holes to be counted", func(r api.SwarmReport) bool { return r.SlotsLost == 4 })
		time.Sleep(time.Duration(s.deadline))

		// It takes each order, fails it, and goes on saying that it is at work.
		var orders atomic.Int32
		f := s.putFrontOn(s.awaitWhole(sound)[0])
		api.Rebuild.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, o api.RebuildOrder) (rpc.None, error) {
			orders.Add(1)
			return api.Rebuild.Do(ctx, f.client, f.real, o)
		})
		api.AwaitRebuild.Handle(f.Server, func(context.Context, rpc.Caller, api.RebuildWait) (api.Progress, error) {
			return api.Progress{}, rpc.Errorf(rpc.Failed, "a lie")
		})
		api.EndRebuild.Handle(f.Server, func(context.Context, rpc.Caller, group.ShelfID) (rpc.None, error) { return rpc.None{}, nil })
		s.keeper.stop() // and so forgets that the repair has failed
		s.start(s.keeper)
		s.await("a repair in place", func() bool { return orders.Load() > 0 })
		time.Sleep(3 * s.deadline.Grace())
		if r := s.awaitStatus("a status", anyReport); orders.Load() != 1 || r.Moving != 0 {
			t.Errorf("it was given %d orders, and %d shelves are moving", orders.Load(), r.Moving)
		}
	})
}

// No repair in place is coming that would find it.
func TestNewDamageBesideTheHoleOfALostFileIsALoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		sound, lost := s.put(1000), s.put(1000)
		s.awaitWhole(lost)
		entry, _ := s.encode(lost.data)
		s.spoilSlots(entry)
		s.awaitStatus("the holes to be counted", func(r api.SwarmReport) bool { return r.SlotsLost == 4 })
		time.Sleep(time.Duration(s.deadline))
		s.addHost() // The free hosts may all be former holders, which keep their damaged slots and so can take no other seat.

		holder, shelf := s.awaitWhole(sound)[0], s.shelfOf(sound, 0)
		f := s.putFrontOn(holder)
		api.Ping.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
			reply, err := api.Ping.Do(ctx, f.client, f.real, req)
			reply.Damaged = []group.ShelfID{shelf}
			return reply, err
		})
		var damaged atomic.Int64
		damaged.Store(slot.Align)
		api.ListDamage.Handle(f.Server, func(context.Context, rpc.Caller, group.ShelfID) ([]int64, error) {
			return []int64{damaged.Load()}, nil
		})
		if time.Sleep(2 * s.deadline.Grace()); s.holders(sound)[0] != holder {
			t.Fatal("it lost its seat for the hole")
		}
		damaged.Store(0)
		s.awaitWhole(sound, holder)
	})
}

func TestStatDatesNoProofOfASlotThatItsShelfLacks(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		sound, lost := s.put(1000), s.put(1000)
		s.awaitWhole(lost)
		entry, _ := s.encode(lost.data)
		s.spoilSlots(entry)
		spoiled := time.Now()
		s.awaitStatus("the holes to be counted", func(r api.SwarmReport) bool { return r.Holes == 4 })
		time.Sleep(time.Duration(s.deadline))
		s.awaitWhole(sound)
		report, err := s.client.Stat(t.Context(), lost.cid)
		if s.must(err); len(report.Slots) != s.code.N {
			t.Fatalf("stat gives %+v", report)
		}
		for _, slot := range report.Slots {
			if slot.ProvedSince().After(spoiled) {
				t.Errorf("slot %d is %s, and was proved %v after it was spoiled", slot.Index, slot.State, slot.ProvedSince().Sub(spoiled))
			}
		}
	})
}
