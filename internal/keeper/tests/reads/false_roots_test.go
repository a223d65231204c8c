package reads_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAFalseCopyDoesNotVouchForALostFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(8 * erasure.StripeSize)
		holders := s.AwaitWhole(f)
		shelves := map[*rig.Node][]string{}
		for _, h := range holders {
			shelves[h] = s.ShelvesOn(h)
		}
		s.StoreFalseCopy(f)
		verify := func() error {
			return slices.Collect(s.Client.Verify(t.Context(), []client.Stored{{CID: f.Cid}}, client.ProofsAndSample))[0].Err
		}
		if got := s.AwaitWhole(f); !slices.Equal(got, holders) || verify() != nil {
			t.Fatalf("beside a false copy, the true one was passed over: %v", verify())
		}
		if report, err := s.Client.Stat(t.Context(), f.Cid); len(report.Roots) != 2 {
			t.Errorf("stat lists the roots %+v: %v", report.Roots, err)
		}

		for h, names := range shelves {
			for _, name := range names {
				s.Must(h.Files().Remove(name))
			}
		}
		for range 5 {
			if verify() == nil {
				t.Fatal("a file that is lost passed")
			}
		}
		s.Await("stat to say that the file is lost", func() bool {
			report, err := s.Client.Stat(t.Context(), f.Cid)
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
		s := rig.NewSwarm(t)
		honest, forged := s.Put(8*erasure.StripeSize), s.NewFile(8*erasure.StripeSize)
		s.StoreFalseCopy(forged)
		for _, c := range []struct {
			f       rig.File
			state   string
			genuine bool
		}{{honest, api.FileWhole, true}, {forged, api.FileLost, false}} {
			// It reads only the file that it did not store.
			if report, err := s.Client.Stat(t.Context(), c.f.Cid); err != nil || (report.Genuine == nil) != c.genuine || report.Genuine != nil && *report.Genuine {
				t.Errorf("of a file that is %s, genuine is %v: %v", c.state, report.Genuine, err)
			}
			report, err := s.Client.ReadAndStat(t.Context(), c.f.Cid)
			if err != nil || report.State != c.state || report.Genuine == nil || *report.Genuine != c.genuine {
				t.Errorf("want it %s, but the report is %+v: %v", c.state, report, err)
			}
		}
	})
}

func TestPlainStatDoesNotCallAnOnlyRootWholeThatIsFalse(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		forged := s.NewFile(8 * erasure.StripeSize)
		s.StoreFalseCopy(forged)
		report, err := s.Client.Stat(t.Context(), forged.Cid)
		if s.Must(err); report.State != api.FileLost {
			t.Errorf("stat says %s of a content ID that no stored bytes have", report.State)
		}
	})
}

// The true copy's hosts are away, so a lost catalog knows of one root alone.
func TestAFalseCopyIsNotWholeWhileALostCatalogWaitsForHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.NewFile(8 * erasure.StripeSize)
		s.StoreFalseCopy(f)
		away := s.AwaitWhole(f)[:s.Code.N-s.Code.K]
		s.AwaitTallies(int64(s.Code.N))
		rig.Stop(away...)
		s.LoseCatalog()
		s.AwaitWarning("2 of 4 seats")
		s.AwaitStatus("the false copy to be repaired", func(r api.SwarmReport) bool { return r.Files == 1 && r.SlotsLost == 0 })
		time.Sleep(s.Deadline.Grace())
		if report, err := s.Client.Stat(t.Context(), f.Cid); client.CodeOf(err) != client.Unavailable {
			t.Fatalf("stat says %q, %v", report.State, err)
		}
	})
}

// The keepers are sure, though the last tenth of the seats may have the true copy.
func TestAFalseCopyIsNotWholeWhileTheAdminsWordIsWanted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		s.F = s.Put(8 * erasure.StripeSize)
		s.Holders = s.AwaitWhole(s.F)
		s.AddHost()
		s.AwaitGoodHosts()
		s.Spare = s.HostsBut(s.Holders...)
		s.MakeLarge(s.AddWitnesses()...)
		rig.Stop(s.Holders...)
		s.LoseCatalog()
		s.AwaitSure()
		s.StoreFalseCopy(s.F)
		if report, err := s.Client.Stat(t.Context(), s.F.Cid); client.CodeOf(err) != client.Unavailable {
			t.Fatalf("stat says %q, %v", report.State, err)
		}
	})
}

// Its forger needs only one of the hosts to be away.
func TestPlainStatDoesNotSayThatAFalseCopyIsBeingRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		forged := s.NewFile(2 * erasure.StripeSize)
		s.StoreFalseCopy(forged)
		holders := s.AwaitWhole(forged)
		rig.Stop(append(s.HostsBut(holders...), holders[s.Code.N-1])...)
		time.Sleep(2 * s.Deadline.Grace())
		report, err := s.Client.Stat(t.Context(), forged.Cid)
		if s.Must(err); report.State != api.FileLost {
			t.Errorf("stat says %s of a content ID that no stored bytes have", report.State)
		}
	})
}
