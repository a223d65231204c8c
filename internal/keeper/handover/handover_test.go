package handover

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

func TestAStuckShelfIsNoLongerCountedOnceAnInventoryLacksIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := keepertest.NewStray(t)
		s := serviceOn(c.Swarm)
		lacking := api.DropReply{Lacking: c.Shelf.List(0)}
		headless := group.Label{Shelf: group.ShelfID{Group: group.NewID()}}
		s.noteDrop(Stray{Host: c.Stray, Label: c.Shelf.Label(5)}, lacking)
		s.noteDrop(Stray{Host: c.Stray, Label: headless}, lacking)
		if got := s.Count(); got.Stuck != 2 {
			t.Fatalf("before the inventory: %+v", got)
		}
		s.SetStrays(c.Stray, StrayNotes{})
		if got := s.Count(); got.Shelves != 1 || got.Stuck != 1 { // A shelf without a head is in no inventory.
			t.Errorf("after it: %+v", got)
		}
	})
}

func TestASeatIsNotConfirmedUntilItsShelfHasThePackingList(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		check(t, k.Catalog.AddList(k.Rec.ID, keepertest.OneFile))
		rec := k.Rec.Clone()
		// Written off, so that the list is all there is to prove.
		rec.WriteOffs = group.WriteOffs{{Cause: group.Miscoded, Slots: group.AllIndexes(1)}}
		rec.Seats[0].Since = 1
		var list atomic.Pointer[[]byte]
		api.Prove.Handle(k.Server, func(_ context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			return api.Answer{List: group.ProveList(*list.Load(), c.Seed)}, nil
		})
		for _, listed := range []bool{false, true} {
			list.Store(new([]byte))
			if listed {
				*list.Load() = keepertest.OneFile.Encode()
			}
			if err := k.confirmSeat(t.Context(), rec, 0, 0); (err == nil) != listed {
				t.Errorf("with the list: %v, got %v", listed, err)
			}
		}
	})
}

// Repairs go on during a recovery scan, and one may ask for a handover to make room.
func TestNoDropIsOrderedDuringARecoveryScan(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := keepertest.NewStray(t)
		s, stray := serviceOn(c.Swarm), Stray{Host: c.Stray, Label: c.Shelf.Label(5), Ordered: true}
		rec, _ := s.Catalog.Group(c.Rec.ID)
		if s.HandOverShelf(t.Context(), stray, rec); c.Dropped.Load() {
			t.Fatal("a shelf was dropped during the scan")
		}
		c.EndScan()
		if _, err := s.HandOverShelf(t.Context(), stray, rec); !c.Dropped.Load() {
			t.Errorf("it was not dropped after the scan: %v", err)
		}
	})
}

// The view may know of it before the catalog has the successor as leaving.
func TestNoDropIsOrderedForASuccessorThatIsOutOfReach(t *testing.T) {
	for name, want := range map[string]view.Host{"private": {NeedsPublicAddr: true}, "IPv6 only": {NeedsIPv4: true}, "in reach": {}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			c := keepertest.NewStray(t)
			c.EndScan()
			s := serviceOn(c.Swarm)
			rec, _ := s.Catalog.Group(c.Rec.ID)
			c.EditView(func(v *view.View) {
				v.Hosts = slices.Clone(v.Hosts)
				successor := v.Host(rec.Seats[shelftest.Index].Host)
				successor.NeedsPublicAddr, successor.NeedsIPv4 = want.NeedsPublicAddr, want.NeedsIPv4
			})
			_, err := s.HandOverShelf(t.Context(), Stray{Host: c.Stray, Label: c.Shelf.Label(5), Ordered: true}, rec)
			if c.Dropped.Load() == want.OutOfReach() {
				t.Errorf("dropped: %v, with %v", c.Dropped.Load(), err)
			}
		})
	}
}

// The stray's host needs them if its successor also keeps the slots of another seat.
func TestADropNamesTheHolderOfEverySeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := keepertest.NewStray(t)
		c.EndScan()
		s := serviceOn(c.Swarm)
		rec, _ := s.Catalog.Group(c.Rec.ID)
		drop, err := s.PrepareDrop(t.Context(), Stray{Host: c.Stray, Label: c.Shelf.Label(5), Ordered: true}, rec)
		check(t, err)
		for i, seat := range rec.Seats {
			if holder, _ := s.Catalog.Host(seat.Host); drop.HolderOf(i) == nil || *drop.HolderOf(i) != holder.Peer {
				t.Errorf("seat %d is held by %v, and the drop names %v", i, holder.Peer, drop.HolderOf(i))
			}
		}
	})
}

func TestAHandoverIsCalledOffWhenItsGroupLosesASeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := keepertest.NewStray(t)
		host, server := c.AddHost()
		c.Recount()
		c.EndScan()
		api.DropShelf.Handle(server, func(ctx context.Context, _ rpc.Caller, _ identity.Signed[api.Drop]) (api.DropReply, error) {
			c.Edit(func(rec *group.Record) { seats.Lose(rec, shelftest.Index+1, 1) })
			c.Dropped.Store(pause.For(ctx, c.Base.Deadline.Move()))
			return api.DropReply{}, ctx.Err()
		})
		s := serviceOn(c.Swarm)
		rec, _ := s.Catalog.Group(c.Rec.ID)
		if err := s.DropStray(t.Context(), Stray{Host: host, Label: c.Shelf.Label(5), Ordered: true}, rec); !errors.Is(err, context.Canceled) || c.Dropped.Load() {
			t.Errorf("dropped: %v, with %v", c.Dropped.Load(), err)
		}
	})
}

// B1664. Each change comes after the first check of the group, while the successor proves its shelf.
func TestAGroupIsCheckedAgainJustBeforeADrop(t *testing.T) {
	for name, change := range map[string]func(*view.Host, time.Duration){
		"a holder falls silent":   func(h *view.Host, _ time.Duration) { h.Status.Standing = api.Silent },
		"it has yet to be pinged": func(h *view.Host, _ time.Duration) { h.Status.Standing = "" },
		"the news of it is old":   func(h *view.Host, grace time.Duration) { h.Status.Replies, h.StatusAt = 1, time.Now().Add(-grace/2) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			c := keepertest.NewStray(t)
			c.EndScan()
			s := serviceOn(c.Swarm)
			rec, _ := s.Catalog.Group(c.Rec.ID)
			c.Proves(c.Server, func([][]byte) error {
				c.EditView(func(v *view.View) {
					v.Hosts = slices.Clone(v.Hosts)
					change(&v.Hosts[rec.Seats[shelftest.Index+1].Host], s.Deadline.Grace())
				})
				return nil
			})
			if err := s.DropStray(t.Context(), Stray{Host: c.Stray, Label: c.Shelf.Label(5), Ordered: true}, rec); err == nil || c.Dropped.Load() {
				t.Errorf("dropped: %v, with %v", c.Dropped.Load(), err)
			}
		})
	}
}
