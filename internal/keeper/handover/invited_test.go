package handover

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAShelfOfAnInvitedSeatIsStillNeededBesideAGuests(t *testing.T) {
	for name, closed := range map[string]bool{"open": false, "closed": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			c := keepertest.NewStray(t)
			c.Network.Closed = closed
			_, err := c.Base.Self.Trust().Adopt(c.Network.Set(2, c.Rec.Code, c.Base.Deadline))
			check(t, err)
			c.EditView(func(v *view.View) { v.Phase, v.Host(c.Host.Num).Guest = view.Complete, closed })

			c.Rec, _ = c.Base.Catalog.Group(c.Rec.ID)
			_, err = serviceOn(c.Swarm).PrepareDrop(t.Context(), Stray{Host: c.Stray, Label: c.Shelf.Label(5), Ordered: true}, c.Rec)
			v := c.Base.View()
			needed, inTrash := v.CountsOn(c.Stray.Num, c.Rec, shelftest.Index), v.CountsOnTrashed(c.Stray.Num, c.Rec, shelftest.Index)
			if (err != nil) != closed || needed != closed || inTrash != closed {
				t.Errorf("the handover gave %v; the shelf is needed: %v, and in the trash: %v", err, needed, inTrash)
			}
		})
	}
}
