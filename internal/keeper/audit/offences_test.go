package audit

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// A catalog that is lost while a proof is awaited numbers its hosts anew.
func TestAnOffenceSparesTheNextHostWithTheLiarsNumber(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := serviceOn(keepertest.Empty(t))
		ctx, cat := t.Context(), k.Catalog
		h, err := cat.AddHost(ctx, catalog.Host{Peer: rpc.Peer{ID: identity.ID{1}}, Standing: api.Good})
		check(t, err)
		for lies, liar := range []identity.ID{{2}, h.Peer.ID} {
			k.RecordOffence(ctx, catalog.Host{Num: h.Num, Peer: rpc.Peer{ID: liar}}, judge.Lie, group.NewID())
			if now, _ := cat.Host(h.Num); now.Offences[judge.Lie].Count != lies {
				t.Errorf("after a lie by %v, host %v has %d lies", liar.Short(), h.Peer.ID.Short(), now.Offences[judge.Lie].Count)
			}
		}
	})
}

// A keeper that dies between the two must not leave the loss without the probation.
func TestAStallIsWrittenDownBeforeTheLoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		held, _ := groups.HoldingOf(k.Rec, k.Host.Num)
		check(t, k.RecordLoss(t.Context(), held, judge.Stalled))
		if h, _ := k.Catalog.Host(k.Host.Num); h.Offences[judge.Stall].Last == 0 || h.Revision >= k.Catalog.Mark().Revision {
			t.Errorf("stalled at %d, in write %d of %d", h.Offences[judge.Stall].Last, h.Revision, k.Catalog.Mark().Revision)
		}
	})
}

func TestALossIsDatedByTheClockAsItIsNow(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		k.Origin += 24 * time.Hour // The clock was ahead when the keeper started.
		held, _ := groups.HoldingOf(k.Rec, k.Host.Num)
		check(t, k.RecordLoss(t.Context(), held, judge.Admitted))
		rec, _ := k.Catalog.Group(k.Rec.ID)
		if age := time.Since(time.UnixMilli(rec.Faults[0].UnixMS)); age.Round(time.Second) != k.Settings.ProofPeriod() {
			t.Errorf("the loss of a shelf that this keeper never proved is %v old", age)
		}
	})
}

// A host that is leaving is not made gone by its failed reads, but they keep it gone once it has been away.
func TestUnbanLiftsADismissalFromBeforeTheHostWasGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		stand := func(to api.Standing) {
			time.Sleep(time.Second)
			_, err := k.Catalog.UpdateHost(t.Context(), k.Host.Num, func(h *catalog.Host) error {
				h.Standing, h.SinceMS = to, time.Now().UnixMilli()
				return nil
			})
			check(t, err)
		}
		stand(api.Leaving)
		for range judge.DismissAt {
			check(t, k.recordFailedRead(t.Context(), k.Host, judge.ReadFailure{Wrong: true}, false))
		}
		stand(api.Gone)
		k.EditView(func(v *view.View) { v.Session = 1 })
		_, err := k.unban(t.Context(), rpc.Caller{}, api.HostChoice{All: true})
		check(t, err)
		h, _ := k.Catalog.Host(k.Host.Num)
		if _, dismissed := h.Offences.Dismissal(k.Deadline, k.Catalog.Clock()); dismissed {
			t.Error("the host is still dismissed")
		}
	})
}
