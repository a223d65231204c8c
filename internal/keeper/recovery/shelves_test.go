package recovery

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAHostCannotInventAShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		shelf := group.ShelfID{Group: group.NewID()}
		label := group.Label{Shelf: shelf, Code: nodetest.TwoOfFour, Host: k.Host.Peer.ID}
		anothers := label
		anothers.Host = identity.ID{1}
		for _, c := range []struct {
			name     string
			label    identity.Signed[group.Label]
			believed bool
		}{
			{"another network's label", identity.Sign(rpctest.NewNetwork().Keeper(), label), false},
			{"another host's label", identity.Sign(k.Self, anothers), false},
			{"a true label", identity.Sign(k.Self, label), true},
		} {
			api.Describe.Handle(k.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
				return api.Description{Label: c.label}, nil
			})
			_, err := k.reconcileShelf(t.Context(), k.Host, api.Holding{Shelf: shelf})
			if _, known := k.Catalog.Group(shelf.Group); known != c.believed {
				t.Errorf("with %s, the group is known: %v (%v)", c.name, known, err)
			}
		}
	})
}

func TestAStrayBecomesASourceForTheHolesInItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		label := k.groups.Label(k.Rec, 1, k.Host)
		api.Describe.Handle(k.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
			return api.Description{Label: label, Places: keepertest.OneFile}, nil
		})
		rec, err := k.Catalog.UpdateGroup(t.Context(), k.Rec.ID, func(rec *group.Record) error {
			rec.Seats[1].Host = k.Host.Num + 1
			seats.AddHoles(rec, 1, []int64{0}, 1)
			return nil
		})
		check(t, err)
		v := *k.View()
		v.Phase = view.Waiting
		k.SetView(&v)

		if k.settle(t.Context(), k.Host, api.Holding{Shelf: group.ShelfID{Group: rec.ID, Index: 1}}) == nil {
			t.Error("the stray is settled while its seat has a hole")
		}
		rec, _ = k.Catalog.Group(rec.ID)
		if sources := k.groups.Sources(&v, rec, groups.Reach{Fresh: true}); !slices.ContainsFunc(sources, func(s api.Source) bool { return s.Index == 1 && s.Peer == k.Host.Peer }) {
			t.Errorf("the sources are %v", sources)
		}
	})
}

// A move that began within the grace has no seal. The catalog went back before it ended.
func TestAnUnsealedStrayFromLostHistoryBecomesASourceForAHolderThatIsGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.NewGeneration(t.Context(), false))
		stray, server := k.AddHost()
		label := group.Label{Mark: k.Catalog.Mark(), Shelf: group.ShelfID{Group: k.Rec.ID}, Code: nodetest.TwoOfFour, Host: stray.Peer.ID}
		label.Mark.Generation--
		api.Describe.Handle(server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
			return api.Description{Label: identity.Sign(k.Self, label), Places: keepertest.OneFile}, nil
		})
		_, err := k.Catalog.UpdateHost(t.Context(), k.Host.Num, func(h *catalog.Host) error { h.Standing = api.Gone; return nil })
		check(t, err)
		k.SetStanding(k.Host, api.Silent)
		k.Members.Look()
		k.Recount()
		v := *k.View()
		v.Phase = view.Waiting
		k.SetView(&v)

		err = k.settle(t.Context(), stray, api.Holding{Shelf: label.Shelf})
		if rec, _ := k.Catalog.Group(k.Rec.ID); !seats.IsSource(rec, 0, stray.Num) {
			t.Errorf("the seat's sources are %v (%v)", seats.Holders(rec, 0), err)
		}
	})
}

// Its successor's holes may keep it for good.
func TestAStrayThatHasToStayIsSealedToFreeWhatWasNeverProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		label := k.groups.Label(k.Rec, 1, k.Host)
		rec, err := k.Catalog.UpdateGroup(t.Context(), k.Rec.ID, func(rec *group.Record) error {
			seats.Fence(rec, 1, rec.Version)
			return nil
		})
		check(t, err)
		v := *k.View()
		v.Phase = view.Waiting
		k.SetView(&v)
		var sealed atomic.Bool
		api.SealShelf.Handle(k.Server, func(context.Context, rpc.Caller, api.SealOrder) (rpc.None, error) {
			sealed.Store(true)
			return rpc.None{}, nil
		})
		for _, hasSeal := range []bool{true, false} {
			api.Describe.Handle(k.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
				return api.Description{Label: label, Places: keepertest.OneFile}, nil
			})
			for range 2 { // The first inventory only makes it a source for the vacant seat.
				k.settle(t.Context(), k.Host, api.Holding{Shelf: group.ShelfID{Group: rec.ID, Index: 1}, Sealed: hasSeal})
			}
			if sealed.Load() == hasSeal {
				t.Errorf("it had a seal: %v, and was sent one: %v", hasSeal, sealed.Load())
			}
		}
	})
}

// It has no seat left, so nobody watches it.
func TestAHostThatWasSentAwayIsClearedOutWhenItAsksToJoin(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		rec := k.Rec.Clone()
		rec.ID, rec.Seats, rec.Contents = group.NewID(), nil, group.List{}.Contents()
		check(t, k.Catalog.CreateGroup(t.Context(), rec, nil))
		_, err := k.Catalog.UpdateHost(t.Context(), k.Host.Num, func(h *catalog.Host) error { h.Standing = api.Banned; return nil })
		check(t, err)
		v := *k.View()
		v.Session, v.Phase = 1, view.Waiting
		k.SetView(&v)

		shelf, label := group.ShelfID{Group: rec.ID}, identity.Sign(k.Self, group.Label{Shelf: group.ShelfID{Group: rec.ID}, Code: rec.Code, Host: k.Host.Peer.ID})
		api.Inventory.Handle(k.Server, func(context.Context, rpc.Caller, api.InventoryRequest) ([]api.Holding, error) {
			return []api.Holding{{Shelf: shelf}, {Shelf: shelf, Sealed: true}}, nil
		})
		api.Describe.Handle(k.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
			return api.Description{Label: label}, nil
		})
		var drops atomic.Int32
		api.DropShelf.Handle(k.Server, func(context.Context, rpc.Caller, identity.Signed[api.Drop]) (api.DropReply, error) {
			drops.Add(1)
			return api.DropReply{}, nil
		})
		for range 2 { // neither by asking again nor by naming a shelf twice can it make more work
			_, err := k.members.Join(t.Context(), rpc.Caller{ID: k.Host.Peer.ID}, api.JoinRequest{Addr: k.Host.Peer.Addr})
			if k.Tasks.Wait(); rpc.CodeOf(err) != rpc.Denied || drops.Load() != 1 {
				t.Fatalf("%d drops, and the answer was %v", drops.Load(), err)
			}
		}
	})
}
