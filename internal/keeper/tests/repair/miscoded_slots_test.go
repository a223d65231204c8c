package repair_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// claimMiscoded replaces a host with one that has no disk. It takes every rebuild,
// and reports that all the slots were wrongly encoded.
func claimMiscoded(s *rig.Swarm, h *rig.Node, ended func()) *rpctest.Node {
	h.Stop()
	fake := rpctest.StartOn(s.T, h.Self, s.Listen(h), rpc.ServerOptions{})
	var offsets atomic.Pointer[[]int64]
	api.Ping.Handle(fake.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
		return api.PingReply{Boot: 1, Free: 1 << 40, Spare: 8}, nil
	})
	api.Rebuild.Handle(fake.Server, func(_ context.Context, _ rpc.Caller, o api.RebuildOrder) (rpc.None, error) {
		list, err := group.DecodeList(o.List)
		var all []int64
		for _, p := range list {
			all = append(all, p.Offset)
		}
		offsets.Store(&all)
		return rpc.None{}, err
	})
	api.AwaitRebuild.Handle(fake.Server, func(context.Context, rpc.Caller, api.RebuildWait) (api.Progress, error) {
		return api.Progress{Done: true, Spare: 8, Holes: *offsets.Load(), Miscoded: *offsets.Load()}, nil
	})
	api.Prove.Handle(fake.Server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) { return api.Answer{}, nil })
	api.EndRebuild.Handle(fake.Server, func(context.Context, rpc.Caller, group.ShelfID) (rpc.None, error) {
		ended()
		return rpc.None{}, nil
	})
	return fake
}

func TestRebuildersCannotWriteOffAGoodSlot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(rig.OwnGroup)
		holders := s.AwaitWhole(f)
		liars := s.SpareHosts(holders)
		var heard atomic.Int32
		var fakes []*rpctest.Node
		for _, h := range liars {
			fakes = append(fakes, claimMiscoded(s, h, sync.OnceFunc(func() { heard.Add(1) })))
		}
		holders[0].Stop()
		s.Await("every liar to have reported", func() bool { return int(heard.Load()) == len(liars) })

		report, err := s.Client.Stat(t.Context(), f.Cid)
		if s.Must(err); report.Slots[0].Host != holders[0].Self.ID() {
			t.Fatalf("a shelf with nothing on it has the seat: %+v", report.Slots[0])
		}
		s.AwaitStatus("the slot to count as lost", func(r api.SwarmReport) bool { return r.SlotsLost == 1 })
		fakes[0].Stop()
		s.Start(liars[0])
		s.AwaitWhole(f, holders[0])
	})
}

func TestMiscodedSlotsAreWrittenOffAndCounted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		wrongParity, noise := s.PutMiscoded(load.NewFile(1, 5000), 3), s.PutMiscoded(load.NewFile(2, 8), 0)
		honest := s.Put(5000)
		leaver := s.AwaitWhole(wrongParity)[3]
		s.AwaitWhole(noise)
		leaver.Stop()
		s.AwaitWhole(honest, leaver)
		s.AwaitStatus("the write-offs to be reported", func(r api.SwarmReport) bool {
			return r.SlotsLost == 0 && r.SlotsWrittenOff == 1+4 && slices.ContainsFunc(r.Warnings, func(w string) bool { return strings.Contains(w, "wrongly encoded") })
		})
		report, err := s.Client.Stat(t.Context(), wrongParity.Cid)
		s.Must(err)
		for i, slot := range report.Slots {
			if slot.WrittenOff != (i == 3) || (slot.State == "lost") != (i == 3) {
				t.Errorf("slot %d: %+v", i, slot)
			}
		}

		// The right slots of a file with one wrong one are still repaired.
		next := s.Holders(wrongParity)[0]
		next.Stop()
		s.Await("a right slot to be rebuilt", func() bool {
			h := s.Holders(wrongParity)[0]
			return h != nil && h != next
		})
	})
}

func TestADeadCopyIsRebuiltOnlyFromOneOfTheSameRoot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		content := load.NewFile(1, rig.OwnGroup)
		put := func() rig.File {
			cid, err := s.Client.Put(t.Context(), content.Reader(), content.Size)
			s.Must(err)
			return rig.File{Cid: cid}
		}
		holders := s.AwaitWhole(put())
		for _, h := range holders[1:] {
			h.Stop()
		}
		s.AwaitStatus("the file to be lost", func(r api.SwarmReport) bool { return r.SlotsLost == 3 })
		left := s.ShelvesOn(holders[0])

		s.Must(s.PutUnchecked(s.Pack(content).Counterfeit()))
		time.Sleep(quorumtest.Deadline.Grace()) // in which the keeper looks twice
		if r := s.AwaitStatus("a status", rig.AnyReport); r.SlotsLost != 3 {
			t.Fatalf("with only a false copy under its ID, %d of the file's slots count as lost", r.SlotsLost)
		}

		put()
		s.AwaitStatus("the dead copy to be rebuilt from the new one", func(r api.SwarmReport) bool { return r.SlotsLost == 0 && r.CopiesRetired == 0 })
		if now := s.ShelvesOn(holders[0]); len(left) != 1 || !slices.Contains(now, left[0]) {
			t.Errorf("the dead copy's last shelf was %v, and its host now has %v", left, now)
		}
	})
}

func TestAClaimToBeBuildingSteersNothingWithoutAnOrder(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(rig.OwnGroup)
		holders, self := s.AwaitWhole(f), s.Network.Anyone()
		c, stranger := rpctest.Client(t, self), rpctest.Start(t, self)
		found, err := api.Lookup.Do(t.Context(), c, s.Keeper.Peer(), api.LookupRequest{CIDs: []slot.ContentID{f.Cid}})
		s.Must(err)
		var pings, waitedFor atomic.Int32
		api.Ping.Handle(stranger.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
			pings.Add(1)
			return api.PingReply{Boot: 1, Free: 1 << 30, Building: []group.ShelfID{{Group: found[0].Locations[0].Group}}}, nil
		})
		api.Describe.Handle(stranger.Server, func(ctx context.Context, _ rpc.Caller, _ group.ShelfID) (api.Description, error) {
			waitedFor.Add(1)
			<-ctx.Done()
			return api.Description{}, ctx.Err()
		})
		s.Await("the stranger to be heard", func() bool {
			api.Join.Do(t.Context(), c, s.Keeper.Peer(), api.JoinRequest{Addr: stranger.Peer.Addr})
			return pings.Load() > 3
		})
		if r := s.AwaitStatus("a status", rig.AnyReport); r.Moving != 0 {
			t.Errorf("on a stranger's word, %d shelves are moving", r.Moving)
		}
		holders[0].Stop()
		if s.AwaitWhole(f, holders[0]); waitedFor.Load() > 0 {
			t.Errorf("the repair waited %d times for a host that was never given the shelf", waitedFor.Load())
		}
	})
}
