package keeper

import (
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
