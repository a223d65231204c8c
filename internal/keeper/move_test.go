package keeper

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAMoveEndsWhenItsNewHostIsConvicted(t *testing.T) {
	k, v := new(Keeper), new(census.View)
	v.Add(census.Host{Host: placement.Host{Num: 1}, Record: catalog.Host{Num: 1, Convictions: 1, ConvictedMS: 1000}})
	k.view.Store(v)
	if _, _, err := k.wanted(&move{Move: new(repair.Move), to: catalog.Host{Num: 1}}); !errors.Is(err, errAbandoned) {
		t.Errorf("got %v", err)
	}
}

func TestAHostConvictedDuringItsFirstProofIsNotSeated(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		to, err := k.catalog.AddHost(t.Context(), catalog.Host{Peer: wire.Peer{ID: identity.ID{1}}, Standing: wire.Good})
		check(t, err)
		check(t, k.convict(t.Context(), to.Num))
		v := k.look()
		need, _ := v.NeedOf(k.rec, 1, v.Holder)
		mv := &move{Move: &repair.Move{Need: need, To: to.Num, Limits: v.Limits}, to: to}
		if err := k.swap(t.Context(), mv, k.rec.Seats[1], repair.Rebuilt{Index: 1, Host: to.Num}); !errors.Is(err, errAbandoned) || mv.seated {
			t.Errorf("seated: %v (%v)", mv.seated, err)
		}
	})
}

func TestASlowHolderHasTheGraceToReportItsMend(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		k.deadline = settings.Deadline(30 * time.Second)
		wire.AwaitRebuild.Handle(k.server, func(ctx context.Context, _ wire.Caller, _ wire.RebuildWait) (wire.Progress, error) {
			pause.For(ctx, k.deadline.Grace()*4/10)
			return wire.Progress{Done: true}, ctx.Err()
		})
		mv := &move{Move: &repair.Move{Need: repair.Need{Shelf: group.ShelfID{Group: k.rec.ID}, Holder: k.host.Num}, To: k.host.Num}, to: k.host}
		if p, err := k.awaitRebuild(t.Context(), mv); !p.Done {
			t.Errorf("got %v", err)
		}
	})
}

// Its own keeper has it for good all along.
func TestAFirstProofThatNeverComesIsAStallOnlyIfWeCanReachTheHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		check(t, k.catalog.AddList(k.rec.ID, oneFile))
		k.deadline = settings.Deadline(time.Second)
		wire.Prove.Handle(k.server, func(ctx context.Context, _ wire.Caller, _ wire.Challenge) (wire.Answer, error) {
			<-ctx.Done()
			return wire.Answer{}, ctx.Err()
		})
		stalls := func() bool {
			k.takeSeat(t.Context(), &move{Move: &repair.Move{Need: repair.Need{Shelf: group.ShelfID{Group: k.rec.ID}}}, to: k.host}, nil)
			h, _ := k.catalog.Host(k.host.Num)
			return h.StalledMS != 0
		}
		if stalls() {
			t.Error("a host that answers us nothing is on probation")
		}
		wire.Ping.Handle(k.server, func(context.Context, wire.Caller, wire.PingRequest) (wire.Vitals, error) { return wire.Vitals{}, nil })
		for !stalls() { // on a busy machine, the ping may be late too
			check(t, k.chores.ctx.Err())
		}
	})
}

func TestAMoveIsCalledOffWhenItsHolderIsBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		to, server := k.addHost(t)
		pulse := &k.roster.hosts[k.host.Num].pulse
		pulse.Standing, pulse.Missed = wire.Silent, true
		k.recount()
		v := k.view.Load()
		need, ok := v.NeedOf(k.rec, 0, v.Holder)
		if !ok || need.Reason != repair.AtRisk {
			t.Fatalf("a silent host's seat needs %+v", need)
		}

		var polls atomic.Int32
		wire.AwaitRebuild.Handle(server, func(context.Context, wire.Caller, wire.RebuildWait) (wire.Progress, error) {
			if polls.Add(1) == 2 {
				k.withWatch(k.host.Num, nil, func(h *host, _ judge.Time) { h.pulse.Standing, h.pulse.Missed = wire.Good, false })
				k.recount()
			}
			return wire.Progress{Bytes: int64(polls.Load()), Done: polls.Load() > 2}, nil
		})
		_, err := k.awaitRebuild(t.Context(), &move{Move: &repair.Move{Need: need, To: to.Num}, to: to})
		if !errors.Is(err, errCalledOff) || polls.Load() != 2 {
			t.Errorf("%v, after %d reports", err, polls.Load())
		}
	})
}

func TestAMendThatWeCannotOrderIsNoFaultOfTheHolder(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		mend := &move{Move: &repair.Move{Need: repair.Need{Holder: k.host.Num}, To: k.host.Num}, to: k.host}
		if err := k.orderFailed(t.Context(), mend, context.DeadlineExceeded); endingOf(err) != repair.CalledOff {
			t.Errorf("with no answer to a ping either: %v", err)
		}
		if err := k.orderFailed(t.Context(), mend, wire.Errorf(wire.Failed, "no")); endingOf(err) != repair.Abandoned {
			t.Errorf("with a refusal: %v", err)
		}
		wire.Ping.Handle(k.server, func(context.Context, wire.Caller, wire.PingRequest) (wire.Vitals, error) { return wire.Vitals{}, nil })
		if err := k.orderFailed(t.Context(), mend, context.DeadlineExceeded); endingOf(err) != repair.Abandoned {
			t.Errorf("from a host that answers pings: %v", err)
		}
	})
}
