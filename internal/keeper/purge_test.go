package keeper

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A host frees whatever the admin has signed for, and the swarm may have changed since it was shown.
func TestAPurgeThatHasBecomeUnsafeIsNotPassedOn(t *testing.T) {
	for name, c := range map[string]struct {
		change func(claim, *wire.Purge)
		passed bool
	}{
		"nothing has changed":       {func(claim, *wire.Purge) {}, true},
		"its file has been listed":  {func(c claim, p *wire.Purge) { p.Slots = c.shelf.List(0) }, false},
		"its shelf has no seat now": {func(_ claim, p *wire.Purge) { p.Leftover = false }, false},
		"another seat has been lost": {func(c claim, _ *wire.Purge) {
			c.edit(func(rec *group.Record) { rec.Troubles = []group.Trouble{{Index: 3, Kind: group.Lost}} })
		}, false},
		"the catalog may lack files": {func(c claim, _ *wire.Purge) { c.setSure(false) }, false},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k := newLeftover(t)
			check(t, k.catalog.AddList(k.catalog.Unindexed()[0], oneFile))
			k.setSure(true)
			var passed atomic.Bool
			wire.PurgeShelf.Handle(k.strays, func(context.Context, wire.Caller, wire.PurgeOrder) (wire.None, error) {
				passed.Store(true)
				return wire.None{}, nil
			})
			unlisted := k.shelf.Slots[0].Place
			unlisted.Offset = k.rec.Contents.End
			p := wire.Purge{Label: k.shelf.Label(5), Slots: group.List{unlisted}, Leftover: true}
			c.change(k, &p)
			if _, err := k.purge(t.Context(), wire.Caller{}, identity.Sign(k.network.Admin, p)); passed.Load() != c.passed {
				t.Errorf("passed on: %v (%v)", passed.Load(), err)
			}
		})
	}
}

func (c claim) setSure(sure bool) {
	v := *c.view.Load()
	v.Session, v.Sure, v.Generation = 1, sure, c.catalog.Generation()
	c.view.Store(&v)
}
