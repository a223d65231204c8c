package keeper

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

// removedKeeper returns a key that the newest set omits, and ends the survey.
func (k unindexed) removedKeeper(t *testing.T) *identity.Self {
	key := k.network.Keeper()
	check(t, k.sets.adopt(k.network.Set(2, twoOfFour, k.deadline, key.ID())))
	v := *k.view.Load()
	v.Sure, v.Surveyed = true, true
	k.view.Store(&v)
	return key
}

func TestARemovedKeyCannotSignASeatOverToItsOwnHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		c.shelf.Keeper = c.removedKeeper(t)
		c.furnish(c.strays, c.stray, 5)
		wire.Describe.Handle(c.server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
			return wire.Description{}, wire.Errorf(wire.Unavailable, "not now")
		})
		c.find(true)
		c.chores.wait()
		if rec, _ := c.catalog.Group(c.rec.ID); rec.Seats[shelftest.Index].Host != c.host.Num {
			t.Error("the stray took the seat")
		}
	})
}

func TestARemovedKeyCannotBeginASurvey(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		before := k.catalog.Generation().Number
		mark := identity.Sign(k.removedKeeper(t), group.Mark{Generation: before + 7})
		check(t, k.checkMemory(t.Context(), k.host, wire.Vitals{Mark: &wire.SignedMark{Mark: &mark}}))
		if k.catalog.Generation().Number != before {
			t.Error("its mark began a generation")
		}
	})
}

func TestAShelfIsSignedAgainOnlyAfterAProof(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		c.removedKeeper(t)
		var signed atomic.Bool
		wire.OpenShelf.Handle(c.server, func(context.Context, wire.Caller, identity.Signed[group.Label]) (wire.None, error) {
			signed.Store(true)
			return wire.None{}, nil
		})
		for _, proves := range []bool{false, true} {
			c.proves(c.server, func([][]byte) error {
				if !proves {
					return wire.Errorf(wire.Unavailable, "not now")
				}
				return nil
			})
			if err := c.settle(t.Context(), c.host, wire.Holding{Shelf: c.shelf.ID, Sealed: true, Void: true}); signed.Load() != proves {
				t.Errorf("proved: %v, but signed again: %v (%v)", proves, signed.Load(), err)
			}
		}
	})
}
