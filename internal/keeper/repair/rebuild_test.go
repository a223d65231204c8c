package repair

import (
	"context"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B3372, B5016
func TestAHostKeepsItsStrayBesideTheShelfThatItRebuilds(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := keepertest.NewStray(t)
		const lost = shelftest.Index + 1
		c.Edit(func(rec *group.Record) { seats.Lose(rec, lost, 1) })
		c.EndScan()
		api.Rebuild.Handle(c.StrayServer, func(_ context.Context, _ rpc.Caller, order api.RebuildOrder) (rpc.None, error) {
			if !order.Beside {
				return rpc.None{}, api.HoldsOtherShelf(shelftest.Index)
			}
			return rpc.None{}, nil
		})
		k := serviceOn(c.Swarm)
		v := k.View()
		rec, _ := k.Catalog.Group(c.Rec.ID)
		need, _ := v.NeedOf(rec, lost, v.Holder)
		err := k.order(t.Context(), &move{Move: &planner.Move{Need: need, To: c.Stray.Num, Limits: v.Limits, Beside: true}, to: c.Stray})
		if c.Dropped.Load() || err != nil {
			t.Errorf("handed over: %v, and the order got %v", c.Dropped.Load(), err)
		}
	})
}

// B3300. The planner starts the holder's time when it first gets the need. The group's other seats are vacant, so it is endangered.
func TestHolesAreNotPlannedInAScanUntilTheirHolderCanGetAnOrder(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		k.Edit(func(rec *group.Record) { seats.AddHoles(rec, rec.IndexOf(k.Host.Num), nil, 1) })
		for _, shown := range []bool{false, true} {
			k.EditView(func(v *view.View) {
				v.Phase, v.Generation.Number, v.Hosts = view.Scanning, 7, slices.Clone(v.Hosts)
				if shown {
					v.Host(k.Host.Num).Status.Scanned = 7
				}
			})
			planned := slices.ContainsFunc(k.plan(k.View()), func(need seats.Need) bool { return need.Reason == seats.Holed })
			if planned != shown {
				t.Errorf("the holder has shown its shelves: %v, and its holes are planned: %v", shown, planned)
			}
		}
	})
}
