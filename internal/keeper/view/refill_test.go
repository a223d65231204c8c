package view

import (
	"math"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

var millionGroups = catalog.Codes{{Code: network.Code, Groups: 1e6}}

func TestRepairsWaitOnlyWhileSeatsComeBackFast(t *testing.T) {
	const all = 24_000_000
	recovered := func(seats int64) catalog.Totals { return catalog.Totals{Seats: seats, RecoveredSeats: seats / 3} }
	for name, c := range map[string]struct {
		at          func(seconds int64) catalog.Totals
		least, most time.Duration
	}{
		"the target takes nine minutes":   {func(s int64) catalog.Totals { return recovered(all * min(s, 540) / 540) }, 9 * time.Minute, 10 * time.Minute},
		"a tenth of the seats trickle in": {func(s int64) catalog.Totals { return recovered(all*9/10*min(s, 100)/100 + all/10*s/1200) }, 5 * time.Minute, 6 * time.Minute},
		"stores add seats":                {func(s int64) catalog.Totals { return catalog.Totals{Seats: 1000 * s} }, 5 * time.Minute, 5*time.Minute + time.Second},
		"a small swarm has slow hosts":    {func(s int64) catalog.Totals { return recovered(s / 10) }, 5 * time.Minute, 5*time.Minute + time.Second},
	} {
		var refill Refill
		v := View{Phase: Scanning}
		for ; v.RepairsWait(time.Now(), network.Deadline); v.ScanAge += time.Second {
			v.Refilling, _ = refill.Update(c.at(int64(v.ScanAge.Seconds())), millionGroups, v.ScanAge, network.Deadline)
		}
		if v.ScanAge < c.least || v.ScanAge > c.most {
			t.Errorf("%s: repairs wait for %v, want %v to %v", name, v.ScanAge, c.least, c.most)
		}
	}
}

func TestTheLastSeatsAreAwaitedWhileAnEighthOfThemComeEachMinute(t *testing.T) {
	n, k := int64(network.Code.N), int64(network.Code.K)
	for name, c := range map[string]struct {
		missing func(minutes float64) float64 // a share of all seats
		awaited bool
	}{
		"a hundredth halves each minute":    {func(m float64) float64 { return 0.01 * math.Exp2(-m) }, true},
		"a hundredth is away":               {func(float64) float64 { return 0.01 }, false},
		"a hundredth is away, and few come": {func(m float64) float64 { return 0.01 - 0.0005*m }, false},
	} {
		var refill Refill
		var bulk, tail bool
		for now := time.Duration(0); now <= 3*time.Minute; now += time.Second {
			seats := int64(float64(1e6*n) * (1 - c.missing(now.Minutes())))
			bulk, tail = refill.Update(catalog.Totals{Groups: 1e6, Seats: seats, RecoveredSeats: seats * k / n}, millionGroups, now, network.Deadline)
		}
		if bulk || tail != c.awaited {
			t.Errorf("%s: all repairs wait: %v; those of vacant seats: %v", name, bulk, tail)
		}
	}
}
