package view

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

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
			v.Refilling = refill.Update(c.at(int64(v.ScanAge.Seconds())), v.ScanAge, network)
		}
		if v.ScanAge < c.least || v.ScanAge > c.most {
			t.Errorf("%s: repairs wait for %v, want %v to %v", name, v.ScanAge, c.least, c.most)
		}
	}
}
