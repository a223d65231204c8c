package keeper

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAStrayThatHasProvedNothingUnseatsNobody(t *testing.T) {
	k := newUnindexed(t)
	wire.Describe.Handle(k.server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
		return wire.Description{Label: k.label(k.rec, 0, k.host)}, nil // and no list, so that no proof can be asked for
	})
	stray := repair.Shown{Label: group.Label{Shelf: group.ShelfID{Group: k.rec.ID}}, Sealed: true, Places: oneFile}
	if wins, err := k.contest(t.Context(), wire.Peer{}, stray, k.view.Load().host(k.host.Num)); wins || err == nil {
		t.Errorf("it wins: %v, with %v", wins, err)
	}
}

func TestNoShelfIsWholeByAListThatIsNotThere(t *testing.T) {
	k := newUnindexed(t)
	wire.Prove.Handle(k.server, func(context.Context, wire.Caller, wire.Challenge) (wire.Answer, error) { return wire.Answer{}, nil })
	if got := k.proveWhole(t.Context(), k.host.Peer, group.ShelfID{Group: group.NewID()}); got != judge.Void {
		t.Errorf("a proof of nothing was %v", got)
	}
}

// Whichever shelf is shown first takes a vacant seat. Sealed, it would keep the
// seat from the one that had it, whose host is only slower to join.
func TestNoShelfIsSealedUntilALostCatalogHasHeardItsHosts(t *testing.T) {
	k := newUnindexed(t)
	rec := k.rec.Clone()
	rec.ID, rec.Stage = group.NewID(), group.Open
	rec.Contents = group.Contents{}
	check(t, k.catalog.CreateGroup(t.Context(), rec, nil))
	rec, err := k.catalog.Seal(t.Context(), rec.ID, oneFile, nil)
	check(t, err)
	k.ledger.note(rec)
	var sealed atomic.Bool
	wire.SealShelf.Handle(k.server, func(context.Context, wire.Caller, wire.SealOrder) (wire.None, error) {
		sealed.Store(true)
		return wire.None{}, nil
	})
	for _, surveyed := range []bool{false, true} {
		v := *k.view.Load()
		v.generation.Behind, v.surveyed = true, surveyed
		k.tendGroups(&v)
		if k.chores.wait(); sealed.Load() != surveyed {
			t.Errorf("surveyed: %v, but sealed: %v", surveyed, sealed.Load())
		}
	}
}
