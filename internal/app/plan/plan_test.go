package plan

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

func target(t *testing.T, kind erasure.Kind, k, n int) Network {
	t.Helper()
	code, err := erasure.NewCode(kind, k, n)
	if err != nil {
		t.Fatal(err)
	}
	return Network{
		Network: settings.Network{Code: code, Deadline: settings.DefaultDeadline},
		Hosts:   40_000, Link: 100e6 / 8, Disk: 150e6, Bytes: 2e15, FileSize: 33_333_333, Churn: 0.1, Storms: 12,
	}
}

func figures(t *testing.T, n Network) Figures {
	t.Helper()
	f, err := n.Figures()
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func near(t *testing.T, what string, got, want, factor float64) {
	t.Helper()
	if !(got <= want*factor && got >= want/factor) {
		t.Errorf("%s is %.3g, want %.3g", what, got, want)
	}
}

// These figures were worked out apart from this package, before the design was
// chosen: for a million groups and hourly proofs, and the odds to one digit.
func TestTheTargetUnderEachCode(t *testing.T) {
	const rs, msr = erasure.ReedSolomon, erasure.Regenerating
	for _, c := range []struct {
		kind                 erasure.Kind
		k, n                 int
		disk, upload, proofs float64
		odds                 [3]float64 // when 15%, 20% and 30% go
	}{
		{rs, 10, 20, 100e9, 3.0e12, 333_333, [3]float64{1, 1, 1}},
		{rs, 16, 32, 100e9, 4.8e12, 533_333, [3]float64{4e-1, 1, 1}},
		{rs, 29, 80, 138e9, 12e12, 1_333_333, [3]float64{5e-18, 3e-12, 1e-4}},
		{rs, 10, 30, 150e9, 4.5e12, 500_000, [3]float64{2e-5, 4e-3, 1}},
		{rs, 8, 24, 150e9, 3.6e12, 400_000, [3]float64{1e-3, 9e-2, 1}},
		{msr, 8, 20, 125e9, 0.7e12, 333_333, [3]float64{4e-1, 1, 1}},
		{msr, 8, 24, 150e9, 0.8e12, 400_000, [3]float64{1e-3, 9e-2, 1}},
		{msr, 16, 40, 125e9, 0.7e12, 666_667, [3]float64{9e-6, 5e-3, 1}},
	} {
		n := target(t, c.kind, c.k, c.n)
		n.Period, n.Link, n.Disk = time.Hour, 165e6/8, 500e6 // enough for a sudden loss, under the regenerating codes
		t.Run(n.Code.String(), func(t *testing.T) {
			f := figures(t, n)
			near(t, "a host's disk", float64(f.HostBytes), c.disk, 1.03)
			near(t, "monthly upload", f.RepairBytes, c.upload, 1.08)
			near(t, "proofs a second", f.Proofs, c.proofs, 1.001)
			for i, share := range []float64{0.15, 0.20, 0.30} {
				near(t, "the odds of any loss", n.atOnce(share, 1e6).Any, c.odds[i], 1.4)
			}
			if f.Admitted != (c.kind == msr) {
				t.Errorf("admitted: %v, with a heal time of %.0f s", f.Admitted, f.StormHeal)
			}
		})
	}
}

func TestTheMostBytesAreWhereAdmissionEnds(t *testing.T) {
	n := target(t, erasure.Regenerating, 8, 24)
	n.Bytes = figures(t, n).MostBytes
	full := figures(t, n)
	n.Bytes += n.FileSize
	if over := figures(t, n); !full.Admitted || over.Admitted {
		t.Errorf("admitted when full: %v, and with one more file: %v", full.Admitted, over.Admitted)
	}
	near(t, "the heal time when full", full.StormHeal, 0.85*1800, 1.001)
}

// A group of 2 of 4 dies often enough to be watched doing it.
func TestTheYearlyOddsAgainstAGroupThatIsPlayedOut(t *testing.T) {
	n := target(t, erasure.ReedSolomon, 2, 4)
	n.Storms = 0
	const heal, years = 12 * time.Hour, 4000

	rng, deaths := rand.New(rand.NewPCG(1, 2)), 0
	var healed [4]float64 // when each seat was, or will be
	for now := 0.0; now < years*year; now += rng.ExpFloat64() / (4 * n.Churn / day) {
		seat, missing := rng.IntN(4), 0
		if healed[seat] > now {
			continue
		}
		healed[seat] = now + heal.Seconds()
		for _, at := range healed {
			if at > now {
				missing++
			}
		}
		if missing == 3 {
			deaths++
		}
	}
	near(t, "the odds", n.yearlyLoss(1, heal), -math.Expm1(-float64(deaths)/years), 1.05)
}

func TestLinksThatCannotKeepUpWithChurnLoseFiles(t *testing.T) {
	n := target(t, erasure.Regenerating, 8, 24)
	if odds := figures(t, n).YearlyLoss; odds <= 0 || odds > 1e-8 {
		t.Errorf("at the target the odds are %g", odds)
	}
	n.Link = 2e6 / 8
	if odds := figures(t, n).YearlyLoss; odds != 1 {
		t.Errorf("on 2 Mbit/s the odds are %g", odds)
	}
}

func TestALargeFileCountsAsItsPartsAndTheirList(t *testing.T) {
	large, entries := target(t, erasure.Regenerating, 8, 24), target(t, erasure.Regenerating, 8, 24)
	large.FileSize, large.Bytes = 399*slot.DefaultPartSize, 10_000*399*slot.DefaultPartSize
	entries.FileSize, entries.Bytes = large.FileSize/400, 10_000*400*(large.FileSize/400)
	got, err := large.Figures()
	want, _ := entries.Figures()
	if err != nil || got.Files != 10_000 || got.Groups != want.Groups || got.Proofs != want.Proofs || got.HostBytes != want.HostBytes {
		t.Errorf("got %+v, want %+v: %v", got, want, err)
	}
}

func TestSmallFilesAreLimitedByTheKeepersIndex(t *testing.T) {
	n := target(t, erasure.Regenerating, 8, 24)
	if f := figures(t, n); f.IndexBinds {
		t.Error("the index binds at the target")
	}
	n.FileSize, n.Bytes = 64<<10, 1e14
	if f := figures(t, n); !f.IndexBinds || f.Admitted || f.MostBytes != forecast.MaxFiles*n.FileSize {
		t.Errorf("with small files: %+v", f)
	}
}
