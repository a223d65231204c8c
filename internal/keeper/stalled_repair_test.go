package keeper_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of what a stranger, or one bad file, can do to a repair.

func anyReport(api.SwarmReport) bool { return true }

// spareHosts returns the hosts that are not among some holders.
func (s *swarm) spareHosts(holders []*node) []*node {
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *node) bool { return slices.Contains(holders, h) })
}

// putMiscoded sends a file whose slots are noise from the given index on. The commit is refused, but
// the hosts keep what they have proved, so the file is listed once its group is sealed.
func (s *swarm) putMiscoded(content load.File, from int) file {
	s.Helper()
	encoded := s.pack(content).Falsify(from)
	if err := s.putUnchecked(encoded); !errors.Is(err, rogue.ErrMismatch) {
		s.Fatalf("the commit of a miscoded file: %v", err)
	}
	return file{cid: encoded.CID}
}

// claimMiscoded replaces a host with one that has no disk. It takes every rebuild,
// and reports that all the slots were wrongly encoded.
func (s *swarm) claimMiscoded(h *node, ended func()) *rpctest.Node {
	h.stop()
	fake := rpctest.StartOn(s.T, h.self, s.listen(h), rpc.ServerOptions{})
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
		s := newSwarm(t)
		f := s.put(ownGroup)
		holders := s.awaitWhole(f)
		liars := s.spareHosts(holders)
		var heard atomic.Int32
		var fakes []*rpctest.Node
		for _, h := range liars {
			fakes = append(fakes, s.claimMiscoded(h, sync.OnceFunc(func() { heard.Add(1) })))
		}
		holders[0].stop()
		s.await("every liar to have reported", func() bool { return int(heard.Load()) == len(liars) })

		report, err := s.client.Stat(t.Context(), f.cid)
		if s.must(err); report.Slots[0].Host != holders[0].self.ID() {
			t.Fatalf("a shelf with nothing on it has the seat: %+v", report.Slots[0])
		}
		s.awaitStatus("the slot to count as lost", func(r api.SwarmReport) bool { return r.SlotsLost == 1 })
		fakes[0].Stop()
		s.start(liars[0])
		s.awaitWhole(f, holders[0])
	})
}

func TestMiscodedSlotsAreWrittenOffAndCounted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		wrongParity, noise := s.putMiscoded(load.NewFile(1, 5000), 3), s.putMiscoded(load.NewFile(2, 8), 0)
		honest := s.put(5000)
		leaver := s.awaitWhole(wrongParity)[3]
		s.awaitWhole(noise)
		leaver.stop()
		s.awaitWhole(honest, leaver)
		s.awaitStatus("the write-offs to be reported", func(r api.SwarmReport) bool {
			return r.SlotsLost == 0 && r.SlotsWrittenOff == 1+4 && slices.ContainsFunc(r.Warnings, func(w string) bool { return strings.Contains(w, "wrongly encoded") })
		})
		report, err := s.client.Stat(t.Context(), wrongParity.cid)
		s.must(err)
		for i, slot := range report.Slots {
			if slot.WrittenOff != (i == 3) || (slot.State == "lost") != (i == 3) {
				t.Errorf("slot %d: %+v", i, slot)
			}
		}

		// The right slots of a file with one wrong one are still repaired.
		next := s.holders(wrongParity)[0]
		next.stop()
		s.await("a right slot to be rebuilt", func() bool {
			h := s.holders(wrongParity)[0]
			return h != nil && h != next
		})
	})
}

func TestADeadCopyIsRebuiltOnlyFromOneOfTheSameRoot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		content := load.NewFile(1, ownGroup)
		put := func() file {
			cid, err := s.client.Put(t.Context(), content.Reader(), content.Size)
			s.must(err)
			return file{cid: cid}
		}
		holders := s.awaitWhole(put())
		for _, h := range holders[1:] {
			h.stop()
		}
		s.awaitStatus("the file to be lost", func(r api.SwarmReport) bool { return r.SlotsLost == 3 })
		left := s.shelvesOn(holders[0])

		s.must(s.putUnchecked(s.pack(content).Counterfeit()))
		time.Sleep(quorumtest.Deadline.Grace()) // in which the keeper looks twice
		if r := s.awaitStatus("a status", anyReport); r.SlotsLost != 3 {
			t.Fatalf("with only a false copy under its ID, %d of the file's slots count as lost", r.SlotsLost)
		}

		put()
		s.awaitStatus("the dead copy to be rebuilt from the new one", func(r api.SwarmReport) bool { return r.SlotsLost == 0 && r.CopiesRetired == 0 })
		if now := s.shelvesOn(holders[0]); len(left) != 1 || !slices.Contains(now, left[0]) {
			t.Errorf("the dead copy's last shelf was %v, and its host now has %v", left, now)
		}
	})
}

func TestAClaimToBeBuildingSteersNothingWithoutAnOrder(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(ownGroup)
		holders, self := s.awaitWhole(f), s.network.Anyone()
		c, stranger := rpctest.Client(t, self), rpctest.Start(t, self)
		found, err := api.Lookup.Do(t.Context(), c, s.keeper.peer(), api.LookupRequest{CIDs: []slot.ContentID{f.cid}})
		s.must(err)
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
		s.await("the stranger to be heard", func() bool {
			api.Join.Do(t.Context(), c, s.keeper.peer(), api.JoinRequest{Addr: stranger.Peer.Addr})
			return pings.Load() > 3
		})
		if r := s.awaitStatus("a status", anyReport); r.Moving != 0 {
			t.Errorf("on a stranger's word, %d shelves are moving", r.Moving)
		}
		holders[0].stop()
		if s.awaitWhole(f, holders[0]); waitedFor.Load() > 0 {
			t.Errorf("the repair waited %d times for a host that was never given the shelf", waitedFor.Load())
		}
	})
}
