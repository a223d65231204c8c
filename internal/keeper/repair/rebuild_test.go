package repair

import (
	"context"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/keeper/handover"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B3372
func TestAHostMakesWayOnlyForARebuildThatItWouldTake(t *testing.T) {
	for name, busy := range map[string]bool{"busy": true, "free": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			c := keepertest.NewStray(t)
			const lost = shelftest.Index + 1
			c.Edit(func(rec *group.Record) { seats.Lose(rec, lost, 1) })
			c.EndScan()
			api.Rebuild.Handle(c.StrayServer, func(_ context.Context, _ rpc.Caller, order api.RebuildOrder) (rpc.None, error) {
				if busy {
					return rpc.None{}, rpc.Errorf(rpc.Busy, "the host has all the rebuilds that it can take")
				} else if !order.Beside && !c.Dropped.Load() {
					return rpc.None{}, api.HoldsOtherShelf(shelftest.Index)
				}
				return rpc.None{}, nil
			})
			k := serviceOn(c.Swarm)
			k.handover = handover.New(c.Base, c.Groups, k.audit, k.intake.(handover.Intake), &c.Above)
			v := k.View()
			rec, _ := k.Catalog.Group(c.Rec.ID)
			need, _ := v.NeedOf(rec, lost, v.Holder)
			err := k.order(t.Context(), &move{Move: &planner.Move{Need: need, To: c.Stray.Num, Limits: v.Limits, Stray: &c.Shelf.ID}, to: c.Stray})
			if c.Dropped.Load() == busy || (err != nil) != busy {
				t.Errorf("handed over: %v, and the order got %v", c.Dropped.Load(), err)
			}
		})
	}
}
