package groups_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/belief/belieftest"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// A host that was gone is good again only once it has proved its shelves, and that takes their lists.
func TestAListIsFetchedFromAnyHostInReach(t *testing.T) {
	for name, standing := range map[string]struct{ inCatalog, byPings api.Standing }{
		"back from being gone": {api.Gone, api.Good},
		"slow":                 {api.Good, api.Slow},
		"leaving":              {api.Leaving, api.Good},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k := newRig(t)
			_, err := k.Catalog.UpdateHost(t.Context(), k.Host.Num, func(h *catalog.Host) error {
				h.Standing = standing.inCatalog
				return nil
			})
			check(t, err)
			k.SetStanding(k.Host, standing.byPings)
			k.Members.Look()
			k.Recount()
			check(t, k.FetchLists(t.Context()))
		})
	}
}

func TestManyListsComeFromAnotherKeeperInAFewCalls(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const missing = 300
		k := newRig(t)
		for range missing {
			k.CreateGroup(group.NewID(), 0, keepertest.OneFile.Contents(), nil)
		}
		var fromHost, fromKeeper atomic.Int32
		api.Describe.Handle(k.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
			fromHost.Add(1)
			return api.Description{Places: keepertest.OneFile}, nil
		})
		other := rpctest.Start(t, k.Network.Keeper())
		groups.ListsCall.Handle(other.Server, func(_ context.Context, _ rpc.Caller, ids []group.ID) (lists [][]byte, _ error) {
			fromKeeper.Add(1)
			for _, id := range ids[:min(len(ids), 100)] { // as if they were long
				if lists = append(lists, keepertest.OneFile.Encode()); id == k.Rec.ID {
					lists[len(lists)-1] = group.List{{Offset: slot.Align, Entry: keepertest.OneFile[0].Entry}}.Encode() // a false one
				}
			}
			return lists, nil
		})
		k.EditView(func(v *view.View) { v.Keepers = append(v.Keepers, catalog.Keeper{Peer: other.Peer}) })
		check(t, k.FetchLists(t.Context()))
		if !k.Catalog.HasAllLists() || fromHost.Load() != 1 || fromKeeper.Load() != 5 {
			t.Errorf("%d lists are missing after %d calls to the host and %d to the keeper", len(k.Catalog.MissingLists()), fromHost.Load(), fromKeeper.Load())
		}
	})
}

func TestAnOldViewHidesNoHostFromAReader(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		newcomer, err := k.Catalog.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: identity.ID{2}, Addr: "newcomer.test:1"}, Standing: api.Good})
		check(t, err)
		moved, err := k.Catalog.UpdateHost(t.Context(), k.Host.Num, func(h *catalog.Host) error { h.Peer.Addr = "moved.test:1"; return nil })
		check(t, err)
		rec := &group.Record{Seats: []group.Seat{{Host: moved.Num}, {Host: newcomer.Num}, {}}}
		for fresh, first := range map[bool]rpc.Peer{false: k.Host.Peer, true: moved.Peer} {
			if got := k.Sources(k.View(), rec, groups.Reach{Fresh: fresh}); len(got) != 2 || got[0].Peer != first || got[1].Peer != newcomer.Peer {
				t.Errorf("fresh is %v, and the sources are %v", fresh, got)
			}
		}
	})
}

// Whichever shelf is shown first takes a vacant seat. Sealed, it would keep the
// seat from the one that had it, whose host is only slower to join.
func TestNoShelfIsSealedUntilALostCatalogHasHeardItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		rec := k.Rec.Clone()
		rec.ID, rec.Stage = group.NewID(), group.Open
		rec.Contents = group.Contents{}
		check(t, k.Catalog.CreateGroup(t.Context(), rec, nil))
		_, err := k.Catalog.Extend(t.Context(), rec.ID, func(*group.Record, group.List) group.List { return keepertest.OneFile })
		check(t, err)
		var sealed atomic.Bool
		api.SealShelf.Handle(k.Server, func(context.Context, rpc.Caller, api.SealOrder) (rpc.None, error) {
			sealed.Store(true)
			return rpc.None{}, nil
		})
		for _, phase := range []view.Phase{view.Scanning, view.Waiting} {
			v := *k.View()
			v.Session, v.Phase = 1, phase
			belieftest.Edit(&v.Generation, func(r *belief.Record) { r.WentBack = true })
			k.Tick(&v, nil)
			if k.Tasks.Wait(); sealed.Load() != (phase == view.Waiting) {
				t.Errorf("in phase %v, but sealed: %v", phase, sealed.Load())
			}
		}
	})
}

type rig struct {
	*groups.Service
	*keepertest.Swarm
}

func newRig(t *testing.T) rig {
	s := keepertest.OneGroup(t)
	return rig{s.Groups, s}
}

var check = nodetest.Check
