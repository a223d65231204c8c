package keys_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The key's host is heard first by a lost catalog. It goes on naming the junk, and has none of it.
func TestWhatACurrentKeyInventsIsStruckOutAfterItsRemoval(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		liar, thief, mark := s.Spare[0], s.Network.Keeper(), s.MarkOf(s.Spare[0])
		list, shown := group.List{{Entry: slot.Entry{Size: slot.MaxFileSize, Code: s.Code}}}, map[group.ShelfID]api.Description{}
		ids := []group.ShelfID{s.ShelfOf(s.F, 0)} // where the junk lies across the true file
		for range 7 {
			ids = append(ids, group.ShelfID{Group: group.NewID()})
		}
		for _, id := range ids {
			shown[id] = api.Description{
				Label:  identity.Sign(thief, group.Label{Mark: mark, Shelf: id, Code: s.Code, Host: liar.Self.ID()}),
				Seal:   new(identity.Sign(thief, group.Seal{Mark: mark, Group: id.Group, Contents: list.Contents()})),
				Places: list,
			}
		}
		s.AwaitSealed(s.Holders[0], ids[0])
		rig.Stop(s.Keeper)
		rig.Stop(s.Holders...)
		s.ShowOnly(liar, shown)
		s.LoseCatalog()
		s.AwaitStatus("the junk to be listed", func(r api.SwarmReport) bool { return r.Files == int64(len(ids)) })
		for _, h := range s.Holders {
			s.Start(h)
		}
		s.Remove(thief)
		s.AwaitComplete()

		s.StrikeAbsent(len(ids))
		time.Sleep(time.Duration(s.Deadline))
		s.Revoke(liar.Self.ID()) // or status would warn of the unlisted files that it names
		s.WantOnlyTheFile()
		s.AwaitWhole(s.F)
		s.Put(1000)
	})
}

func TestAFileThatMayExistIsNotStruckOut(t *testing.T) {
	t.Parallel()
	for name, hide := range map[string]func(rig.Stored, group.ID){
		"its hosts are away": func(s rig.Stored, _ group.ID) { rig.Stop(s.Holders...) },
		"it is in the trash": func(s rig.Stored, id group.ID) {
			rig.Stop(s.Spare...)
			rig.Stop(s.Keeper)
			s.Steal(s.Network.Keeper(), id)
			s.RefuseRebuilds(s.Holders...)
			s.Start(s.Keeper)
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			id := s.ShelfOf(s.F, 0)
			for i, h := range s.Holders {
				s.AwaitSealed(h, group.ShelfID{Group: id.Group, Index: i})
			}
			order := api.Strike{Group: id.Group, Files: s.Describe(s.Holders[0], id).Places}
			hide(s, id.Group)
			time.Sleep(time.Duration(s.Deadline))
			s.AwaitStatus("the file to seem lost", func(r api.SwarmReport) bool { return r.SlotsLost == int64(s.Code.N) })
			if s.AwaitEndOfWait(); s.EndWait().CatalogLost {
				s.AwaitCatalogLost()
			}
			s.AwaitComplete()

			if plan, err := s.ListAbsent(); err != nil || len(plan.Items)+plan.Omitted > 0 {
				t.Errorf("absent: %+v, %v", plan, err)
			}
			if err := s.TryToStrike(order); rpc.CodeOf(err) != rpc.Conflict {
				t.Errorf("an order to strike the file out gives %v", err)
			}
		})
	}
}

// The catalog was lost, and the admin ended the wait too soon. After one more loss no keeper knows of the hosts that are away.
func TestAFileThatWasStruckOutIsListedAgainOnceItIsProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AwaitSealed(s.Holders[0], s.ShelfOf(s.F, 0))
		rig.Stop(s.Keeper)
		rig.Stop(s.Holders[1:]...)
		s.LoseCatalog()
		s.AwaitWarning("have been heard")
		s.EndWait()
		time.Sleep(s.Deadline.Grace()) // for the hosts in reach to be given a new tally
		s.LoseCatalogWithout()
		s.StrikeAbsent(1)
		for _, h := range s.Holders[1:] {
			s.Start(h)
		}
		s.AwaitWhole(s.F)
		s.WantOnlyTheFile()
	})
}

func TestAFileThatAKeyTookOutOfTheCatalogIsNotDeniedAfterItsRemoval(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		id := s.ShelfOf(s.F, 0)
		s.AwaitSealed(s.Holders[0], id)
		time.Sleep(s.Deadline.Grace()) // for the group to be indexed
		rig.Stop(s.Holders...)
		s.EditGeneration(false, func(r *belief.Record) { r.Witnesses = nil }) // so that their silence holds back no denial
		s.PutRecord(group.Record{ID: id.Group, Code: s.Code, Stage: group.Indexed, Contents: group.List{}.Contents()})
		s.Remove(s.Network.Keeper())
		for range 12 {
			time.Sleep(s.Deadline.Grace())
			s.WantUnavailable(s.F)
		}

		for _, h := range s.Holders {
			s.Start(h)
		}
		s.AwaitAllWell(s.F)
		s.AwaitNotFound() // with no admin
	})
}

// No rule can foresee all that a key may write to etcd, so the runbook's last resort is to erase it.
func TestACatalogThatAKeyHasSpoiledIsRebuiltAfterItsRemoval(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		id := s.ShelfOf(s.F, 0)
		s.AwaitSealed(s.Holders[0], id)
		time.Sleep(s.Deadline.Grace())
		s.PutRecord(group.Record{
			ID: id.Group, Code: s.Code, Version: math.MaxUint32 - 1, Stage: group.Indexed, Contents: group.Contents{Files: group.MaxFiles, Span: 1 << 40},
			Seats: slices.Repeat([]group.Seat{{Since: math.MaxUint32}}, s.Code.N),
		})
		time.Sleep(time.Duration(s.Deadline))
		s.Remove(s.Network.Keeper())
		s.LoseCatalogAndRebuild(s.Holders[0])
		s.WantOnlyTheFile()
	})
}

// The hosts that are away have been revoked, so each copy by itself has one slot at most.
func TestCopiesThatMakeUpAFileTogetherAreNotStruckOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, stopped := rig.SplitCopies(t)
		s.RefuseRebuilds(s.HostsBut(stopped...)...)
		var keys []identity.ID
		for _, h := range stopped {
			keys = append(keys, h.Self.ID())
		}
		s.Revoke(keys...)
		time.Sleep(s.Deadline.Grace())
		s.AwaitComplete()
		plan, err := s.ListAbsent()
		s.Must(err)
		for _, item := range plan.Items {
			if slices.ContainsFunc(item.Files, func(p group.Place) bool { return p.Entry.CID == slot.ContentID(f.Cid) }) {
				t.Errorf("the copy in group %v is called absent", item.Group)
			}
		}
		s.AwaitFile(f)
	})
}

// Their seats are vacant, but the tally that the other hosts have saved names them.
func TestAFileIsNotStruckOutWhileHostsOfALostCatalogAreAway(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		id := s.ShelfOf(s.F, 0)
		s.AwaitSealed(s.Holders[0], id)
		order := api.Strike{Group: id.Group, Files: s.Describe(s.Holders[0], id).Places}
		s.LoseCatalogWithout(s.Holders[1:]...)

		if plan, err := s.ListAbsent(); err != nil || len(plan.Items)+plan.Omitted > 0 || len(plan.Unheard) != s.Code.N-1 {
			t.Errorf("absent: %+v, %v", plan, err)
		}
		if err := s.TryToStrike(order); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("an order to strike the file out gives %v", err)
		}
	})
}

// The runbook has the admin revoke hosts whose silence keeps a file listed. They were only off.
func TestAFileThatWasStruckOutIsRepairedWhenItsRevokedHostsReturn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ away, back int }{"one helps the slot that is left": {3, 1}, "no slot is left": {4, 2}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			s.AddHosts(3)
			s.AwaitSealed(s.Holders[0], s.ShelfOf(s.F, 0))
			away := s.Holders[:c.away]
			rig.Stop(away...)
			for _, h := range away {
				s.Revoke(h.Self.ID())
			}
			time.Sleep(s.Deadline.Grace())
			s.EndWait()
			s.StrikeAbsent(1)
			time.Sleep(time.Duration(s.Deadline))
			if plan, err := api.ListPurgeable.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), nil); err != nil || len(plan.Items) > 0 {
				t.Errorf("purgeable: %+v, %v", plan, err)
			}

			for _, h := range away[:c.back] {
				s.Start(h)
			}
			time.Sleep(time.Duration(s.Deadline))
			s.AwaitWhole(s.F, away...)
			rig.Stop(away...)
			s.WantOnlyTheFile()
		})
	}
}

// No other host will take the seats, so the file is still read from the revoked ones.
func TestAFileThatRevokedHostsProveIsNotStruckOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AwaitSealed(s.Holders[0], s.ShelfOf(s.F, 0))
		s.RefuseRebuilds(s.Spare...)
		rig.Stop(s.Holders...) // or they would hand their places as witnesses over, and the catalog would not be lost
		for _, h := range s.Holders {
			s.Revoke(h.Self.ID())
		}
		time.Sleep(s.Deadline.Grace())
		s.EndWait()
		s.AwaitCatalogLost()
		s.StartEach(s.Holders)
		s.WantReadNow(s.F)
		if plan, err := s.ListAbsent(); err != nil || len(plan.Items)+plan.Omitted > 0 {
			t.Errorf("absent: %+v, %v", plan, err)
		}
	})
}
