package recovery

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAStrayShelfIsHandedOverOnlyInAWholeGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newStray(t)
		holed := func(indexes ...int) (faults []group.Fault) {
			for _, index := range indexes {
				faults = append(faults, group.Fault{Index: index, Kind: group.Holed, Holes: []int64{0}, ExtraSources: []group.HostNum{c.Stray.Num}})
			}
			return faults
		}
		for _, step := range []struct {
			name    string
			faults  []group.Fault
			dropped bool
		}{
			{"its successor has a hole", holed(shelftest.Index), false},
			{"another seat has a hole", holed(3), false},
			{"another seat is lost", []group.Fault{{Index: 3, Kind: group.Lost}}, false},
			{"another seat is late with a proof", []group.Fault{{Index: 3, Kind: group.Late}}, false},
			{"the only holes are of a file that cannot be rebuilt", holed(0, 1, 2), true},
			{"nothing is wrong", nil, true},
		} {
			c.Dropped.Store(false)
			c.Edit(func(rec *group.Record) { rec.Faults = step.faults })
			if c.find(view.Waiting); c.Dropped.Load() != step.dropped {
				t.Errorf("while %s, dropped: %v", step.name, c.Dropped.Load())
			}
		}
	})
}

// Unlisted slots are only the stray shelf's word, so a stranger must not be able
// to have an honest host keep whatever it likes.
func TestASuccessorCopiesOnlyFromAnOrderedShelfAndWithinBounds(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newStray(t)
		near, far := c.Shelf.Slots[0].Place, c.Shelf.Slots[1].Place
		near.Offset, far.Offset = c.Rec.Contents.End, 1<<39
		api.DropShelf.Handle(c.StrayServer, func(context.Context, rpc.Caller, identity.Signed[api.Drop]) (api.DropReply, error) {
			return api.DropReply{Lacking: group.List{near, far}}, nil
		})
		var mu sync.Mutex
		var copied group.List
		api.CopySlots.Handle(c.Server, func(_ context.Context, _ rpc.Caller, order api.CopyOrder) (rpc.None, error) {
			mu.Lock()
			defer mu.Unlock()
			copied = append(copied, order.Places...)
			return rpc.None{}, nil
		})
		wantCopied := func(want ...group.Place) {
			t.Helper()
			c.find(view.Waiting)
			mu.Lock()
			defer mu.Unlock()
			if !slices.Equal(copied, want) {
				t.Errorf("copied %v", copied)
			}
			copied = nil
		}
		wantCopied(near)

		c.Shelf.Keeper = c.Network.Anyone()
		api.Describe.Handle(c.StrayServer, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
			return api.Description{Label: c.Shelf.SignedLabel(5)}, nil
		})
		wantCopied()
	})
}
