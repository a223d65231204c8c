package recovery

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// removedKeeper returns a key that the newest set omits, and ends the recovery scan.
func removedKeeper(s *keepertest.Swarm) *identity.Self {
	key := s.Network.Keeper()
	s.Trust.HearSet(s.Network.Set(2, nodetest.TwoOfFour, s.Base.Deadline, key.ID()))
	s.EditView(func(v *view.View) { v.Phase = view.Complete })
	return key
}

func TestARemovedKeyCannotSignASeatOverToItsOwnHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		c.Shelf.Keeper = removedKeeper(c.Swarm)
		c.Give(c.StrayServer, c.Stray, 5)
		api.Describe.Handle(c.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
			return api.Description{}, rpc.Errorf(rpc.Unavailable, "not now")
		})
		c.find(view.Waiting)
		c.Tasks.Wait()
		if rec, _ := c.Catalog.Group(c.Rec.ID); rec.Seats[shelftest.Index].Host != c.Host.Num {
			t.Error("the stray took the seat")
		}
	})
}

func TestARemovedKeyCannotBeginAScan(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		before := k.Catalog.Generation().Number
		mark := identity.Sign(removedKeeper(k.Swarm), group.Mark{Generation: before + 7})
		check(t, k.Generation.CheckMark(t.Context(), k.Host, api.PingReply{Mark: &api.SignedMark{Mark: &mark}}))
		if k.Catalog.Generation().Number != before {
			t.Error("its mark began a generation")
		}
	})
}

func TestAHolderIsGivenItsAssignmentOnlyAfterAProof(t *testing.T) {
	for name, held := range map[string]api.Holding{
		"its signer was removed":                {Assigned: true, Sealed: true, Void: true},
		"its keeper failed just after the swap": {Sealed: true},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			c := newClaim(t)
			removedKeeper(c.Swarm)
			held.Shelf = c.Shelf.ID
			var signed atomic.Bool
			api.OpenShelf.Handle(c.Server, func(_ context.Context, _ rpc.Caller, label identity.Signed[group.Label]) (rpc.None, error) {
				opened, err := label.Open(c.Self.Trust())
				signed.Store(err == nil && opened.Assigned)
				return rpc.None{}, nil
			})
			for _, proves := range []bool{false, true} {
				c.Proves(c.Server, func([][]byte) error {
					if !proves {
						return rpc.Errorf(rpc.Unavailable, "not now")
					}
					return nil
				})
				if err := c.settle(t.Context(), c.Host, held); signed.Load() != proves {
					t.Errorf("proved: %v, but signed again: %v (%v)", proves, signed.Load(), err)
				}
			}
		})
	}
}
