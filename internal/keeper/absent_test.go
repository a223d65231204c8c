package keeper_test

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/belief/belieftest"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of what a stolen key puts in the catalog before it is removed.

func (s *swarm) listAbsent(junk ...slot.ContentID) (plan api.Absent, err error) {
	return api.ListAbsent.Do(s.Context(), rpctest.Client(s.T, s.network.Admin), s.keeper.peer(), api.AbsentRequest{Junk: junk})
}

func (s *swarm) tryToStrike(order api.Strike) error {
	_, err := api.OrderStrike.Do(s.Context(), rpctest.Client(s.T, s.network.Admin), s.keeper.peer(), identity.Sign(s.network.Admin, order))
	return err
}

// strikeAbsent waits until so many files are absent, and strikes them out.
func (s *swarm) strikeAbsent(want int) {
	s.Helper()
	var plan api.Absent
	s.await("the junk to be found absent", func() bool {
		time.Sleep(s.deadline.Beat())
		plan, _ = s.listAbsent()
		files := 0
		for _, item := range plan.Items {
			files += len(item.Files)
		}
		return files == want
	})
	for _, item := range plan.Items {
		s.must(s.tryToStrike(item))
	}
}

// wantOnlyTheFile allows for a second copy, as a file is rescued to a new group while junk has its place.
func (s stored) wantOnlyTheFile() {
	s.Helper()
	s.awaitAllWell(s.f)
	if r := s.awaitStatus("a status", anyReport); r.Bytes != r.Files*int64(len(s.f.data)) || r.Groups != r.Files {
		s.Errorf("the catalog has %d files of %d bytes in %d groups, and one file was stored", r.Files, r.Bytes, r.Groups)
	}
}

// putRecord writes a group's record to etcd, as any keeper's key can.
func (s *swarm) putRecord(rec group.Record) {
	key := "g" + string(rec.ID[:])
	etcd := s.standIn.Client(simtest.Sockets(s.T, simtest.Loopback))
	s.await("etcd to take the record", func() bool {
		_, err := etcd.Txn(s.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(rec)))).Commit()
		return err == nil
	})
}

// editGeneration changes the generation's record in etcd, as any keeper's key can.
// With asReleased, it leaves the record with no format, as the releases up to ba470c3f did.
func (s *swarm) editGeneration(asReleased bool, change func(*belief.Record)) {
	const key = "n"
	var record struct {
		Generation belief.Generation `cbor:"1,keyasint"`
		Cluster    uint64            `cbor:"2,keyasint"`
		Format     uint              `cbor:"-1,keyasint,omitempty"`
	}
	etcd := s.standIn.Client(simtest.Sockets(s.T, simtest.Loopback))
	chunks, err := etcd.GetStream(s.Context(), key)
	s.must(err)
	got, err := clientv3.GetStreamToGetResponse(chunks)
	s.must(err)
	var value []byte
	for _, kv := range got.Kvs { // The stand-in for etcd returns every key.
		if string(kv.Key) == key {
			value = kv.Value
		}
	}
	s.must(codec.Unmarshal(value[:len(value)-4], &record)) // without its checksum
	if belieftest.Edit(&record.Generation, change); asReleased {
		record.Format = 0
	}
	_, err = etcd.Txn(s.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(record)))).Commit()
	s.must(err)
}

// The key's host is heard first by a lost catalog. It goes on naming the junk, and has none of it.
func TestWhatACurrentKeyInventsIsStruckOutAfterItsRemoval(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		liar, thief, mark := s.spare[0], s.network.Keeper(), s.markOf(s.spare[0])
		list, shown := group.List{{Entry: slot.Entry{Size: slot.MaxFileSize, Code: s.code}}}, map[group.ShelfID]api.Description{}
		ids := []group.ShelfID{s.shelfOf(s.f, 0)} // where the junk lies across the true file
		for range 7 {
			ids = append(ids, group.ShelfID{Group: group.NewID()})
		}
		for _, id := range ids {
			shown[id] = api.Description{
				Label:  identity.Sign(thief, group.Label{Mark: mark, Shelf: id, Code: s.code, Host: liar.self.ID()}),
				Seal:   new(identity.Sign(thief, group.Seal{Mark: mark, Group: id.Group, Contents: list.Contents()})),
				Places: list,
			}
		}
		s.awaitSealed(s.holders[0], ids[0])
		stop(s.keeper)
		stop(s.holders...)
		s.showOnly(liar, shown)
		s.loseCatalog()
		s.awaitStatus("the junk to be listed", func(r api.SwarmReport) bool { return r.Files == int64(len(ids)) })
		for _, h := range s.holders {
			s.start(h)
		}
		s.remove(thief)
		s.awaitComplete()

		s.strikeAbsent(len(ids))
		time.Sleep(time.Duration(s.deadline))
		s.revoke(liar.self.ID()) // or status would warn of the unlisted files that it names
		s.wantOnlyTheFile()
		s.awaitWhole(s.f)
		s.put(1000)
	})
}

func (s *swarm) refuseRebuilds(hosts ...*node) {
	for _, h := range hosts {
		api.Rebuild.Handle(s.putFrontOn(h).Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) {
			return rpc.None{}, rpc.Errorf(rpc.Busy, "no room")
		})
	}
}

func TestAFileThatMayExistIsNotStruckOut(t *testing.T) {
	t.Parallel()
	for name, hide := range map[string]func(stored, group.ID){
		"its hosts are away": func(s stored, _ group.ID) { stop(s.holders...) },
		"it is in the trash": func(s stored, id group.ID) {
			stop(s.spare...)
			stop(s.keeper)
			s.steal(s.network.Keeper(), id)
			s.refuseRebuilds(s.holders...)
			s.start(s.keeper)
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			id := s.shelfOf(s.f, 0)
			for i, h := range s.holders {
				s.awaitSealed(h, group.ShelfID{Group: id.Group, Index: i})
			}
			order := api.Strike{Group: id.Group, Files: s.describe(s.holders[0], id).Places}
			hide(s, id.Group)
			time.Sleep(time.Duration(s.deadline))
			s.awaitStatus("the file to seem lost", func(r api.SwarmReport) bool { return r.SlotsLost == int64(s.code.N) })
			if s.awaitEndOfWait(); s.endWait().CatalogLost {
				s.awaitCatalogLost()
			}
			s.awaitComplete()

			if plan, err := s.listAbsent(); err != nil || len(plan.Items)+plan.Omitted > 0 {
				t.Errorf("absent: %+v, %v", plan, err)
			}
			if err := s.tryToStrike(order); rpc.CodeOf(err) != rpc.Conflict {
				t.Errorf("an order to strike the file out gives %v", err)
			}
		})
	}
}

// The catalog was lost, and the admin ended the wait too soon. After one more loss no keeper knows of the hosts that are away.
func TestAFileThatWasStruckOutIsListedAgainOnceItIsProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.awaitSealed(s.holders[0], s.shelfOf(s.f, 0))
		stop(s.keeper)
		stop(s.holders[1:]...)
		s.loseCatalog()
		s.awaitWarning("have been heard")
		s.endWait()
		time.Sleep(s.deadline.Grace()) // for the hosts in reach to be given a new tally
		s.loseCatalogWithout()
		s.strikeAbsent(1)
		for _, h := range s.holders[1:] {
			s.start(h)
		}
		s.awaitWhole(s.f)
		s.wantOnlyTheFile()
	})
}

func TestAFileThatAKeyTookOutOfTheCatalogIsNotDeniedAfterItsRemoval(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		id := s.shelfOf(s.f, 0)
		s.awaitSealed(s.holders[0], id)
		time.Sleep(s.deadline.Grace()) // for the group to be indexed
		stop(s.holders...)
		s.editGeneration(false, func(r *belief.Record) { r.Witnesses = nil }) // so that their silence holds back no denial
		s.putRecord(group.Record{ID: id.Group, Code: s.code, Stage: group.Indexed, Contents: group.List{}.Contents()})
		s.remove(s.network.Keeper())
		for range 12 {
			time.Sleep(s.deadline.Grace())
			s.wantUnavailable(s.f)
		}

		for _, h := range s.holders {
			s.start(h)
		}
		s.awaitAllWell(s.f)
		s.awaitNotFound() // with no admin
	})
}

// No rule can foresee all that a key may write to etcd, so the runbook's last resort is to erase it.
func TestACatalogThatAKeyHasSpoiledIsRebuiltAfterItsRemoval(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		id := s.shelfOf(s.f, 0)
		s.awaitSealed(s.holders[0], id)
		time.Sleep(s.deadline.Grace())
		s.putRecord(group.Record{
			ID: id.Group, Code: s.code, Version: math.MaxUint32 - 1, Stage: group.Indexed, Contents: group.Contents{Files: group.MaxFiles, Span: 1 << 40},
			Seats: slices.Repeat([]group.Seat{{Since: math.MaxUint32}}, s.code.N),
		})
		time.Sleep(time.Duration(s.deadline))
		s.remove(s.network.Keeper())
		s.loseCatalogAndRebuild(s.holders[0])
		s.wantOnlyTheFile()
	})
}

// The hosts that are away have been revoked, so each copy by itself has one slot at most.
func TestCopiesThatMakeUpAFileTogetherAreNotStruckOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, stopped := splitCopies(t)
		s.refuseRebuilds(s.hostsBut(stopped...)...)
		var keys []identity.ID
		for _, h := range stopped {
			keys = append(keys, h.self.ID())
		}
		s.revoke(keys...)
		time.Sleep(s.deadline.Grace())
		s.awaitComplete()
		plan, err := s.listAbsent()
		s.must(err)
		for _, item := range plan.Items {
			if slices.ContainsFunc(item.Files, func(p group.Place) bool { return p.Entry.CID == slot.ContentID(f.cid) }) {
				t.Errorf("the copy in group %v is called absent", item.Group)
			}
		}
		s.awaitFile(f)
	})
}

// Their seats are vacant, but the tally that the other hosts have saved names them.
func TestAFileIsNotStruckOutWhileHostsOfALostCatalogAreAway(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		id := s.shelfOf(s.f, 0)
		s.awaitSealed(s.holders[0], id)
		order := api.Strike{Group: id.Group, Files: s.describe(s.holders[0], id).Places}
		s.loseCatalogWithout(s.holders[1:]...)

		if plan, err := s.listAbsent(); err != nil || len(plan.Items)+plan.Omitted > 0 || len(plan.Unheard) != s.code.N-1 {
			t.Errorf("absent: %+v, %v", plan, err)
		}
		if err := s.tryToStrike(order); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("an order to strike the file out gives %v", err)
		}
	})
}

// loseCatalogWithout returns once the admin's word holds, though some hosts are off.
func (s *swarm) loseCatalogWithout(away ...*node) {
	stop(s.keeper)
	stop(away...)
	s.loseCatalog()
	time.Sleep(2 * s.deadline.Grace())
	s.endWait()
	s.awaitCatalogLost()
}

// The runbook has the admin revoke hosts whose silence keeps a file listed. They were only off.
func TestAFileThatWasStruckOutIsRepairedWhenItsRevokedHostsReturn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ away, back int }{"one helps the slot that is left": {3, 1}, "no slot is left": {4, 2}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			s.addHosts(3)
			s.awaitSealed(s.holders[0], s.shelfOf(s.f, 0))
			away := s.holders[:c.away]
			stop(away...)
			for _, h := range away {
				s.revoke(h.self.ID())
			}
			time.Sleep(s.deadline.Grace())
			s.endWait()
			s.strikeAbsent(1)
			time.Sleep(time.Duration(s.deadline))
			if plan, err := api.ListPurgeable.Do(t.Context(), rpctest.Client(t, s.network.Admin), s.keeper.peer(), nil); err != nil || len(plan.Items) > 0 {
				t.Errorf("purgeable: %+v, %v", plan, err)
			}

			for _, h := range away[:c.back] {
				s.start(h)
			}
			time.Sleep(time.Duration(s.deadline))
			s.awaitWhole(s.f, away...)
			stop(away...)
			s.wantOnlyTheFile()
		})
	}
}

// No other host will take the seats, so the file is still read from the revoked ones.
func TestAFileThatRevokedHostsProveIsNotStruckOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.awaitSealed(s.holders[0], s.shelfOf(s.f, 0))
		s.refuseRebuilds(s.spare...)
		stop(s.holders...) // or they would hand their places as witnesses over, and the catalog would not be lost
		for _, h := range s.holders {
			s.revoke(h.self.ID())
		}
		time.Sleep(s.deadline.Grace())
		s.endWait()
		s.awaitCatalogLost()
		s.startEach(s.holders)
		s.wantReadNow(s.f)
		if plan, err := s.listAbsent(); err != nil || len(plan.Items)+plan.Omitted > 0 {
			t.Errorf("absent: %+v, %v", plan, err)
		}
	})
}
