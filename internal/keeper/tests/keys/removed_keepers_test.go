package keys_test

import (
	"bytes"
	"context"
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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of well-formed statements of a stolen key, which honest nodes take up and keep.

// During a wait, keepers sign the tally that they go by. If that is a stolen key's, any host
// can keep the honest keeper's copy, and show it to a lost catalog long after the key's removal.
func TestAStolenKeysTallyDoesNotOutrankThoseThatFollowItsRemoval(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		s.AwaitGoodHosts()
		s.Keeper.Stop()
		thief, highest := s.Network.Keeper(), group.Mark{Generation: math.MaxUint64}
		forged := api.SignedTally(identity.Sign(thief, group.Tally{Signed: highest, Complete: highest, MostSeats: math.MaxInt64}))
		s.Tell(s.Hosts[0], api.News{Tally: &forged})
		s.Start(s.Keeper)
		var copied *api.SignedTally
		s.Await("the keeper to sign a tally of the wait", func() bool {
			reply, _ := rig.AskAsKeeper(s.Swarm, api.PingForMark, s.Hosts[1], api.PingRequest{AskMark: true})
			copied = reply.Tally
			tally, _ := copied.Open(s.Keeper.Self.Trust())
			return tally.MostSeats == math.MaxInt64
		})
		s.Remove(thief)
		s.AwaitComplete()

		s.F = s.Put(rig.OwnGroup)
		s.Holders = s.AwaitWhole(s.F)
		s.AwaitTallies(int64(s.Code.N))
		rig.Stop(s.Keeper)
		rig.Stop(s.Holders...)
		s.Tell(s.HostsBut(s.Holders...)[0], api.News{Tally: copied})
		s.LoseCatalog()
		time.Sleep(2 * time.Duration(s.Deadline))
		s.WantUnavailable(s.F)
	})
}

// The list has the true file, so nothing contradicts it. But no host would take a shelf that long.
func TestARemovedKeysLongListDoesNotStopAGroupsRepair(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]int64{"beyond any shelf": 1 << 47, "too large for any host": 1 << 30} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			liar, id := s.Spare[0], s.ShelfOf(s.F, 0)
			s.AwaitSealed(s.Holders[0], id)
			list, thief := s.Describe(s.Holders[0], id).Places, s.Network.Keeper()
			for next := offset; len(list) < 256; next = list[len(list)-1].End() {
				list = append(list, group.Place{Offset: next, Entry: slot.Entry{Size: slot.MaxFileSize, Code: s.Code}})
			}
			s.Remove(thief)
			mark := s.MarkOf(liar)
			rig.Stop(s.Keeper)
			rig.Stop(s.Holders...)
			s.ShowOnly(liar, map[group.ShelfID]api.Description{id: {
				Label:  identity.Sign(thief, group.Label{Mark: mark, Shelf: id, Code: s.Code, Host: liar.Self.ID()}),
				Seal:   new(identity.Sign(thief, group.Seal{Mark: mark, Group: id.Group, Contents: list.Contents()})),
				Places: list,
			}})
			s.LoseCatalog()
			s.AwaitStatus("the group to be found", func(r api.SwarmReport) bool { return r.Groups == 1 })
			liar.Stop()
			for _, h := range s.Holders[1:] {
				s.Start(h)
			}
			s.AwaitWhole(s.F, s.Holders[0])
		})
	}
}

// No handover can take such a stray away: it has no sound successor, or none that could keep its slot.
func TestStraysThatARemovedKeyLeftOnEveryFreeHostDoNotHoldUpRepair(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(rig.Stored){
		"of another code": func(s rig.Stored) {
			code, _ := erasure.NewCode(erasure.ReedSolomon, 1, 2)
			s.LeaveStrays(0, code, false)
		},
		"of another seat, with junk": func(s rig.Stored) { s.LeaveStrays(1, s.Code, true) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			leave(s)
			s.Must(s.StillLost())
			s.AwaitAllWell(s.F)
		})
	}
}

// No keeper may free the junk by itself, since a host has proved it.
func TestTheAdminCanPurgeJunkThatLiesInALostSlotsPlace(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.BlockRepair()
		admin := rpctest.Client(t, s.Network.Admin)
		plan, err := api.ListPurgeable.Do(t.Context(), admin, s.Keeper.Peer(), nil)
		if s.Must(err); len(plan.Items) != len(s.Spare) {
			t.Fatalf("the plan is %+v", plan)
		}
		for _, item := range plan.Items {
			_, err := api.OrderPurge.Do(t.Context(), admin, s.Keeper.Peer(), identity.Sign(s.Network.Admin, item))
			s.Must(err)
		}
		s.Must(s.StillLost())
		s.AwaitAllWell(s.F)
	})
}

// The junk may then be a slot of an acknowledged file, whose other hosts are away.
func TestJunkInALostSlotsPlaceIsSparedAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		junk := s.BlockRepair()
		s.LoseCatalogWithout()
		if time.Sleep(time.Duration(s.Deadline)); s.IsPurgeable(junk.Cid) {
			t.Error("a purge would take it")
		}
		knownbug.Shows(t, "B89", s.StillLost())
		s.AddHost()
		s.AwaitWhole(s.F, s.Holders[0])
	})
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

// Each row is a lost file, and each is a copy of all the others. To look for a whole one must not take cubic time.
func TestAListThatNamesOneFileManyTimesDoesNotStopRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddJunk(1000)
		s.AwaitWhole(s.F, s.Holders[0])
	})
}

// The junk makes the shelf too large for any host. The host that was away comes back with a seal that still names it.
func TestAFileIsRepairedOnceTheAdminStrikesOutTheJunkBesideIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddJunk(slot.MaxFileSize)
		s.AwaitWarning("not yet repaired")
		s.AwaitFile(s.F)
		s.AwaitComplete()
		s.StrikeAbsent(255)
		s.AwaitWhole(s.F, s.Holders[0])

		s.Start(s.Holders[0])
		time.Sleep(time.Duration(s.Deadline))
		s.WantOnlyTheFile()
	})
}

// The key's own hosts keep the junk, which is too large for any other host, and lies beyond the end of any shelf of several files.
func TestJunkThatOnlyRevokedHostsKeepBeyondAnyShelfsEndIsStruckOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHosts(2)
		own, id, junk := s.Spare[:s.Code.K], s.ShelfOf(s.F, 0).Group, s.NewFile(3*rig.OwnGroup)
		for _, h := range s.HostsBut(own...) {
			h.Stop()
			h.Space = rig.OwnGroup
			s.Start(h)
		}
		s.LengthenList(func(thief *identity.Self, list group.List) group.List {
			var place group.Place
			for i, h := range own {
				shelf := group.ShelfID{Group: id, Index: i}
				_, err := rig.AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(thief, group.Label{Mark: s.MarkOf(h), Shelf: shelf, Code: s.Code, Host: h.Self.ID()}))
				s.Must(err)
				place = s.PlantAt(h, shelf, thief, junk, 1<<30)
				s.Revoke(h.Self.ID())
			}
			return append(list, place)
		})
		if s.StillLost() == nil {
			t.Fatal("the junk holds up no repair")
		}
		s.AwaitComplete()
		plan, err := s.ListAbsent()
		if s.Must(err); len(plan.Items) > 0 || len(plan.Suspects) != 1 || plan.Suspects[0] != junk.Cid {
			t.Fatalf("before the junk is named, the plan is %+v", plan)
		}
		named := []slot.ContentID{junk.Cid, s.F.Cid} // To name a true file by mistake does it no harm.
		if plan, err = s.ListAbsent(named...); err != nil || len(plan.Items) != 1 || len(plan.Items[0].Files) != 1 {
			t.Fatalf("the plan is %+v, %v", plan, err)
		}
		order := plan.Items[0]
		if s.TryToStrike(order) == nil {
			t.Fatal("an order that names no junk was obeyed")
		}
		order.Junk = named
		s.Must(s.TryToStrike(order))
		s.AwaitWhole(s.F, s.Holders[0])
		time.Sleep(2 * time.Duration(s.Deadline))
		s.WantOnlyTheFile()
	})
}

// farOut is an offset beyond the end of any shelf.
const farOut = 1 << 30

// newStoredFarOut is [NewStored] for a file that was stored under a shelf size which has since been lowered. All its
// hosts but the first are revoked, and no host is free.
func newStoredFarOut(t *testing.T) rig.Stored {
	s := rig.NewStored(t)
	s.AwaitSealed(s.Holders[0], s.ShelfOf(s.F, 0))
	rig.Stop(s.Keeper)
	s.F = s.NewFile(1000)
	key, id, mark := s.Keeper.Self, group.NewID(), s.MarkOf(s.Holders[0])
	for i, h := range s.Holders {
		shelf := group.ShelfID{Group: id, Index: i}
		_, err := rig.AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(key, group.Label{Mark: mark, Shelf: shelf, Code: s.Code, Host: h.Self.ID(), Assigned: true}))
		s.Must(err)
		list := group.List{s.PlantAt(h, shelf, key, s.F, farOut)}
		seal := identity.Sign(key, group.Seal{Mark: mark, Group: id, Contents: list.Contents()})
		_, err = rig.AskAsKeeper(s.Swarm, api.SealShelf, h, api.SealOrder{Index: i, Seal: seal, List: list.Encode()})
		s.Must(err)
	}
	s.LoseCatalog()
	s.AwaitWhole(s.F)
	rig.Stop(s.Spare...)
	var revoked []identity.ID
	for _, h := range s.Holders[1:] {
		revoked = append(revoked, h.Self.ID())
	}
	s.Revoke(revoked...)
	time.Sleep(time.Duration(s.Deadline))
	s.EndWait()
	s.AwaitComplete()
	return s
}

// It looks just like junk that a removed key has planted: revoked hosts prove it, and the one other holder lacks it.
func TestATrueFileBeyondAnyShelfsEndIsNotStruckOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStoredFarOut(t)
		s.Remove(s.Network.Keeper())
		time.Sleep(s.Deadline.Grace())
		s.AwaitComplete()
		s.Overwrite(s.Holders[0], shelf.Name(s.ShelfOf(s.F, 0))+".shelf", shelf.SlotsAt+farOut, make([]byte, 2*slot.Align))
		if plan, err := s.ListAbsent(); err != nil || len(plan.Items)+plan.Omitted > 0 {
			t.Errorf("absent: %+v, %v", plan, err)
		}
	})
}

// No shelf has proved the files of the list, so they must not count towards what the swarm would have to heal.
func TestGroupsThatARemovedKeyInventsDoNotFillTheSwarm(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		liar, thief := s.Spare[0], s.Network.Keeper()
		s.Remove(thief)
		mark, invented := s.MarkOf(liar), map[group.ShelfID]api.Description{}
		list := group.List{{Entry: slot.Entry{Size: slot.MaxFileSize, Code: s.Code}}}
		for range 8 {
			id := group.ShelfID{Group: group.NewID()}
			invented[id] = api.Description{
				Label:  identity.Sign(thief, group.Label{Mark: mark, Shelf: id, Code: s.Code, Host: liar.Self.ID(), Assigned: true}),
				Seal:   new(identity.Sign(thief, group.Seal{Mark: mark, Group: id.Group, Contents: list.Contents()})),
				Places: list,
			}
		}
		s.ShowOnly(liar, invented)
		s.LoseCatalog()
		time.Sleep(2 * time.Duration(s.Deadline))
		s.AwaitFile(s.F)

		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(s.Deadline))
		defer cancel()
		_, err := s.Client.Put(ctx, bytes.NewReader(rig.Random(1000)), 1000)
		s.Must(err)
	})
}

func TestARemovedKeyAddsNoGroupToTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		liar, id, thief := s.Spare[0], group.ShelfID{Group: group.NewID()}, s.Network.Keeper()
		s.Remove(thief)
		mark, list := s.MarkOf(liar), group.List{{Entry: slot.Entry{Size: 1000, Code: s.Code}}}
		s.ShowOnly(liar, map[group.ShelfID]api.Description{id: {
			Label:  identity.Sign(thief, group.Label{Mark: mark, Shelf: id, Code: s.Code, Host: liar.Self.ID()}),
			Seal:   new(identity.Sign(thief, group.Seal{Mark: mark, Group: id.Group, Contents: list.Contents()})),
			Places: list,
		}})
		time.Sleep(2 * time.Duration(s.Deadline))
		if r := s.AwaitStatus("a status", rig.AnyReport); r.Files != 1 || r.Groups != 1 {
			t.Errorf("the catalog has %d files in %d groups, and one was stored", r.Files, r.Groups)
		}
	})
}

// The key stored the true file before it was stolen, so no shelf has any other signature. Its own host is heard first.
func TestARemovedKeysFalseListOrCodeKeepsNoFileOfItsOwnFromRepair(t *testing.T) {
	t.Parallel()
	for name, k := range map[string]int{"a list": 2, "a list of another code": 1} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			liar, id, thief := s.Spare[0], s.ShelfOf(s.F, 0), s.Network.Keeper()
			s.SignAgain(thief)
			code, err := erasure.NewCode(erasure.ReedSolomon, k, 2*k)
			s.Must(err)
			mark, list := s.MarkOf(liar), group.List{{Entry: slot.Entry{Size: 1000, Code: code}}}
			s.RemoveKey(thief)
			rig.Stop(s.Holders...)
			s.ShowOnly(liar, map[group.ShelfID]api.Description{id: {
				Label:  identity.Sign(thief, group.Label{Mark: mark, Shelf: id, Code: code, Host: liar.Self.ID()}),
				Seal:   new(identity.Sign(thief, group.Seal{Mark: mark, Group: id.Group, Contents: list.Contents()})),
				Places: list,
			}})
			s.LoseCatalog()
			time.Sleep(s.Deadline.Grace() / 2)
			liar.Stop()
			for _, h := range s.Holders[1:] {
				s.Start(h)
			}
			s.AwaitWhole(s.F, s.Holders[0])
			s.AwaitFile(s.F)
		})
	}
}

// Its lists count only once they are proved, and nothing in the trash is.
func TestWhatARemovedKeyStoredAndSentToTheTrashSurvivesALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		id, thief := s.ShelfOf(s.F, 0).Group, s.Network.Keeper()
		s.SignAgain(thief)
		s.Steal(thief, id)
		s.RemoveKey(thief)
		s.LoseCatalog()
		s.AwaitAllWell(s.F)
	})
}

func TestARemovedKeyMayBeRevokedOnlyOnceItsShelvesAreSignedAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		thief, admin := s.Network.Keeper(), rpctest.Client(t, s.Network.Admin)
		s.SignAgain(thief)
		s.Start(s.Keeper)
		s.AwaitComplete()
		s.Holders[0].Stop()
		s.Remove(thief)
		s.Await("the key to be revocable", func() bool {
			_, err := api.CheckRevocable.Do(t.Context(), admin, s.Keeper.Peer(), thief.ID())
			return err == nil
		})
		s.Revoke(thief.ID())
		s.Keeper.Stop()

		void := func(h *rig.Node) bool {
			shelves, err := rig.AskAsKeeper(s.Swarm, api.Inventory, h, api.InventoryRequest{})
			s.Must(err)
			return len(shelves) == 0 || shelves[0].Void
		}
		if signed := slices.DeleteFunc(s.HostsBut(s.Holders[0]), void); len(signed) < s.Code.N {
			t.Errorf("only %d shelves have a current keeper's signatures", len(signed))
		}
		s.LoseCatalog()
		s.AwaitWhole(s.F, s.Holders[0])
	})
}

// With a k of 1, the key's own host would be enough to keep a file.
func TestARemovedKeysLabelCountsOnlyUnderACodeOfTheSignedSet(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		liar, id, thief := s.Spare[0], group.ShelfID{Group: group.NewID()}, s.Network.Keeper()
		s.Remove(thief)
		code, err := erasure.NewCode(erasure.ReedSolomon, 1, 2)
		s.Must(err)
		s.ShowOnly(liar, map[group.ShelfID]api.Description{id: {
			Label:  identity.Sign(thief, group.Label{Mark: s.MarkOf(liar), Shelf: id, Code: code, Host: liar.Self.ID()}),
			Places: group.List{{Entry: slot.Entry{Size: 1000, Code: code}}},
		}})
		time.Sleep(2 * time.Duration(s.Deadline))
		if r := s.AwaitStatus("a status", rig.AnyReport); r.FilesUnprotected > 0 {
			t.Errorf("the label counts: %v", r.Warnings)
		}
	})
}
