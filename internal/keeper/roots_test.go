package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// storeFalseCopy stores f with one byte changed, under f's content ID and tree.
func (s *swarm) storeFalseCopy(f file) {
	p, err := rogue.FalseCopy(s.code, f.data, erasure.StripeSize)
	s.must(err)
	forger := rogue.NewOver(rpctest.Dial(s.T), s.network.Operator(), []rpc.Peer{s.keeper.peer()})
	defer forger.Close()
	s.await("the false copy to be stored", func() bool { return forger.Store(s.Context(), p) == nil })
}

func TestAFalseCopyDoesNotVouchForALostFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(8 * erasure.StripeSize)
		holders := s.awaitWhole(f)
		shelves := map[*node][]string{}
		for _, h := range holders {
			shelves[h] = s.shelvesOn(h)
		}
		s.storeFalseCopy(f)
		verify := func() error {
			return slices.Collect(s.client.Verify(t.Context(), []client.Stored{{CID: f.cid}}, client.ProofsAndSample))[0].Err
		}
		if got := s.awaitWhole(f); !slices.Equal(got, holders) || verify() != nil {
			t.Fatalf("beside a false copy, the true one was passed over: %v", verify())
		}
		if report, err := s.client.Stat(t.Context(), f.cid); len(report.Roots) != 2 {
			t.Errorf("stat lists the roots %+v: %v", report.Roots, err)
		}

		for h, names := range shelves {
			for _, name := range names {
				s.must(h.files().Remove(name))
			}
		}
		for range 5 {
			if verify() == nil {
				t.Fatal("a file that is lost passed")
			}
		}
		s.await("stat to say that the file is lost", func() bool {
			report, err := s.client.Stat(t.Context(), f.cid)
			if err == nil && report.State == "whole" {
				t.Fatal("a file that is lost is said to be whole")
			}
			return report.State == "lost"
		})
	})
}

// No keeper has read the copy, and no sample could find its one false byte.
func TestStatVouchesForTheContentOfAnOnlyRootOnlyIfItHasReadIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		honest, forged := s.put(8*erasure.StripeSize), s.newFile(8*erasure.StripeSize)
		s.storeFalseCopy(forged)
		for _, c := range []struct {
			f       file
			state   string
			genuine bool
		}{{honest, api.FileWhole, true}, {forged, api.FileLost, false}} {
			// It reads only the file that it did not store.
			if report, err := s.client.Stat(t.Context(), c.f.cid); err != nil || (report.Genuine == nil) != c.genuine || report.Genuine != nil && *report.Genuine {
				t.Errorf("of a file that is %s, genuine is %v: %v", c.state, report.Genuine, err)
			}
			report, err := s.client.ReadAndStat(t.Context(), c.f.cid)
			if err != nil || report.State != c.state || report.Genuine == nil || *report.Genuine != c.genuine {
				t.Errorf("want it %s, but the report is %+v: %v", c.state, report, err)
			}
		}
	})
}

func TestPlainStatDoesNotCallAnOnlyRootWholeThatIsFalse(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		forged := s.newFile(8 * erasure.StripeSize)
		s.storeFalseCopy(forged)
		report, err := s.client.Stat(t.Context(), forged.cid)
		if s.must(err); report.State != api.FileLost {
			t.Errorf("stat says %s of a content ID that no stored bytes have", report.State)
		}
	})
}

// The true copy's hosts are away, so a lost catalog knows of one root alone.
func TestAFalseCopyIsNotWholeWhileALostCatalogWaitsForHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.newFile(8 * erasure.StripeSize)
		s.storeFalseCopy(f)
		away := s.awaitWhole(f)[:s.code.N-s.code.K]
		s.awaitTallies(int64(s.code.N))
		stop(away...)
		s.loseCatalog()
		s.awaitWarning("2 of 4 seats")
		s.awaitStatus("the false copy to be repaired", func(r api.SwarmReport) bool { return r.Files == 1 && r.SlotsLost == 0 })
		time.Sleep(s.deadline.Grace())
		if report, err := s.client.Stat(t.Context(), f.cid); client.CodeOf(err) != client.Unavailable {
			t.Fatalf("stat says %q, %v", report.State, err)
		}
	})
}

// The keepers are sure, though the last tenth of the seats may have the true copy.
func TestAFalseCopyIsNotWholeWhileTheAdminsWordIsWanted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		s.f = s.put(8 * erasure.StripeSize)
		s.holders = s.awaitWhole(s.f)
		s.addHost()
		s.awaitGoodHosts()
		s.spare = s.hostsBut(s.holders...)
		s.makeLarge(s.addWitnesses()...)
		stop(s.holders...)
		s.loseCatalog()
		s.awaitSure()
		s.storeFalseCopy(s.f)
		if report, err := s.client.Stat(t.Context(), s.f.cid); client.CodeOf(err) != client.Unavailable {
			t.Fatalf("stat says %q, %v", report.State, err)
		}
	})
}

// Its forger needs only one of the hosts to be away.
func TestPlainStatDoesNotSayThatAFalseCopyIsBeingRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		forged := s.newFile(2 * erasure.StripeSize)
		s.storeFalseCopy(forged)
		holders := s.awaitWhole(forged)
		stop(append(s.hostsBut(holders...), holders[s.code.N-1])...)
		time.Sleep(2 * s.deadline.Grace())
		report, err := s.client.Stat(t.Context(), forged.cid)
		if s.must(err); report.State != api.FileLost {
			t.Errorf("stat says %s of a content ID that no stored bytes have", report.State)
		}
	})
}
