package keeper_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// expiring is a swarm whose set allows one term, of six deadlines.
type expiring struct {
	*swarm
	term settings.Term
}

func newExpiring(t *testing.T) expiring { return newExpiringWith(t, make([]int64, 7)...) }

// newExpiringWith has a host for each of some limits on space. Zero is no limit.
func newExpiringWith(t *testing.T, spaces ...int64) expiring {
	network := rpctest.NewNetwork()
	network.Terms, _ = settings.ParseTerms("2m")
	s := startUnfoundedSwarm(t, network, 4, 0, quorumtest.Deadline, false)
	for _, space := range spaces {
		s.placeHost = func(h *node) { h.space = space }
		s.addHost()
	}
	s.awaitGoodHosts()
	s.sendEndWait(api.EndWaitRequest{NewNetwork: true})
	return expiring{s, network.Terms[0]}
}

func (s expiring) tryFor(data []byte, term settings.Term) (file, error) {
	ctx, cancel := context.WithTimeout(s.Context(), s.deadline.Grace())
	defer cancel()
	cid, err := s.client.Put(ctx, bytes.NewReader(data), int64(len(data)), client.WithTerm(term))
	return file{cid, data}, err
}

func (s expiring) keep(data []byte) file {
	s.Helper()
	f, err := s.tryFor(data, s.term)
	s.must(err)
	return f
}

func (s expiring) pass(terms float64) { time.Sleep(time.Duration(terms * float64(s.term.Duration()))) }

func (s expiring) answerFor(f file) client.Code {
	return client.CodeOf(s.client.Get(s.Context(), f.cid, io.Discard))
}

func (s expiring) count(ext string) (n int) {
	for _, h := range s.hosts {
		n += len(s.filesOn(h, ext))
	}
	return n
}

// keys counts the keys of a kind in etcd.
func (s expiring) keys(kind byte) (n int) {
	chunks, err := s.standIn.Client(simtest.Sockets(s.T, simtest.Loopback)).GetStream(s.Context(), "", clientv3.WithPrefix())
	s.must(err)
	all, err := clientv3.GetStreamToGetResponse(chunks)
	s.must(err)
	for _, kv := range all.Kvs {
		if kv.Key[0] == kind {
			n++
		}
	}
	return n
}

func (s expiring) awaitEnd(f file) {
	s.Helper()
	for range 3 * s.term.Duration() / time.Second {
		if len(s.whereabouts(f).Locations) == 0 {
			return
		}
		time.Sleep(time.Second)
	}
	s.Fatal("the file has not ended")
}

// wantProved checks that a temporary file can be read, and that all its slots are proved, right now.
func (s expiring) wantProved(f file) {
	s.Helper()
	s.must(s.client.Get(s.Context(), f.cid, io.Discard))
	for verdict := range s.client.Verify(s.Context(), []client.Stored{{CID: f.cid, Term: s.term}}, client.ProofsOnly) {
		s.must(verdict.Err)
	}
}

func (s expiring) wantOnly(files, shelves int) {
	s.Helper()
	status := s.anyStatus()
	if status.Files != int64(files) || status.SlotsLost+status.Strays+status.SlotsUnlisted != 0 || status.DropSurge || s.count(".shelf") != shelves {
		status.Hosts, status.Warnings = nil, nil
		s.Fatalf("there are %d shelves, and the status is %+v", s.count(".shelf"), status)
	}
}

func TestATemporaryFileIsRepairedForItsTermAndThenGoesAlone(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"alone": ownGroup, "in a shared group": 3000} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newExpiring(t)
			forGood := s.put(size)
			twin, f, ends := s.keep(forGood.data), s.keep(random(size)), time.Now().Add(s.term.Duration())
			if places := s.whereabouts(twin).Locations; len(places) != 2 || places[0].Group == places[1].Group {
				t.Fatalf("the two kinds of one file are at %v", places)
			}
			s.pass(0.6)
			away, standby := s.holders(f)[0], s.shelfOf(f, 0)
			away.stop()
			s.awaitWhole(f, away)
			s.start(away) // Its shelf becomes a standby.
			report, err := s.client.Stat(s.Context(), f.cid)
			if s.must(err); report.Left < time.Until(ends) || report.Left > time.Until(ends)+s.term.Duration()/4 {
				t.Errorf("%v are said to be left of %v", report.Left, time.Until(ends))
			}
			time.Sleep(time.Until(ends))
			s.wantProved(f)

			s.pass(0.7)
			if code := s.answerFor(f); code != client.NotFound {
				t.Errorf("the file is %v", code)
			}
			s.wantOnly(1, s.code.N)
			if need := s.needOfTrash(away, standby); need != api.Unneeded {
				t.Errorf("the standby is %v", need)
			}
			s.keeper.stop()
			s.start(s.keeper)
			s.awaitAllWell(forGood)
			s.wantOnly(1, s.code.N)
		})
	}
}

func TestAnEndedGroupLeavesTheTrashAndThenTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		s.awaitEnd(s.keep(random(ownGroup)))
		s.await("the trash", func() bool { return s.count(".trash") == s.code.N })
		s.pass(0.5)
		if left := s.count(".trash") + s.keys('y'); left > 0 {
			t.Errorf("%d shelves and rows of spares are left", left)
		}
		s.pass(0.6)
		s.keeper.stop()
		s.start(s.keeper)
		s.awaitAllWell(s.put(ownGroup))
		if records := s.keys('g'); records != 1 {
			t.Errorf("there are %d records", records)
		}
	})
}

func TestAFalseRecordEndsNoPermanentFile(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(*group.Record){
		"a term": func(rec *group.Record) { rec.Listed = 1 },
		"an ending": func(rec *group.Record) {
			rec.Contents, rec.Seats, rec.Ended = group.List{}.Contents(), nil, &group.Ending{}
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newExpiring(t)
			f := s.put(ownGroup)
			_, id, _ := s.awaitIndexed(f)
			s.editRecord(id, func(rec *group.Record) { rec.Term = s.term; forge(rec) })
			for range 15 {
				if s.pass(0.1); name == "a term" && s.anyStatus().Files != 1 {
					t.Fatal("the file has left the catalog")
				}
			}
			s.awaitAllWell(f)
			s.wantOnly(1, s.code.N)
		})
	}
}

func TestUntrashBringsBackAGroupThatWasEndedEarly(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		f := s.keep(random(ownGroup))
		_, id, _ := s.awaitIndexed(f)
		s.editRecord(id, func(rec *group.Record) { rec.Listed = 1 })
		s.awaitEnd(f)
		s.await("the shelves to be dropped", func() bool { return s.count(".shelf") == 0 })
		s.untrash()
		s.pass(0.5)
		s.wantProved(f)
		s.awaitEnd(f)
	})
}

func TestHostsThatComeBackAfterThreeTermsBringNothingBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		f := s.keep(random(ownGroup))
		holders, _, _ := s.awaitIndexed(f)
		away := holders[:s.code.K]
		for _, h := range away {
			h.stop()
		}
		if s.pass(3); s.keys('g') > 0 {
			t.Fatal("the record has not been deleted")
		}
		for _, h := range away {
			s.start(h)
		}
		for range 50 {
			if s.pass(0.01); s.anyStatus().Files > 0 {
				t.Fatal("the file is listed again")
			}
		}
		if s.wantOnly(0, 0); s.answerFor(f) != client.NotFound {
			t.Errorf("the file is %v", s.answerFor(f))
		}
	})
}

func TestACatalogThatIsLostOrRestoredMakesAnEndLate(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"lost", "restored"} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newExpiring(t)
			s.pass(0.5)
			f, ends := s.keep(random(ownGroup)), time.Now().Add(s.term.Duration())
			s.awaitIndexed(f)
			restore := s.backup(s.keeper)
			s.put(1000)
			if s.pass(0.4); name == "lost" {
				s.loseCatalog()
			} else {
				s.keeper.stop()
				restore()
				s.start(s.keeper)
			}
			time.Sleep(time.Until(ends))
			s.wantProved(f)
			s.pass(1)
			s.wantProved(f) // Nothing ends until the catalog is settled.
			s.endWait()
			s.awaitEnd(f)
		})
	}
}

func TestABackupFromBeforeAnEndHarmsNoHostAndStopsNoStore(t *testing.T) {
	t.Parallel()
	for _, index := range []string{"as old", "empty"} {
		simtest.RunNamed(t, "its index is "+index, func(t *testing.T) {
			s := newExpiring(t)
			forGood, f := s.put(ownGroup), s.keep(random(ownGroup))
			s.awaitIndexed(f)
			restore := s.backup(s.keeper)
			s.awaitEnd(f)
			s.await("the shelves to go", func() bool { return s.count(".shelf") == s.code.N && s.count(".trash") == 0 })
			s.keeper.stop()
			if restore(); index == "empty" {
				s.keeper.memory.index = disktest.New()
			}
			s.start(s.keeper)
			s.awaitCatalogLost()
			s.pass(0.3)
			s.awaitAllWell(forGood, s.put(1000))
			s.endWait()
			s.awaitStatus("the group to end again", func(r api.SwarmReport) bool { return r.Files == 2 && r.Complete && r.FilesPastTerm == 0 })
		})
	}
}

func TestAGroupThatOnlyLooksLostIsCountedApart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		forGood, f := s.put(ownGroup), s.keep(random(ownGroup))
		holders, _, _ := s.awaitIndexed(f)
		holders[0].stop()
		s.pass(2)
		s.loseCatalogWithout(holders[0])
		s.start(holders[0])
		s.awaitStatus("the file to be counted apart", func(r api.SwarmReport) bool { return r.FilesPastTerm == 1 && r.SlotsLost == 0 && r.Complete })
		s.endWait()
		s.awaitEnd(f)
		s.awaitAllWell(forGood)
	})
}

func TestAStoreCountsOnlyOnACopyWithAWholeTermLeft(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		f := s.keep(random(ownGroup))
		if s.keep(f.data); len(s.whereabouts(f).Locations) != 1 {
			t.Error("a fresh copy was not shared")
		}
		s.pass(0.5)
		s.keep(f.data)
		s.pass(1)
		s.wantProved(f)
		s.awaitEnd(f)
	})
}

func TestATrickleDoesNotKeepATemporaryGroupOpen(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		first := s.keep(random(1000))
		for range 70 {
			s.pass(0.02)
			s.keep(random(1000))
		}
		if code := s.answerFor(first); code != client.NotFound {
			t.Errorf("the first file is %v", code)
		}
	})
}

func TestTemporaryFilesHaveAnAllowanceAndLeaveTheQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		const size = 100_000
		entry, _ := s.encode(random(size))
		cost := catalog.Cost(entry)
		s.operator = s.network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: cost * 3 / 2})
		s.client = s.clientOf(s.operator)
		wantDenied := func() {
			t.Helper()
			if _, err := s.tryFor(random(size), s.term); client.CodeOf(err) != client.Denied {
				t.Fatalf("the store got %v", err)
			}
		}
		wantDenied()
		admin := rpctest.Client(t, s.network.Admin)
		_, err := api.SetQuota.Do(s.Context(), admin, s.keeper.peer(), api.Quota{Operator: s.operator.ID(), Bytes: 2 * cost, Temporary: true})
		s.must(err)
		s.keep(random(size))
		s.put(size)
		s.keep(random(size))
		s.pass(1.3) // An end refunds nothing.
		wantDenied()
		usage, err := api.ListOperators.Do(s.Context(), admin, s.keeper.peer(), rpc.None{})
		if s.must(err); len(usage) != 1 || usage[0].Used != cost || usage[0].Today != 2*cost || *usage[0].Allowance != 2*cost {
			t.Errorf("the usage is %+v", usage)
		}

		s.loseCatalogWithout()
		s.endWait()
		s.keep(random(size))
		s.keep(random(size))
		wantDenied()
	})
}

func TestTemporaryFilesLeaveRoomForPermanentOnesAndGiveTheirOwnBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiringWith(t, 24<<20, 24<<20, 24<<20, 24<<20) // They fill evenly: see B3660.
		temporary := s.fill(s.term)
		permanent := s.fill(settings.Permanent)
		if len(permanent) == 0 || 6*len(permanent) < len(temporary) || len(temporary) < 2*len(permanent) {
			t.Fatalf("there was room for %d permanent files after %d temporary ones", len(permanent), len(temporary))
		}
		s.pass(1.6)
		if again := s.fill(s.term); len(again) < len(temporary)-len(permanent)-1 {
			t.Errorf("there is room for %d files after %d have ended", len(again), len(temporary))
		}
		s.awaitAllWell(permanent...)
	})
}

// fill stores files until one is refused.
func (s expiring) fill(term settings.Term) (stored []file) {
	for {
		f, err := s.tryFor(random(ownGroup), term)
		if err != nil {
			s.Logf("after %d files of term %q: %v", len(stored), term, err)
			return stored
		}
		stored = append(stored, f)
		time.Sleep(2 * s.deadline.Beat())
	}
}

func TestTemporaryFilesLeaveRoomOnEnoughHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiringWith(t, 200<<20, 200<<20, 200<<20, 12<<20, 12<<20)
		s.fill(s.term)
		_, err := s.tryFor(random(ownGroup), settings.Permanent)
		knownbug.Shows(t, "B3660", err)
	})
}
