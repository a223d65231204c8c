package repair

import (
	"context"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// While the order is on its way, the group's record changes and another keeper's order reaches the host.
func TestAHostIsNotBlamedForRefusingAnOrderThatWasOvertaken(t *testing.T) {
	refuseOrder(t, 1, false)
}

// A label that is no later than the order's, or is ahead of the catalog, would excuse every refusal.
func TestAHostThatOnlyClaimsALaterOrderIsBlamed(t *testing.T) {
	t.Run("no later", func(t *testing.T) { refuseOrder(t, 0, true) })
	t.Run("ahead", func(t *testing.T) { refuseOrder(t, 1000, true) })
}

// refuseOrder has a host refuse an order as overtaken, and show a label that is some versions later.
func refuseOrder(t *testing.T, laterBy uint32, wantBlamed bool) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		to, server := k.AddHost()
		k.EndScan()
		k.EditView(func(v *view.View) { v.Session = 1 }) // A keeper with no session blames nobody.
		arrived, overtaken := make(chan struct{}), make(chan struct{})
		api.Rebuild.Handle(server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) {
			close(arrived)
			<-overtaken
			return rpc.None{}, rpc.Errorf(rpc.Conflict, "overtaken: the shelf has a later label")
		})
		v := k.View()
		need, _ := v.NeedOf(k.Rec, 1, v.Holder)
		mv, ended := &move{Move: &planner.Move{Need: need, To: to.Num, Resumed: true}, to: to}, make(chan error)
		api.ShowOrders.Handle(server, func(context.Context, rpc.Caller, rpc.None) ([]identity.Signed[group.Label], error) {
			later := *mv.ordered
			later.Version += laterBy
			return []identity.Signed[group.Label]{k.groups.Label(&later, mv.Shelf.Index, to)}, nil
		})
		go func() { ended <- k.move(t.Context(), mv) }()
		select {
		case <-arrived:
		case err := <-ended:
			t.Fatalf("no order was sent: %v", err)
		}
		k.Edit(func(*group.Record) {})
		close(overtaken)
		err := <-ended
		if rec, _ := k.Catalog.Group(k.Rec.ID); rec.Version <= mv.labelOrder {
			t.Fatal("the order is not out of date")
		}
		if blamed := endingOf(err).BlamesHost(); blamed != wantBlamed {
			t.Errorf("with a label %d versions later, blamed is %v: %v", laterBy, blamed, err)
		}
	})
}
