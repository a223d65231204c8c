package repair

import (
	"context"
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// While the order is on its way, the group's record changes and another keeper's order reaches the host.
func TestAHostIsNotBlamedForRefusingAnOrderThatWasOvertaken(t *testing.T) {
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
		var blamed error
		if endingOf(err).BlamesHost() {
			blamed = fmt.Errorf("the host is backed off: %w", err)
		}
		knownbug.Shows(t, "B925", blamed)
	})
}
