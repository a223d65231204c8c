package keeper

import (
	"context"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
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

// Their shelves may have been dropped since.
func TestTheSeatsThatAnOldCatalogBringsBackAreProvedAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		wire.Inventory.Handle(k.server, func(context.Context, wire.Caller, wire.None) ([]wire.Holding, error) { return nil, nil })
		v, h, now := *k.view.Load(), k.roster.hosts[k.host.Num], k.roster.clock.Now()
		v.Generation.Number, v.Generation.Behind, h.watch.checked = 7, true, 7
		h.watch.dossier.Due(now, nil) // it had moved out of them
		k.startInventory(&v, h, now)
		k.chores.wait()
		if due := h.watch.dossier.Due(now, []group.ID{k.rec.ID}); len(due) != 1 {
			t.Errorf("due: %v", due)
		}
	})
}

// Its turn may have been about to come when the catalog was lost.
func TestAShelfThatTakesAVacantSeatIsProvedAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		late, server := k.addHost(t)
		shelf := group.ShelfID{Group: k.rec.ID, Index: 1}
		label := identity.Sign(k.cfg.Self, group.Label{Mark: group.Mark{Generation: 7}, Shelf: shelf, Code: twoOfFour, Host: late.Peer.ID})
		wire.Describe.Handle(server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
			return wire.Description{Label: label}, nil
		})
		dossier, now := k.roster.hosts[late.Num].watch.dossier, k.roster.clock.Now()
		dossier.Due(now, nil) // it joined with no seats
		_, err := k.recall(t.Context(), late, wire.Holding{Shelf: shelf})
		if due := dossier.Due(now, k.catalog.GroupsOf(late.Num)); len(due) != 1 {
			t.Errorf("due: %v (%v)", due, err)
		}
	})
}

func TestNoHostHasASecondInventoryWhileAnotherWaitsForItsFirst(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		const more = 20
		for i := range more {
			_, err := k.catalog.AddHost(t.Context(), catalog.Host{Peer: wire.Peer{ID: identity.ID{byte(i)}}, Standing: wire.Good})
			check(t, err)
		}
		had := map[group.HostNum]bool{}
		for round := range 1 + more { // with room for one at a time
			k.roster.tick(k.steady(), true)
			k.recount()
			first := k.roster.watched[0]
			if had[first.record.Num] {
				t.Fatalf("after %d inventories, host %d is first again", round, first.record.Num)
			}
			had[first.record.Num] = true
			k.withWatch(first.record.Num, nil, func(h *host, now judge.Time) { k.startInventory(k.view.Load(), h, now) })
			k.chores.wait()
			first.watch.nextInventory = 0 // as any host can bring about, by saying that it has restarted
		}
	})
}
