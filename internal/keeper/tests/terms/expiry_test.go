package terms_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
	"go.etcd.io/etcd/client/v3"
)

// expiring is a swarm whose set allows one term, of six deadlines.
type expiring struct {
	*rig.Swarm
	term settings.Term
}

func newExpiring(t *testing.T) expiring { return newExpiringWith(t, make([]int64, 7)...) }

// newExpiringWith has a host for each of some limits on space. Zero is no limit.
func newExpiringWith(t *testing.T, spaces ...int64) expiring {
	network := rpctest.NewNetwork()
	network.Terms, _ = settings.ParseTerms("2m")
	s := rig.StartUnfoundedSwarm(t, network, 4, 0, quorumtest.Deadline, false)
	for _, space := range spaces {
		s.PlaceHost = func(h *rig.Node) { h.Space = space }
		s.AddHost()
	}
	s.AwaitGoodHosts()
	s.SendEndWait(api.EndWaitRequest{NewNetwork: true})
	return expiring{s, network.Terms[0]}
}

func (s expiring) tryFor(data []byte, term settings.Term) (rig.File, error) {
	ctx, cancel := context.WithTimeout(s.Context(), s.Deadline.Grace())
	defer cancel()
	cid, err := s.Client.Put(ctx, bytes.NewReader(data), int64(len(data)), client.WithTerm(term))
	return rig.File{Cid: cid, Data: data}, err
}

func (s expiring) keep(data []byte) rig.File {
	s.Helper()
	f, err := s.tryFor(data, s.term)
	s.Must(err)
	return f
}

func (s expiring) pass(terms float64) { time.Sleep(time.Duration(terms * float64(s.term.Duration()))) }

func (s expiring) answerFor(f rig.File) client.Code {
	return client.CodeOf(s.Client.Get(s.Context(), f.Cid, io.Discard))
}

func (s expiring) count(ext string) (n int) {
	for _, h := range s.Hosts {
		n += len(s.FilesOn(h, ext))
	}
	return n
}

// keys counts the keys of a kind in etcd.
func (s expiring) keys(kind byte) (n int) {
	chunks, err := s.StandIn.Client(simtest.Sockets(s.T, simtest.Loopback)).GetStream(s.Context(), "", clientv3.WithPrefix())
	s.Must(err)
	all, err := clientv3.GetStreamToGetResponse(chunks)
	s.Must(err)
	for _, kv := range all.Kvs {
		if kv.Key[0] == kind {
			n++
		}
	}
	return n
}

func (s expiring) awaitEnd(f rig.File) {
	s.Helper()
	for range 3 * s.term.Duration() / time.Second {
		if len(s.Whereabouts(f).Locations) == 0 {
			return
		}
		time.Sleep(time.Second)
	}
	s.Fatal("the file has not ended")
}

// wantProved checks that a temporary file can be read, and that all its slots are proved, right now.
func (s expiring) wantProved(f rig.File) {
	s.Helper()
	s.Must(s.Client.Get(s.Context(), f.Cid, io.Discard))
	for verdict := range s.Client.Verify(s.Context(), []client.Stored{{CID: f.Cid, Term: s.term}}, client.ProofsOnly) {
		s.Must(verdict.Err)
	}
}

func (s expiring) wantOnly(files, shelves int) {
	s.Helper()
	status := s.AnyStatus()
	if status.Files != int64(files) || status.SlotsLost+status.Strays+status.SlotsUnlisted != 0 || status.DropSurge || s.count(".shelf") != shelves {
		status.Hosts, status.Warnings = nil, nil
		s.Fatalf("there are %d shelves, and the status is %+v", s.count(".shelf"), status)
	}
}

func TestATemporaryFileIsRepairedForItsTermAndThenGoesAlone(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"alone": rig.OwnGroup, "in a shared group": 3000} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newExpiring(t)
			forGood := s.Put(size)
			twin, f, ends := s.keep(forGood.Data), s.keep(rig.Random(size)), time.Now().Add(s.term.Duration())
			if places := s.Whereabouts(twin).Locations; len(places) != 2 || places[0].Group == places[1].Group {
				t.Fatalf("the two kinds of one file are at %v", places)
			}
			s.pass(0.6)
			away, standby := s.Holders(f)[0], s.ShelfOf(f, 0)
			away.Stop()
			s.AwaitWhole(f, away)
			s.Start(away) // Its shelf becomes a standby.
			report, err := s.Client.Stat(s.Context(), f.Cid)
			if s.Must(err); report.Left < time.Until(ends) || report.Left > time.Until(ends)+s.term.Duration()/4 {
				t.Errorf("%v are said to be left of %v", report.Left, time.Until(ends))
			}
			time.Sleep(time.Until(ends))
			s.wantProved(f)

			s.pass(0.7)
			if code := s.answerFor(f); code != client.NotFound {
				t.Errorf("the file is %v", code)
			}
			s.wantOnly(1, s.Code.N)
			if need := s.NeedOfTrash(away, standby); need != api.Unneeded {
				t.Errorf("the standby is %v", need)
			}
			s.Keeper.Stop()
			s.Start(s.Keeper)
			s.AwaitAllWell(forGood)
			s.wantOnly(1, s.Code.N)
		})
	}
}

func TestAnEndedGroupLeavesTheTrashAndThenTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		s.awaitEnd(s.keep(rig.Random(rig.OwnGroup)))
		s.Await("the trash", func() bool { return s.count(".trash") == s.Code.N })
		s.pass(0.5)
		if left := s.count(".trash") + s.keys('y'); left > 0 {
			t.Errorf("%d shelves and rows of spares are left", left)
		}
		s.pass(0.6)
		s.Keeper.Stop()
		s.Start(s.Keeper)
		s.AwaitAllWell(s.Put(rig.OwnGroup))
		if records := s.keys('g'); records != 1 {
			t.Errorf("there are %d records", records)
		}
	})
}

// B3630: only the date could tell such a shelf from one of a group that the catalog has lost.
func TestAnEndedGroupKeepsItsRecordWhileAShelfIsInTheTrash(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		f := s.keep(rig.Random(rig.OwnGroup))
		holders, _, _ := s.AwaitIndexed(f)
		holders[0].Stop()
		s.AwaitWhole(f, holders[0])
		s.Start(holders[0])
		s.Await("the handover", func() bool { return s.count(".trash") == 1 })
		s.awaitEnd(f)
		for range 300 {
			if s.pass(0.005); s.keys('g') == 0 {
				t.Fatalf("the record has gone, with %d shelves in the trash", s.count(".trash"))
			}
		}
		holders[0].Stop()
		if s.pass(1.1); s.keys('g') > 0 {
			t.Error("the record is kept for a host that is away")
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
			f := s.Put(rig.OwnGroup)
			_, id, _ := s.AwaitIndexed(f)
			s.EditRecord(id, func(rec *group.Record) { rec.Term = s.term; forge(rec) })
			for range 15 {
				if s.pass(0.1); name == "a term" && s.AnyStatus().Files != 1 {
					t.Fatal("the file has left the catalog")
				}
			}
			s.AwaitAllWell(f)
			s.wantOnly(1, s.Code.N)
		})
	}
}

func TestUntrashBringsBackAGroupThatWasEndedEarly(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		f := s.keep(rig.Random(rig.OwnGroup))
		_, id, _ := s.AwaitIndexed(f)
		s.EditRecord(id, func(rec *group.Record) { rec.Listed = 1 })
		s.awaitEnd(f)
		s.Await("the shelves to be dropped", func() bool { return s.count(".shelf") == 0 })
		s.Untrash()
		s.pass(0.5)
		s.wantProved(f)
		s.awaitEnd(f)
	})
}

func TestHostsThatComeBackAfterThreeTermsBringNothingBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		f := s.keep(rig.Random(rig.OwnGroup))
		holders, _, _ := s.AwaitIndexed(f)
		away := holders[:s.Code.K]
		for _, h := range away {
			h.Stop()
		}
		if s.pass(3); s.keys('g') > 0 {
			t.Fatal("the record has not been deleted")
		}
		for _, h := range away {
			s.Start(h)
		}
		for range 50 {
			if s.pass(0.01); s.AnyStatus().Files > 0 {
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
			f, ends := s.keep(rig.Random(rig.OwnGroup)), time.Now().Add(s.term.Duration())
			s.AwaitIndexed(f)
			restore := s.Backup(s.Keeper)
			s.Put(1000)
			if s.pass(0.4); name == "lost" {
				s.LoseCatalog()
			} else {
				s.Keeper.Stop()
				restore()
				s.Start(s.Keeper)
			}
			time.Sleep(time.Until(ends))
			s.wantProved(f)
			s.pass(1)
			s.wantProved(f) // Nothing ends until the catalog is settled.
			s.EndWait()
			s.awaitEnd(f)
		})
	}
}

func TestABackupFromBeforeAnEndHarmsNoHostAndStopsNoStore(t *testing.T) {
	t.Parallel()
	for _, index := range []string{"as old", "empty"} {
		simtest.RunNamed(t, "its index is "+index, func(t *testing.T) {
			s := newExpiring(t)
			forGood, f := s.Put(rig.OwnGroup), s.keep(rig.Random(rig.OwnGroup))
			s.AwaitIndexed(f)
			restore := s.Backup(s.Keeper)
			s.awaitEnd(f)
			s.Await("the shelves to go", func() bool { return s.count(".shelf") == s.Code.N && s.count(".trash") == 0 })
			s.Keeper.Stop()
			if restore(); index == "empty" {
				s.Keeper.Memory.Index = disktest.New()
			}
			s.Start(s.Keeper)
			s.AwaitCatalogLost()
			s.pass(0.3)
			s.AwaitAllWell(forGood, s.Put(1000))
			s.EndWait()
			s.AwaitStatus("the group to end again", func(r api.SwarmReport) bool { return r.Files == 2 && r.Complete && r.FilesPastTerm == 0 })
		})
	}
}

func TestAGroupThatOnlyLooksLostIsCountedApart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		forGood, f := s.Put(rig.OwnGroup), s.keep(rig.Random(rig.OwnGroup))
		holders, _, _ := s.AwaitIndexed(f)
		holders[0].Stop()
		s.pass(2)
		s.LoseCatalogWithout(holders[0])
		s.Start(holders[0])
		s.AwaitStatus("the file to be counted apart", func(r api.SwarmReport) bool { return r.FilesPastTerm == 1 && r.SlotsLost == 0 && r.Complete })
		s.EndWait()
		s.awaitEnd(f)
		s.AwaitAllWell(forGood)
	})
}

func TestAStoreCountsOnlyOnACopyWithAWholeTermLeft(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		f := s.keep(rig.Random(rig.OwnGroup))
		if s.keep(f.Data); len(s.Whereabouts(f).Locations) != 1 {
			t.Error("a fresh copy was not shared")
		}
		s.pass(0.5)
		s.keep(f.Data)
		s.pass(1)
		s.wantProved(f)
		s.awaitEnd(f)
	})
}

func TestATrickleDoesNotKeepATemporaryGroupOpen(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		first := s.keep(rig.Random(1000))
		for range 70 {
			s.pass(0.02)
			s.keep(rig.Random(1000))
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
		entry, _ := s.Encode(rig.Random(size))
		cost := catalog.Cost(entry)
		s.Operator = s.Network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: cost * 3 / 2})
		s.Client = s.ClientOf(s.Operator)
		wantDenied := func() {
			t.Helper()
			if _, err := s.tryFor(rig.Random(size), s.term); client.CodeOf(err) != client.Denied {
				t.Fatalf("the store got %v", err)
			}
		}
		wantDenied()
		admin := rpctest.Client(t, s.Network.Admin)
		_, err := api.SetQuota.Do(s.Context(), admin, s.Keeper.Peer(), api.Quota{Operator: s.Operator.ID(), Bytes: 2 * cost, Temporary: true})
		s.Must(err)
		s.keep(rig.Random(size))
		s.Put(size)
		s.keep(rig.Random(size))
		s.pass(1.3) // An end refunds nothing.
		wantDenied()
		usage, err := api.ListOperators.Do(s.Context(), admin, s.Keeper.Peer(), rpc.None{})
		if s.Must(err); len(usage) != 1 || usage[0].Used != cost || usage[0].Today != 2*cost || *usage[0].Allowance != 2*cost {
			t.Errorf("the usage is %+v", usage)
		}

		s.LoseCatalogWithout()
		s.EndWait()
		s.keep(rig.Random(size))
		s.keep(rig.Random(size))
		wantDenied()
	})
}

func TestTemporaryFilesLeaveRoomForPermanentOnesAndGiveTheirOwnBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiringWith(t, slices.Repeat([]int64{35 << 20}, 7)...)
		temporary := s.fill(s.term)
		permanent := s.fill(settings.Permanent)
		if len(permanent) == 0 || 6*len(permanent) < len(temporary) || len(temporary) < 2*len(permanent) {
			t.Fatalf("there was room for %d permanent files after %d temporary ones", len(permanent), len(temporary))
		}
		s.pass(1.6)
		if again := s.fill(s.term); len(again) < len(temporary)-len(permanent)-1 {
			t.Errorf("there is room for %d files after %d have ended", len(again), len(temporary))
		}
		s.AwaitAllWell(permanent...)
	})
}

// fill stores files until one is refused.
func (s expiring) fill(term settings.Term) (stored []rig.File) {
	for {
		f, err := s.tryFor(rig.Random(rig.OwnGroup), term)
		if err != nil {
			s.Logf("after %d files of term %q: %v", len(stored), term, err)
			return stored
		}
		stored = append(stored, f)
		time.Sleep(2 * s.Deadline.Beat())
	}
}

// B3660
func TestTemporaryFilesLeaveRoomOnEnoughHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiringWith(t, 200<<20, 200<<20, 200<<20, 12<<20, 12<<20)
		s.fill(s.term)
		if _, err := s.tryFor(rig.Random(rig.OwnGroup), s.term); err == nil || !strings.Contains(err.Error(), "full for temporary files") {
			t.Errorf("a temporary store: %v", err)
		}
		_, err := s.tryFor(rig.Random(rig.OwnGroup), settings.Permanent)
		s.Must(err)
	})
}

func TestATermThatTheSetDoesNotAllowIsRefused(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		term, err := settings.ParseTerm("7d")
		s.Must(err)
		offer := api.OfferRequest{Files: []slot.Entry{{Size: 1000, Code: s.Code, Term: term}}}
		if _, err := api.Offer.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), offer); rpc.CodeOf(err) != rpc.Usage {
			t.Errorf("the offer got %v", err)
		}
	})
}
