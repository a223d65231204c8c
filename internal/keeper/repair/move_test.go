package repair

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

func TestAMoveEndsWhenItsNewHostFailsARead(t *testing.T) {
	k, v := &Service{Node: new(node.Node)}, new(view.View)
	v.Add(view.Host{Host: placement.Host{Num: 1}, Record: catalog.Host{Num: 1, Offences: judge.Offences{judge.FailedRead: {Count: 1, Last: 1000}}}})
	k.SetView(v)
	if _, _, err := k.currentNeed(&move{Move: new(planner.Move), to: catalog.Host{Num: 1}}); !errors.Is(err, errAbandoned) {
		t.Errorf("got %v", err)
	}
}

func TestAHostThatFailsAReadDuringItsFirstProofIsNotSeated(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		to, err := k.Catalog.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: identity.ID{1}}, Standing: api.Good})
		check(t, err)
		_, err = k.Catalog.UpdateHost(t.Context(), to.Num, func(h *catalog.Host) error {
			h.Offences.Add(k.Deadline, judge.FailedRead, group.FirstInstant)
			return nil
		})
		check(t, err)
		v := k.Members.Look()
		need, _ := v.NeedOf(k.Rec, 1, v.Holder)
		mv := &move{Move: &planner.Move{Need: need, To: to.Num, Limits: v.Limits}, to: to}
		if err := k.swap(t.Context(), mv, k.Rec.Seats[1], seats.Rebuilt{Index: 1, Host: to.Num}); !errors.Is(err, errAbandoned) || mv.seated != nil {
			t.Errorf("seated: %v (%v)", mv.seated, err)
		}
	})
}

// A keeper that is no member of etcd runs on when the catalog goes back in time. A move
// that it began before would take a seat from a shelf that the hosts have yet to show.
func TestNoSeatChangesHandsUntilTheScanOfTheCatalogsGenerationIsOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		to, _ := k.AddHost()
		k.EndScan()
		v := k.View()
		need, _ := v.NeedOf(k.Rec, 1, v.Holder)
		seated := func() bool {
			mv := &move{Move: &planner.Move{Need: need, To: to.Num, Limits: placement.Limits{PerMachine: 4, PerRegion: 4, Newcomers: 4}}, to: to, contents: k.Rec.Contents}
			k.swap(t.Context(), mv, k.Rec.Seats[1], seats.Rebuilt{Index: 1, Host: to.Num})
			return mv.seated != nil
		}
		check(t, k.Catalog.NewGeneration(t.Context(), true))
		if seated() {
			t.Fatal("a shelf was seated by the view of an earlier generation")
		}
		if k.Members.Look(); seated() {
			t.Fatal("a shelf was seated during the recovery scan")
		}
		if k.EndScan(); !seated() {
			t.Error("the shelf was not seated after the recovery scan")
		}
	})
}

// Stat can read the new seat before the write returns, so the proof must not wait for that. Here the write is refused.
func TestANewHostsProofIsKnownBeforeItsSeatIsWritten(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		to, _ := k.AddHost()
		k.EndScan()
		v := k.View()
		need, _ := v.NeedOf(k.Rec, 1, v.Holder)
		check(t, k.Catalog.NewGeneration(t.Context(), true))
		mv := &move{Move: &planner.Move{Need: need, To: to.Num}, to: to}
		if err := k.swap(t.Context(), mv, k.Rec.Seats[1], seats.Rebuilt{Index: 1, Host: to.Num}); !errors.Is(err, errCancelled) {
			t.Fatalf("the swap ended with %v", err)
		}
		if k.MoveProof(k.Rec.ID, to.Num).IsZero() {
			t.Error("the proof is not known")
		}
	})
}

func TestASlowHolderHasTheGraceToReportItsRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		k.Deadline = settings.Deadline(30 * time.Second)
		api.AwaitRebuild.Handle(k.Server, func(ctx context.Context, _ rpc.Caller, _ api.RebuildWait) (api.Progress, error) {
			pause.For(ctx, k.Deadline.Grace()*4/10)
			return api.Progress{Done: true}, ctx.Err()
		})
		mv := &move{Move: &planner.Move{Need: seats.Need{Shelf: group.ShelfID{Group: k.Rec.ID}, Holder: k.Host.Num}, To: k.Host.Num}, to: k.Host}
		if p, err := k.awaitRebuild(t.Context(), mv); !p.Done {
			t.Errorf("got %v", err)
		}
	})
}

// Its own keeper has it for good all along.
func TestAFirstProofThatNeverComesIsAStallOnlyIfWeCanReachTheHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		k.Deadline = settings.Deadline(time.Second)
		api.Prove.Handle(k.Server, func(ctx context.Context, _ rpc.Caller, _ api.Challenge) (api.Answer, error) {
			<-ctx.Done()
			return api.Answer{}, ctx.Err()
		})
		stalls := func() bool {
			k.proveAndSwap(t.Context(), &move{Move: &planner.Move{Need: seats.Need{Shelf: group.ShelfID{Group: k.Rec.ID}}}, to: k.Host}, nil)
			h, _ := k.Catalog.Host(k.Host.Num)
			return h.Offences[judge.Stall].Last != 0
		}
		if stalls() {
			t.Error("a host that answers us nothing is on probation")
		}
		api.Ping.Handle(k.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) { return api.PingReply{}, nil })
		for !stalls() { // on a busy machine, the ping may be late too
			check(t, k.Tasks.Context().Err())
		}
	})
}

func TestAMoveIsCalledOffWhenItsHolderIsBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		to, server := k.AddHost()
		k.Members.MonitorOf(k.Host.Num).Publish(func(p *view.Status) { p.Standing, p.Missed = api.Silent, true })
		k.Recount()
		v := k.View()
		need, ok := v.NeedOf(k.Rec, 0, v.Holder)
		if !ok || need.Reason != seats.AtRisk {
			t.Fatalf("a silent host's seat needs %+v", need)
		}

		var polls atomic.Int32
		api.AwaitRebuild.Handle(server, func(context.Context, rpc.Caller, api.RebuildWait) (api.Progress, error) {
			if polls.Add(1) == 2 {
				k.Members.MonitorOf(k.Host.Num).Publish(func(p *view.Status) { p.Standing, p.Missed = api.Good, false })
				k.Recount()
			}
			return api.Progress{Bytes: int64(polls.Load()), Done: polls.Load() > 2}, nil
		})
		_, err := k.awaitRebuild(t.Context(), &move{Move: &planner.Move{Need: need, To: to.Num, Limit: time.Hour}, to: to})
		if !errors.Is(err, errCancelled) || polls.Load() != 2 {
			t.Errorf("%v, after %d reports", err, polls.Load())
		}
	})
}

func TestARepairThatWeCannotOrderIsNoFaultOfTheHolder(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		repair := &move{Move: &planner.Move{Need: seats.Need{Holder: k.Host.Num}, To: k.Host.Num}, to: k.Host}
		if err := k.orderFailed(t.Context(), repair, context.DeadlineExceeded); endingOf(err) != planner.Cancelled || !castsDoubtOnLinks(err) {
			t.Errorf("with no answer to a ping either: %v", err)
		}
		if err := k.orderFailed(t.Context(), repair, rpc.Errorf(rpc.Failed, "no")); endingOf(err) != planner.Abandoned {
			t.Errorf("with a refusal: %v", err)
		}
		api.Ping.Handle(k.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) { return api.PingReply{}, nil })
		if err := k.orderFailed(t.Context(), repair, context.DeadlineExceeded); endingOf(err) != planner.Abandoned {
			t.Errorf("from a host that answers pings: %v", err)
		}
	})
}

func TestOnlyAMoveThatMayHaveMissedItsHostTestsTheKeepersLinks(t *testing.T) {
	busy := rpc.Errorf(rpc.Busy, "no room")
	for end, want := range map[error]bool{nil: false, busy: false, errCancelled: false, errUnreached: true, errAbandoned: true} {
		if got := castsDoubtOnLinks(end); got != want {
			t.Errorf("%v: the links are tested: %v", end, got)
		}
	}
}

func TestAMoveThatAListOutgrewTakesItsSeatWithHoles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		g := newRig(t)
		check(t, g.Catalog.AddList(g.Rec.ID, keepertest.OneFile))
		extra := group.List{{Offset: keepertest.OneFile[0].End(), Entry: slot.Entry{CID: slot.ContentID{1}, Size: 1, Code: nodetest.TwoOfFour}}}
		to, server := g.AddHost()
		api.Rebuild.Handle(server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) { return rpc.None{}, nil })
		v := g.View()
		need, _ := v.NeedOf(g.Rec, 2, v.Holder)
		mv := &move{Move: &planner.Move{Need: need, To: to.Num, Limits: v.Limits}, to: to}
		check(t, g.order(t.Context(), mv))
		_, err := g.Catalog.Extend(t.Context(), g.Rec.ID, func(*group.Record, group.List) group.List { return extra })
		check(t, err)
		g.EndScan()
		g.swap(t.Context(), mv, g.Rec.Seats[2], seats.Rebuilt{Index: 2, Host: to.Num, Order: mv.labelOrder})
		if rec, _ := g.Catalog.Group(g.Rec.ID); rec.Seats[2].Host != to.Num || !slices.Equal(seats.FaultOf(rec, 2).Holes, extra.Offsets()) {
			t.Errorf("the seat is host %d's, with %+v", rec.Seats[2].Host, seats.FaultOf(rec, 2))
		}
	})
}

func TestAMoveDoesNotWaitForTheIndexToFill(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		api.Rebuild.Handle(k.Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) { return rpc.None{}, nil })
		need, _ := k.View().NeedOf(k.Rec, 1, k.View().Holder)
		check(t, k.order(t.Context(), &move{Move: &planner.Move{Need: need, To: k.Host.Num}, to: k.Host}))
	})
}

// Its next inventory may be a period away, since its host may be another keeper's.
func TestAShelfThatHasJustLostItsSeatStaysASource(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		old, _ := k.AddHost()
		to, _ := k.AddHost()
		need := seats.Need{Shelf: group.ShelfID{Group: k.Rec.ID, Index: 1}, Holder: old.Num}
		k.endRebuild(t.Context(), &move{Move: &planner.Move{Need: need, To: to.Num}, to: to, seated: k.Rec})
		if sources := k.groups.Sources(k.View(), k.Rec, groups.Reach{Fresh: true, Spares: true}); len(sources) != 2 || sources[1].Peer != old.Peer || sources[1].Index != 1 {
			t.Errorf("the spares are %v", sources)
		}
	})
}

// The holes are queued early in the scan, while their group is endangered, and then left out until it ends.
func TestAHoldersTimeToFillItsHolesDoesNotRunDuringAScan(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		k.FillSeats()
		other, _ := k.AddHost()
		addHole := func(rec *group.Record) { seats.AddHoles(rec, 0, []int64{0}, 1) }
		k.Edit(addHole)
		dispatch := func(now time.Time, holderIsIdle bool) []*planner.Move {
			v := k.Members.Look()
			swarm := v.Swarm
			swarm.Group, swarm.Planners, swarm.Hosts = k.Catalog.Group, 1, slices.Clone(swarm.Hosts)
			swarm.Pool = placement.NewPool([]placement.Host{{Num: other.Num, Weight: 1}})
			for i := range swarm.Hosts {
				if h := &swarm.Hosts[i]; holderIsIdle || h.Num != k.Host.Num {
					h.Spare, h.Free, h.AsOf, h.Weight = 1, 1<<30, now, 1
				}
			}
			needs, _, _ := k.ownNeeds(v)
			moves, _ := k.scheduler.planner.Dispatch(now, swarm, needs)
			return moves
		}
		dispatch(time.Now().Add(-k.Deadline.InPlaceLimit()-k.Deadline.Grace()), false)
		k.EditView(func(v *view.View) { v.Phase = view.Scanning })
		k.Edit(func(rec *group.Record) { rec.Faults = nil }) // With this code any hole endangers, and would be queued.
		k.plan(k.View())
		k.Edit(addHole)
		if moves := dispatch(time.Now(), true); len(moves) != 1 || moves[0].To != k.Host.Num {
			t.Errorf("%d moves, and not just one by the holder", len(moves))
		}
	})
}

// The seat was vacant when the move was planned, and an inventory has since found its shelf on the move's own host.
func TestAShelfWhoseAssignmentAnOrderReplacedIsLookedAtAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		monitor := k.Members.MonitorOf(k.Host.Num)
		monitor.AcceptInventoryRequest()
		need := seats.Need{Shelf: group.ShelfID{Group: k.Rec.ID}, Holder: group.Vacant}
		k.endRebuild(t.Context(), &move{Move: &planner.Move{Need: need, To: k.Host.Num}, to: k.Host, calledOff: true})
		if h, _ := monitor.Snapshot(); !h.InventoryWanted {
			t.Error("the shelf stays without an assignment until its host's next routine inventory")
		}
		if spares := k.Catalog.SparesOn(k.Host.Num); len(spares) > 0 {
			t.Errorf("a shelf that has its seat is among the spares: %v", spares)
		}
	})
}
