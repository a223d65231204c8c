package keeper

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// Whichever shelf is shown first takes a vacant seat. Sealed, it would keep the
// seat from the one that had it, whose host is only slower to join.
func TestNoShelfIsSealedUntilALostCatalogHasHeardItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		rec := k.rec.Clone()
		rec.ID, rec.Stage = group.NewID(), group.Open
		rec.Contents = group.Contents{}
		check(t, k.catalog.CreateGroup(t.Context(), rec, nil))
		_, err := k.catalog.Extend(t.Context(), rec.ID, func(*group.Record, group.List) group.List { return oneFile })
		check(t, err)
		rec, _ = k.catalog.Group(rec.ID)
		k.ledger.note(rec)
		var sealed atomic.Bool
		wire.SealShelf.Handle(k.server, func(context.Context, wire.Caller, wire.SealOrder) (wire.None, error) {
			sealed.Store(true)
			return wire.None{}, nil
		})
		for _, surveyed := range []bool{false, true} {
			v := *k.view.Load()
			v.Generation.Behind, v.Surveyed = true, surveyed
			k.tendGroups(&v)
			if k.chores.wait(); sealed.Load() != surveyed {
				t.Errorf("surveyed: %v, but sealed: %v", surveyed, sealed.Load())
			}
		}
	})
}

func TestAHostCannotInventAShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		shelf := group.ShelfID{Group: group.NewID()}
		label := group.Label{Shelf: shelf, Code: twoOfFour, Host: k.host.Peer.ID}
		anothers := label
		anothers.Host = identity.ID{1}
		for _, c := range []struct {
			name     string
			label    identity.Signed[group.Label]
			believed bool
		}{
			{"another network's label", identity.Sign(wiretest.NewNetwork().Keeper(), label), false},
			{"another host's label", identity.Sign(k.cfg.Self, anothers), false},
			{"a true label", identity.Sign(k.cfg.Self, label), true},
		} {
			wire.Describe.Handle(k.server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
				return wire.Description{Label: c.label}, nil
			})
			_, err := k.recall(t.Context(), k.host, wire.Holding{Shelf: shelf})
			if _, known := k.catalog.Group(shelf.Group); known != c.believed {
				t.Errorf("with %s, the group is known: %v (%v)", c.name, known, err)
			}
		}
	})
}

func TestAStrayBecomesASourceForTheHolesInItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		label := k.label(k.rec, 1, k.host)
		wire.Describe.Handle(k.server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
			return wire.Description{Label: label, Places: oneFile}, nil
		})
		rec, err := k.catalog.UpdateGroup(t.Context(), k.rec.ID, func(rec *group.Record) error {
			rec.Seats[1].Host = k.host.Num + 1
			repair.Doubt(rec, 1, []int64{0}, 1)
			return nil
		})
		check(t, err)
		v := *k.view.Load()
		v.Surveyed = true
		k.view.Store(&v)

		if k.settleStray(t.Context(), k.host, rec, wire.Holding{Shelf: group.ShelfID{Group: rec.ID, Index: 1}}) == nil {
			t.Error("the stray is settled while its seat has a hole")
		}
		rec, _ = k.catalog.Group(rec.ID)
		if sources := k.sources(&v, rec, true); !slices.ContainsFunc(sources, func(s wire.Source) bool { return s.Index == 1 && s.Peer == k.host.Peer }) {
			t.Errorf("the sources are %v", sources)
		}
	})
}

// A move that began within the grace has no seal. The catalog went back before it ended.
func TestAnUnsealedStrayFromLostHistoryBecomesASourceForAHolderThatIsGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		check(t, k.catalog.NewGeneration(t.Context(), false))
		stray, server := k.addHost(t)
		label := group.Label{Mark: k.catalog.Mark(), Shelf: group.ShelfID{Group: k.rec.ID}, Code: twoOfFour, Host: stray.Peer.ID}
		label.Mark.Generation--
		wire.Describe.Handle(server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
			return wire.Description{Label: identity.Sign(k.cfg.Self, label), Places: oneFile}, nil
		})
		_, err := k.catalog.UpdateHost(t.Context(), k.host.Num, func(h *catalog.Host) error { h.Standing = wire.Gone; return nil })
		check(t, err)
		k.roster.hosts[k.host.Num].pulse.Standing = wire.Silent
		k.look()
		k.recount()
		v := *k.view.Load()
		v.Surveyed = true
		k.view.Store(&v)

		err = k.settleStray(t.Context(), stray, k.rec, wire.Holding{Shelf: label.Shelf})
		if rec, _ := k.catalog.Group(k.rec.ID); !repair.IsSource(rec, 0, stray.Num) {
			t.Errorf("the seat's sources are %v (%v)", repair.Holders(rec, 0), err)
		}
	})
}

// Its successor's holes may keep it for good.
func TestAStrayThatIsKeptIsSealedOnlyToFreeWhatWasNeverListed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		check(t, k.catalog.AddList(k.rec.ID, oneFile))
		label := k.label(k.rec, 1, k.host)
		rec, err := k.catalog.UpdateGroup(t.Context(), k.rec.ID, func(rec *group.Record) error {
			repair.Fence(rec, 1, rec.Version)
			return nil
		})
		check(t, err)
		v := *k.view.Load()
		v.Surveyed = true
		k.view.Store(&v)
		var sealed atomic.Bool
		wire.SealShelf.Handle(k.server, func(context.Context, wire.Caller, wire.SealOrder) (wire.None, error) {
			sealed.Store(true)
			return wire.None{}, nil
		})
		for _, unproved := range []bool{false, true} {
			wire.Describe.Handle(k.server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
				return wire.Description{Label: label, Places: oneFile, Unproved: unproved}, nil
			})
			for range 2 { // The first inventory only makes it a source for the vacant seat.
				rec, _ = k.catalog.Group(rec.ID)
				k.settleStray(t.Context(), k.host, rec, wire.Holding{Shelf: group.ShelfID{Group: rec.ID, Index: 1}})
			}
			if sealed.Load() != unproved {
				t.Errorf("with unproved slots: %v, sealed: %v", unproved, sealed.Load())
			}
		}
	})
}

// As one that was rebuilt for a vacant seat, and failed its first proof.
func TestAVacantSeatGoesOnlyToAShelfThatTheCatalogHasForgotten(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		check(t, k.catalog.NewGeneration(t.Context(), false))
		rec := k.rec.Clone()
		rec.ID, rec.Seats[0] = group.NewID(), group.Seat{}
		check(t, k.catalog.CreateGroup(t.Context(), rec, nil))
		label := group.Label{Shelf: group.ShelfID{Group: rec.ID}, Code: twoOfFour, Host: k.host.Peer.ID}
		for _, lost := range []bool{false, true} {
			if label.Mark = k.catalog.Mark(); lost {
				label.Mark.Generation--
			}
			signed, seal := identity.Sign(k.cfg.Self, label), identity.Sign(k.cfg.Self, group.Seal{Group: rec.ID, Contents: rec.Contents})
			wire.Describe.Handle(k.server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
				return wire.Description{Label: signed, Seal: &seal, Places: oneFile}, nil
			})
			rec, err := k.recall(t.Context(), k.host, wire.Holding{Shelf: label.Shelf})
			if check(t, err); (rec.Seats[0].Host == k.host.Num) != lost {
				t.Errorf("with an order from lost history: %v, the seat is host %d's", lost, rec.Seats[0].Host)
			}
		}
	})
}

func TestASeatIsNotConfirmedUntilItsShelfHasThePackingList(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		check(t, k.catalog.AddList(k.rec.ID, oneFile))
		rec := k.rec.Clone()
		// Written off, so that the list is all there is to prove.
		rec.WriteOffs = group.WriteOffs{{Cause: group.Miscoded, Slots: group.AllIndexes(1)}}
		rec.Seats[0].Since = 1
		var list atomic.Pointer[[]byte]
		wire.Prove.Handle(k.server, func(_ context.Context, _ wire.Caller, c wire.Challenge) (wire.Answer, error) {
			return wire.Answer{List: group.ProveList(*list.Load(), c.Seed)}, nil
		})
		for _, listed := range []bool{false, true} {
			list.Store(new([]byte))
			if listed {
				*list.Load() = oneFile.Encode()
			}
			if err := k.confirmSeat(t.Context(), rec, 0, 0); (err == nil) != listed {
				t.Errorf("with the list: %v, got %v", listed, err)
			}
		}
	})
}

// It has no seat left, so nobody watches it.
func TestAHostThatWasSentAwayIsClearedOutWhenItAsksToJoin(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		rec := k.rec.Clone()
		rec.ID, rec.Seats, rec.Contents = group.NewID(), nil, group.List{}.Contents()
		check(t, k.catalog.CreateGroup(t.Context(), rec, nil))
		_, err := k.catalog.UpdateHost(t.Context(), k.host.Num, func(h *catalog.Host) error { h.Standing = wire.Banned; return nil })
		check(t, err)
		v := *k.view.Load()
		v.Session, v.Surveyed = 1, true
		k.view.Store(&v)

		shelf, label := group.ShelfID{Group: rec.ID}, k.label(rec, 0, k.host)
		wire.Inventory.Handle(k.server, func(context.Context, wire.Caller, wire.None) ([]wire.Holding, error) {
			return []wire.Holding{{Shelf: shelf}, {Shelf: shelf, Order: 1}}, nil
		})
		wire.Describe.Handle(k.server, func(context.Context, wire.Caller, group.ShelfID) (wire.Description, error) {
			return wire.Description{Label: label}, nil
		})
		var drops atomic.Int32
		wire.DropShelf.Handle(k.server, func(context.Context, wire.Caller, identity.Signed[wire.Drop]) (wire.DropReply, error) {
			drops.Add(1)
			return wire.DropReply{}, nil
		})
		for range 2 { // neither by asking again nor by naming a shelf twice can it make more work
			_, err := k.join(t.Context(), wire.Caller{ID: k.host.Peer.ID}, wire.JoinRequest{Addr: k.host.Peer.Addr})
			if k.chores.wait(); wire.CodeOf(err) != wire.Denied || drops.Load() != 1 {
				t.Fatalf("%d drops, and the answer was %v", drops.Load(), err)
			}
		}
	})
}

// The keeper that was sealing it may have died with the catalog.
func TestAMissingListPutsNoShelfInDoubtWhileALostCatalogHearsItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		v := *k.view.Load()
		v.Generation.Behind, v.Surveyed = true, false
		k.view.Store(&v)
		held, _ := holdingOf(k.rec, k.host.Num)
		err := k.restoreList(t.Context(), held, k.host.Peer)
		if rec, _ := k.catalog.Group(k.rec.ID); len(rec.Troubles) > 0 {
			t.Errorf("its troubles are %v (%v)", rec.Troubles, err)
		}
	})
}

func TestABannedHostTakesNoSeatFromASilentOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		stray := repair.Shown{Label: group.Label{Mark: group.Mark{Generation: 7}, Shelf: group.ShelfID{Group: k.rec.ID}}, Sealed: true}
		k.view.Store(new(census.View)) // so the holder is out of reach
		for _, standing := range []wire.Standing{wire.Banned, wire.Good} {
			if heard, err := k.reclaim(t.Context(), catalog.Host{Num: k.host.Num + 1, Standing: standing}, k.rec, stray); heard != (standing == wire.Good) {
				t.Errorf("the claim of a host that is %s was taken up: %v (%v)", standing, heard, err)
			}
		}
	})
}

// It cannot tell by itself that its disk is old.
func TestAKeeperNamesNoHoldersUntilItHasHeardItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		check(t, k.catalog.AddList(k.rec.ID, oneFile))
		for _, surveyed := range []bool{false, true} {
			v := *k.view.Load()
			v.Surveyed = surveyed
			k.view.Store(&v)
			if _, err := k.stat(t.Context(), wire.Caller{}, oneFile[0].Entry.CID); (err == nil) != surveyed {
				t.Errorf("surveyed: %v, and stat gives %v", surveyed, err)
			}
		}
	})
}
