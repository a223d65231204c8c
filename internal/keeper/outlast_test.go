package keeper_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of well-formed statements of a stolen key, which honest nodes take up and keep.

// During a wait, keepers sign the tally that they go by. If that is a stolen key's, any host
// can keep the honest keeper's copy, and show it to a lost catalog long after the key's removal.
func TestAStolenKeysTallyDoesNotOutrankThoseThatFollowItsRemoval(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		s.awaitGoodHosts()
		s.keeper.stop()
		thief, highest := s.network.Keeper(), group.Mark{Generation: math.MaxUint64}
		forged := api.SignedTally(identity.Sign(thief, group.Tally{Signed: highest, Complete: highest, MostSeats: math.MaxInt64}))
		s.tell(s.hosts[0], api.News{Tally: &forged})
		s.start(s.keeper)
		var copied *api.SignedTally
		s.await("the keeper to sign a tally of the wait", func() bool {
			reply, _ := askAsKeeper(s.swarm, api.PingForMark, s.hosts[1], api.PingRequest{AskMark: true})
			copied = reply.Tally
			tally, _ := copied.Open(s.keeper.self.Trust())
			return tally.MostSeats == math.MaxInt64
		})
		s.remove(thief)
		s.awaitComplete()

		s.f = s.put(ownGroup)
		s.holders = s.awaitWhole(s.f)
		s.awaitTallies(int64(s.code.N))
		stop(s.keeper)
		stop(s.holders...)
		s.tell(s.hostsBut(s.holders...)[0], api.News{Tally: copied})
		s.loseCatalog()
		time.Sleep(2 * time.Duration(s.deadline))
		s.wantUnavailable(s.f)
	})
}

// The list has the true file, so nothing contradicts it. But no host would take a shelf that long.
func TestARemovedKeysLongListDoesNotStopAGroupsRepair(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]int64{"beyond any shelf": 1 << 47, "too large for any host": 1 << 30} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			liar, id := s.spare[0], s.shelfOf(s.f, 0)
			s.awaitSealed(s.holders[0], id)
			list, thief := s.describe(s.holders[0], id).Places, s.network.Keeper()
			for next := offset; len(list) < 256; next = list[len(list)-1].End() {
				list = append(list, group.Place{Offset: next, Entry: slot.Entry{Size: slot.MaxFileSize, Code: s.code}})
			}
			s.remove(thief)
			mark := s.markOf(liar)
			stop(s.keeper)
			stop(s.holders...)
			s.showOnly(liar, map[group.ShelfID]api.Description{id: {
				Label:  identity.Sign(thief, group.Label{Mark: mark, Shelf: id, Code: s.code, Host: liar.self.ID()}),
				Seal:   new(identity.Sign(thief, group.Seal{Mark: mark, Group: id.Group, Contents: list.Contents()})),
				Places: list,
			}})
			s.loseCatalog()
			s.awaitStatus("the group to be found", func(r api.SwarmReport) bool { return r.Groups == 1 })
			liar.stop()
			for _, h := range s.holders[1:] {
				s.start(h)
			}
			s.awaitWhole(s.f, s.holders[0])
		})
	}
}

// leaveStrays has a key leave a shelf of the file's group on every free host. The key is then removed, and the first seat is lost.
func (s stored) leaveStrays(index int, code erasure.Code, withJunk bool) {
	id, thief := s.shelfOf(s.f, 0), s.network.Keeper()
	s.awaitSealed(s.holders[0], id)
	stop(s.keeper, s.holders[0])
	id.Index = index
	for _, h := range s.spare {
		_, err := askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(thief, group.Label{Shelf: id, Code: code, Host: h.self.ID()}))
		s.must(err)
		if withJunk {
			s.plantOn(h, id, thief)
		}
	}
	s.removeKey(thief, s.holders[0])
	s.start(s.keeper)
}

// No handover can take such a stray away: it has no sound successor, or none that could keep its slot.
func TestStraysThatARemovedKeyLeftOnEveryFreeHostDoNotHoldUpRepair(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(stored){
		"of another code": func(s stored) {
			code, _ := erasure.NewCode(erasure.ReedSolomon, 1, 2)
			s.leaveStrays(0, code, false)
		},
		"of another seat, with junk": func(s stored) { s.leaveStrays(1, s.code, true) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			leave(s)
			s.must(s.stillLost())
			s.awaitAllWell(s.f)
		})
	}
}

// blockRepair has a key leave the same junk on every free host, where the file's first slot must go, and under a label
// that claims to be from lost history. The key is then removed, and the first seat is lost.
func (s stored) blockRepair() (junk file) {
	id, thief, junk := s.shelfOf(s.f, 0), s.network.Keeper(), s.newFile(1000)
	s.awaitSealed(s.holders[0], id)
	stop(s.keeper, s.holders[0])
	for _, h := range s.spare {
		_, err := askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(thief, group.Label{Mark: group.Mark{Generation: 1}, Shelf: id, Code: s.code, Host: h.self.ID()}))
		s.must(err)
		s.plantAt(h, id, thief, junk, 0)
	}
	s.removeKey(thief, s.holders[0])
	s.start(s.keeper)
	s.awaitWarning("not yet repaired")
	if s.stillLost() == nil {
		s.Fatal("the junk holds up no repair")
	}
	return junk
}

// No keeper may free the junk by itself, since a host has proved it.
func TestTheAdminCanPurgeJunkThatLiesInALostSlotsPlace(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.blockRepair()
		admin := rpctest.Client(t, s.network.Admin)
		plan, err := api.ListPurgeable.Do(t.Context(), admin, s.keeper.peer(), nil)
		if s.must(err); len(plan.Items) != len(s.spare) {
			t.Fatalf("the plan is %+v", plan)
		}
		for _, item := range plan.Items {
			_, err := api.OrderPurge.Do(t.Context(), admin, s.keeper.peer(), identity.Sign(s.network.Admin, item))
			s.must(err)
		}
		s.must(s.stillLost())
		s.awaitAllWell(s.f)
	})
}

// The junk may then be a slot of an acknowledged file, whose other hosts are away.
func TestJunkInALostSlotsPlaceIsSparedAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		junk := s.blockRepair()
		s.loseCatalogWithout()
		if time.Sleep(time.Duration(s.deadline)); s.isPurgeable(junk.cid) {
			t.Error("a purge would take it")
		}
		knownbug.Shows(t, "B89", s.stillLost())
		s.addHost()
		s.awaitWhole(s.f, s.holders[0])
	})
}

// plantOn has a host keep a slot of junk at the start of a shelf, on a ticket that a key signs.
func (s *swarm) plantOn(h *node, id group.ShelfID, key *identity.Self) {
	s.plantAt(h, id, key, s.newFile(1000), 0)
}

func (s *swarm) plantAt(h *node, id group.ShelfID, key *identity.Self, junk file, offset int64) group.Place {
	entry, _ := s.encode(junk.data)
	places := group.List{{Offset: offset, Entry: entry}}
	ticket := identity.Sign(key, api.Ticket{Group: id.Group, Places: places, Operator: s.operator.ID()})
	s.upload(junk, ticket, slices.Repeat([]rpc.Peer{h.peer()}, s.code.N), id.Index)
	_, err := api.Confirm.Do(s.Context(), rpctest.Client(s.T, s.operator), h.peer(), api.Confirmation{Shelf: id, Places: places})
	s.must(err)
	return places[0]
}

func TestStatementsThatNoHonestKeeperSignsDoNotOpen(t *testing.T) {
	network := rpctest.NewNetwork()
	key, holder := network.Keeper(), group.Holder{Seats: 1}
	if _, err := identity.Sign(key, group.Label{Code: erasure.Code{N: -1}}).Open(key.Trust()); err == nil {
		t.Error("a label of an impossible code opened")
	}
	for name, c := range map[string]struct {
		holders group.Holders
		opens   bool
	}{
		"the most hosts": {slices.Repeat(group.Holders{holder}, group.MaxHolders), true},
		"one more":       {slices.Repeat(group.Holders{holder}, group.MaxHolders+1), false},
		"negative seats": {group.Holders{{Seats: -1}}, false},
	} {
		if _, err := identity.Sign(key, group.Tally{Holders: c.holders}).Open(key.Trust()); (err == nil) != c.opens {
			t.Errorf("a tally with %s: %v", name, err)
		}
	}
}

// addJunk has a key seal one honest shelf with 255 more rows, all of one file that nobody has. The
// key is removed once the catalog has listed them, and a holder of the true file then leaves.
func (s stored) addJunk(size int64) {
	s.lengthenList(func(_ *identity.Self, list group.List) group.List {
		for len(list) < 256 {
			list = append(list, group.Place{Offset: list.Contents().End, Entry: slot.Entry{Size: size, Code: s.code}})
		}
		return list
	})
}

// lengthenList is [stored.addJunk] for any rows.
func (s stored) lengthenList(lengthen func(thief *identity.Self, list group.List) group.List) {
	h, id, thief := s.holders[1], s.shelfOf(s.f, 1), s.network.Keeper()
	s.awaitSealed(h, id)
	time.Sleep(s.deadline.Grace()) // for the group to be indexed
	list, mark := lengthen(thief, s.describe(h, id).Places), s.markOf(h)
	mark.Revision += 1000
	seal := identity.Sign(thief, group.Seal{Mark: mark, Group: id.Group, Contents: list.Contents()})
	_, err := askAsKeeper(s.swarm, api.SealShelf, h, api.SealOrder{Index: 1, Seal: seal, List: list.Encode()})
	s.must(err)
	h.stop()
	s.start(h) // which brings its inventory forward
	s.awaitStatus("the junk to be listed", func(r api.SwarmReport) bool { return r.Files == int64(len(list)) })
	s.remove(thief)
	s.holders[0].stop()
}

// Each row is a lost file, and each is a copy of all the others. To look for a whole one must not take cubic time.
func TestAListThatNamesOneFileManyTimesDoesNotStopRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addJunk(1000)
		s.awaitWhole(s.f, s.holders[0])
	})
}

// The junk makes the shelf too large for any host. The host that was away comes back with a seal that still names it.
func TestAFileIsRepairedOnceTheAdminStrikesOutTheJunkBesideIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addJunk(slot.MaxFileSize)
		s.awaitWarning("not yet repaired")
		s.awaitFile(s.f)
		s.awaitComplete()
		s.strikeAbsent(255)
		s.awaitWhole(s.f, s.holders[0])

		s.start(s.holders[0])
		time.Sleep(time.Duration(s.deadline))
		s.wantOnlyTheFile()
	})
}

// The key's own hosts keep the junk, which is too large for any other host, and lies beyond the end of any shelf of several files.
func TestJunkThatOnlyRevokedHostsKeepBeyondAnyShelfsEndIsStruckOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHosts(2)
		own, id, junk := s.spare[:s.code.K], s.shelfOf(s.f, 0).Group, s.newFile(3*ownGroup)
		for _, h := range s.hostsBut(own...) {
			h.stop()
			h.space = ownGroup
			s.start(h)
		}
		s.lengthenList(func(thief *identity.Self, list group.List) group.List {
			var place group.Place
			for i, h := range own {
				shelf := group.ShelfID{Group: id, Index: i}
				_, err := askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(thief, group.Label{Mark: s.markOf(h), Shelf: shelf, Code: s.code, Host: h.self.ID()}))
				s.must(err)
				place = s.plantAt(h, shelf, thief, junk, 1<<30)
				s.revoke(h.self.ID())
			}
			return append(list, place)
		})
		if s.stillLost() == nil {
			t.Fatal("the junk holds up no repair")
		}
		s.awaitComplete()
		plan, err := s.listAbsent()
		if s.must(err); len(plan.Items) > 0 || len(plan.Suspects) != 1 || plan.Suspects[0] != junk.cid {
			t.Fatalf("before the junk is named, the plan is %+v", plan)
		}
		named := []slot.ContentID{junk.cid, s.f.cid} // To name a true file by mistake does it no harm.
		if plan, err = s.listAbsent(named...); err != nil || len(plan.Items) != 1 || len(plan.Items[0].Files) != 1 {
			t.Fatalf("the plan is %+v, %v", plan, err)
		}
		order := plan.Items[0]
		if s.tryToStrike(order) == nil {
			t.Fatal("an order that names no junk was obeyed")
		}
		order.Junk = named
		s.must(s.tryToStrike(order))
		s.awaitWhole(s.f, s.holders[0])
		time.Sleep(2 * time.Duration(s.deadline))
		s.wantOnlyTheFile()
	})
}

// farOut is an offset beyond the end of any shelf.
const farOut = 1 << 30

// newStoredFarOut is [newStored] for a file that was stored under a shelf size which has since been lowered. All its
// hosts but the first are revoked, and no host is free.
func newStoredFarOut(t *testing.T) stored {
	s := newStored(t)
	s.awaitSealed(s.holders[0], s.shelfOf(s.f, 0))
	stop(s.keeper)
	s.f = s.newFile(1000)
	key, id, mark := s.keeper.self, group.NewID(), s.markOf(s.holders[0])
	for i, h := range s.holders {
		shelf := group.ShelfID{Group: id, Index: i}
		_, err := askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(key, group.Label{Mark: mark, Shelf: shelf, Code: s.code, Host: h.self.ID(), Assigned: true}))
		s.must(err)
		list := group.List{s.plantAt(h, shelf, key, s.f, farOut)}
		seal := identity.Sign(key, group.Seal{Mark: mark, Group: id, Contents: list.Contents()})
		_, err = askAsKeeper(s.swarm, api.SealShelf, h, api.SealOrder{Index: i, Seal: seal, List: list.Encode()})
		s.must(err)
	}
	s.loseCatalog()
	s.awaitWhole(s.f)
	stop(s.spare...)
	var revoked []identity.ID
	for _, h := range s.holders[1:] {
		revoked = append(revoked, h.self.ID())
	}
	s.revoke(revoked...)
	time.Sleep(time.Duration(s.deadline))
	s.endWait()
	s.awaitComplete()
	return s
}

// It looks just like junk that a removed key has planted: revoked hosts prove it, and the one other holder lacks it.
func TestATrueFileBeyondAnyShelfsEndIsNotStruckOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStoredFarOut(t)
		s.remove(s.network.Keeper())
		time.Sleep(s.deadline.Grace())
		s.awaitComplete()
		s.overwrite(s.holders[0], shelf.Name(s.shelfOf(s.f, 0))+".shelf", shelf.SlotsAt+farOut, make([]byte, 2*slot.Align))
		if plan, err := s.listAbsent(); err != nil || len(plan.Items)+plan.Omitted > 0 {
			t.Errorf("absent: %+v, %v", plan, err)
		}
	})
}

// stillLost returns an error unless the file's first slot has a new holder within a deadline.
func (s stored) stillLost() error {
	time.Sleep(time.Duration(s.deadline))
	if h := s.swarm.holders(s.f)[0]; h == nil || h == s.holders[0] {
		return errors.New("the key has been removed and hosts are free, but a lost slot is not rebuilt")
	}
	return nil
}

// No shelf has proved the files of the list, so they must not count towards what the swarm would have to heal.
func TestGroupsThatARemovedKeyInventsDoNotFillTheSwarm(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		liar, thief := s.spare[0], s.network.Keeper()
		s.remove(thief)
		mark, invented := s.markOf(liar), map[group.ShelfID]api.Description{}
		list := group.List{{Entry: slot.Entry{Size: slot.MaxFileSize, Code: s.code}}}
		for range 8 {
			id := group.ShelfID{Group: group.NewID()}
			invented[id] = api.Description{
				Label:  identity.Sign(thief, group.Label{Mark: mark, Shelf: id, Code: s.code, Host: liar.self.ID(), Assigned: true}),
				Seal:   new(identity.Sign(thief, group.Seal{Mark: mark, Group: id.Group, Contents: list.Contents()})),
				Places: list,
			}
		}
		s.showOnly(liar, invented)
		s.loseCatalog()
		time.Sleep(2 * time.Duration(s.deadline))
		s.awaitFile(s.f)

		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(s.deadline))
		defer cancel()
		_, err := s.client.Put(ctx, bytes.NewReader(random(1000)), 1000)
		s.must(err)
	})
}

func TestARemovedKeyAddsNoGroupToTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		liar, id, thief := s.spare[0], group.ShelfID{Group: group.NewID()}, s.network.Keeper()
		s.remove(thief)
		mark, list := s.markOf(liar), group.List{{Entry: slot.Entry{Size: 1000, Code: s.code}}}
		s.showOnly(liar, map[group.ShelfID]api.Description{id: {
			Label:  identity.Sign(thief, group.Label{Mark: mark, Shelf: id, Code: s.code, Host: liar.self.ID()}),
			Seal:   new(identity.Sign(thief, group.Seal{Mark: mark, Group: id.Group, Contents: list.Contents()})),
			Places: list,
		}})
		time.Sleep(2 * time.Duration(s.deadline))
		if r := s.awaitStatus("a status", anyReport); r.Files != 1 || r.Groups != 1 {
			t.Errorf("the catalog has %d files in %d groups, and one was stored", r.Files, r.Groups)
		}
	})
}

// signAgain has a key put its own label and seal on every shelf of the stored file, as if it had stored that
// file itself. The keeper is stopped.
func (s stored) signAgain(key *identity.Self) {
	for i, h := range s.holders {
		s.awaitSealed(h, s.shelfOf(s.f, i))
	}
	id := s.shelfOf(s.f, 0)
	s.keeper.stop()
	for i, h := range s.holders {
		id.Index = i
		d := s.describe(h, id)
		label, err := d.Label.Peek()
		s.must(err)
		label.Mark, label.Order = s.markOf(h), label.Order+1
		label.Mark.Revision++
		_, err = askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(key, label))
		s.must(err)
		seal := identity.Sign(key, group.Seal{Mark: label.Mark, Group: id.Group, Contents: d.Places.Contents()})
		_, err = askAsKeeper(s.swarm, api.SealShelf, h, api.SealOrder{Index: i, Seal: seal, List: d.Places.Encode()})
		s.must(err)
	}
}

// The key stored the true file before it was stolen, so no shelf has any other signature. Its own host is heard first.
func TestARemovedKeysFalseListOrCodeKeepsNoFileOfItsOwnFromRepair(t *testing.T) {
	t.Parallel()
	for name, k := range map[string]int{"a list": 2, "a list of another code": 1} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			liar, id, thief := s.spare[0], s.shelfOf(s.f, 0), s.network.Keeper()
			s.signAgain(thief)
			code, err := erasure.NewCode(erasure.ReedSolomon, k, 2*k)
			s.must(err)
			mark, list := s.markOf(liar), group.List{{Entry: slot.Entry{Size: 1000, Code: code}}}
			s.removeKey(thief)
			stop(s.holders...)
			s.showOnly(liar, map[group.ShelfID]api.Description{id: {
				Label:  identity.Sign(thief, group.Label{Mark: mark, Shelf: id, Code: code, Host: liar.self.ID()}),
				Seal:   new(identity.Sign(thief, group.Seal{Mark: mark, Group: id.Group, Contents: list.Contents()})),
				Places: list,
			}})
			s.loseCatalog()
			time.Sleep(s.deadline.Grace() / 2)
			liar.stop()
			for _, h := range s.holders[1:] {
				s.start(h)
			}
			s.awaitWhole(s.f, s.holders[0])
			s.awaitFile(s.f)
		})
	}
}

// Its lists count only once they are proved, and nothing in the trash is.
func TestWhatARemovedKeyStoredAndSentToTheTrashSurvivesALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		id, thief := s.shelfOf(s.f, 0).Group, s.network.Keeper()
		s.signAgain(thief)
		s.steal(thief, id)
		s.removeKey(thief)
		s.loseCatalog()
		s.awaitAllWell(s.f)
	})
}

func TestARemovedKeyMayBeRevokedOnlyOnceItsShelvesAreSignedAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		thief, admin := s.network.Keeper(), rpctest.Client(t, s.network.Admin)
		s.signAgain(thief)
		s.start(s.keeper)
		s.awaitComplete()
		s.holders[0].stop()
		s.remove(thief)
		s.await("the key to be revocable", func() bool {
			_, err := api.CheckRevocable.Do(t.Context(), admin, s.keeper.peer(), thief.ID())
			return err == nil
		})
		s.revoke(thief.ID())
		s.keeper.stop()

		void := func(h *node) bool {
			shelves, err := askAsKeeper(s.swarm, api.Inventory, h, api.InventoryRequest{})
			s.must(err)
			return len(shelves) == 0 || shelves[0].Void
		}
		if signed := slices.DeleteFunc(s.hostsBut(s.holders[0]), void); len(signed) < s.code.N {
			t.Errorf("only %d shelves have a current keeper's signatures", len(signed))
		}
		s.loseCatalog()
		s.awaitWhole(s.f, s.holders[0])
	})
}

// With a k of 1, the key's own host would be enough to keep a file.
func TestARemovedKeysLabelCountsOnlyUnderACodeOfTheSignedSet(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		liar, id, thief := s.spare[0], group.ShelfID{Group: group.NewID()}, s.network.Keeper()
		s.remove(thief)
		code, err := erasure.NewCode(erasure.ReedSolomon, 1, 2)
		s.must(err)
		s.showOnly(liar, map[group.ShelfID]api.Description{id: {
			Label:  identity.Sign(thief, group.Label{Mark: s.markOf(liar), Shelf: id, Code: code, Host: liar.self.ID()}),
			Places: group.List{{Entry: slot.Entry{Size: 1000, Code: code}}},
		}})
		time.Sleep(2 * time.Duration(s.deadline))
		if r := s.awaitStatus("a status", anyReport); r.FilesUnprotected > 0 {
			t.Errorf("the label counts: %v", r.Warnings)
		}
	})
}
