package keeper

import (
	"context"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestWhatIsLeftOfAMoveClaimsItsSeatLast(t *testing.T) {
	g := group.NewID()
	calledOff := wire.Holding{Shelf: group.ShelfID{Group: g, Index: 20}, Order: 3, Sealed: true}
	seated := wire.Holding{Shelf: group.ShelfID{Group: g, Index: 5}, Order: 4, Sealed: true}
	unfinished := wire.Holding{Shelf: group.ShelfID{Group: g, Index: 1}, Order: 5}
	other := wire.Holding{Shelf: group.ShelfID{Group: group.NewID()}}
	for _, holdings := range [][]wire.Holding{{calledOff, seated, unfinished, other}, {unfinished, other, seated, calledOff}} {
		if best, rest := bestOfEachGroup(holdings); !slices.Equal(best, []wire.Holding{seated, other}) || len(rest) != 2 {
			t.Errorf("best are %v, and the rest %v", best, rest)
		}
	}
}

// Their turns may have been about to come when the catalog was lost.
func TestTheShelvesThatALostCatalogSeatsAreProvedAtOnce(t *testing.T) {
	k := newUnindexed(t)
	wire.Inventory.Handle(k.server, func(context.Context, wire.Caller, wire.None) ([]wire.Holding, error) { return nil, nil })
	v, h, now := *k.view.Load(), k.roster.hosts[k.host.Num], k.roster.clock.Now()
	v.Generation.Number, v.Generation.Behind, h.watch.checked = 7, true, 7
	h.watch.dossier.Due(now, nil) // it joined with no seats
	k.startInventory(&v, h, now)
	k.chores.wait()
	if due := h.watch.dossier.Due(now, []group.ID{k.rec.ID}); len(due) != 1 {
		t.Errorf("due: %v", due)
	}
}
