package keeper

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

// fillSeats gives every vacant seat a holder.
func (c claim) fillSeats() {
	for index, seat := range c.rec.Seats {
		if seat.Host == group.Vacant {
			h, _ := c.addHost(c.t)
			c.edit(func(rec *group.Record) { rec.Seats[index].Host = h.Num })
		}
	}
}

// newLeftover returns a whole group, and a shelf that can never take its seat.
func newLeftover(t *testing.T) claim {
	c := newClaim(t)
	c.fillSeats()
	c.edit(func(rec *group.Record) { repair.Fence(rec, shelftest.Index, 9) })
	return c
}

func TestALeftoverShelfIsHandedOverOnlyInAWholeGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newLeftover(t)
		holed := func(indexes ...int) (troubles []group.Trouble) {
			for _, index := range indexes {
				troubles = append(troubles, group.Trouble{Index: index, Kind: group.Holed, Holes: []int64{0}, Former: []group.HostNum{c.stray.Num}})
			}
			return troubles
		}
		for _, step := range []struct {
			name     string
			troubles []group.Trouble
			dropped  bool
		}{
			{"its successor has a hole", holed(shelftest.Index), false},
			{"another seat has a hole", holed(3), false},
			{"another seat is lost", []group.Trouble{{Index: 3, Kind: group.Lost}}, false},
			{"another seat is late with a proof", []group.Trouble{{Index: 3, Kind: group.Stalled}}, false},
			{"the only holes are of a file that cannot be rebuilt", holed(0, 1, 2), true},
			{"nothing is wrong", nil, true},
		} {
			c.dropped.Store(false)
			c.edit(func(rec *group.Record) { rec.Troubles = step.troubles })
			if c.find(true); c.dropped.Load() != step.dropped {
				t.Errorf("while %s, dropped: %v", step.name, c.dropped.Load())
			}
		}
	})
}

// Unlisted slots are only the leftover shelf's word, so a stranger must not be able
// to have an honest host keep whatever it likes.
func TestASuccessorCopiesOnlyFromAnOrderedShelfAndWithinBounds(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newLeftover(t)
		near, far := c.shelf.Slots[0].Place, c.shelf.Slots[1].Place
		near.Offset, far.Offset = c.rec.Contents.End, 1<<39
		wire.DropShelf.Handle(c.strays, func(context.Context, wire.Caller, identity.Signed[wire.Drop]) (wire.DropReply, error) {
			return wire.DropReply{Lacking: group.List{near, far}}, nil
		})
		var mu sync.Mutex
		var copied group.List
		wire.CopySlots.Handle(c.server, func(_ context.Context, _ wire.Caller, order wire.CopyOrder) (wire.None, error) {
			mu.Lock()
			defer mu.Unlock()
			copied = append(copied, order.Places...)
			return wire.None{}, nil
		})
		wantCopied := func(want ...group.Place) {
			t.Helper()
			c.find(true)
			mu.Lock()
			defer mu.Unlock()
			if !slices.Equal(copied, want) {
				t.Errorf("copied %v", copied)
			}
			copied = nil
		}
		wantCopied(near)

		c.shelf.Keeper = c.network.Anyone()
		wire.Describe.Handle(c.strays, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
			return wire.Description{Label: c.shelf.SignedLabel(5)}, nil
		})
		wantCopied()
	})
}

func TestAStuckShelfIsNoLongerCountedOnceAnInventoryLacksIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newLeftover(t)
		v := *c.view.Load()
		v.Working = []identity.ID{c.id()}
		c.count(&v, c.view.Load(), c.roster.clock.Now())
		c.view.Store(&v)
		lacking := wire.DropReply{Lacking: c.shelf.List(0)}
		headless := group.Label{Shelf: group.ShelfID{Group: group.NewID()}}
		c.noteDrop(leftover{host: c.stray, label: c.shelf.Label(5)}, lacking)
		c.noteDrop(leftover{host: c.stray, label: headless}, lacking)
		if got := c.countLeftovers(); got.Stuck != 2 {
			t.Fatalf("before the inventory: %+v", got)
		}
		c.noteLeftovers(c.stray, nil)
		if got := c.countLeftovers(); got.Shelves != 1 || got.Stuck != 1 { // A shelf without a head is in no inventory.
			t.Errorf("after it: %+v", got)
		}
	})
}
