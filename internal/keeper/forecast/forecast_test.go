package forecast

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

func TestAdmissionAtTheTarget(t *testing.T) {
	regenerating, _ := erasure.NewCode(erasure.Regenerating, 8, 24)
	target := func(hosts, link, disk int64) Holdings {
		return Holdings{Stored: Stored{Bytes: 6e15, Slots: 24 * 60e6}, Links: hosts * link / 8, Disks: hosts * disk}
	}
	tiny := target(40_000, 100e6, 150e6)
	tiny.Bytes, tiny.Slots = 4e15, 325e9 // of 12 KiB each
	for name, c := range map[string]struct {
		code erasure.Code
		Holdings
		minutes time.Duration // or zero if stores are refused
	}{
		"the target":          {regenerating, target(40_000, 135e6, 150e6), 23},
		"after a storm":       {regenerating, target(38_000, 135e6, 150e6), 24},
		"on 100 Mbit/s":       {regenerating, target(40_000, 100e6, 150e6), 0},
		"half the link":       {regenerating, target(40_000, 50e6, 150e6), 0},
		"fast link, bad disk": {regenerating, target(40_000, 1e9, 50e6), 0},
		"only the smallest":   {regenerating, tiny, 0},
		"Reed-Solomon":        {seatstest.Code, target(40_000, 100e6, 150e6), 0},
		"empty":               {seatstest.Code, Holdings{Links: 1, Disks: 1}, 7},
	} {
		network := settings.Network{Code: c.code, Deadline: settings.DefaultDeadline}
		c.Stored = Stored{}.Plus(c.code, c.Slots, c.Bytes)
		got, admits := HealTime(network, c.Holdings).Round(time.Minute), Admits(network, c.Holdings)
		if admits != (c.minutes > 0) || admits && got != c.minutes*time.Minute {
			t.Errorf("%s: heals in %v, and admits is %v", name, got, admits)
		}
	}
}

// The forecast once took every group to be under the code for new files. A full swarm could
// then change its code, and take files that it could not heal in time.
func TestEachGroupCountsUnderItsOwnCode(t *testing.T) {
	earlier, _ := erasure.UsualCode(erasure.Regenerating, 8, 24)
	cheaper, _ := erasure.UsualCode(erasure.Lanes, 8, 24)
	network := settings.Network{Code: cheaper, Deadline: settings.DefaultDeadline}
	for code, want := range map[erasure.Code]bool{earlier: false, cheaper: true} {
		held := Holdings{Stored: Stored{}.Plus(code, 24*60e6, 6e15), Links: 40_000 * 100e6 / 8, Disks: 40_000 * 150e6}
		if got := Admits(network, held.With(cheaper, 1<<20)); got != want {
			t.Errorf("with the target's files under %v, admits is %v", code, got)
		}
	}
}

// The heal times are from `drill storm --true-weight --link 1200kbit --random 0.05 --over 0`. A
// weight is what a host holds, in deadlines of its link.
func TestTheForecastIsForALossThatComesAllAtOnce(t *testing.T) {
	code, _ := erasure.NewCode(erasure.Regenerating, 8, 24)
	network := settings.Network{Code: code, Deadline: settings.DefaultDeadline}
	deadline := time.Duration(network.Deadline).Seconds()
	for weight, measured := range map[float64]float64{5: 0.85, 6.7: 1.14} {
		const links, usable = 1e9, 0.9
		held := Holdings{Stored: Stored{}.Plus(code, 0, int64(weight*deadline*links)), Links: usable * links, Disks: 1e15}
		share := HealTime(network, held).Seconds() / deadline
		if math.Abs(share-measured) > 0.1 || measured > 1 && Admits(network, held) {
			t.Errorf("a weight of %v healed in %v deadlines; the forecast is %.2f, and admits is %v", weight, measured, share, Admits(network, held))
		}
	}
}

// The storms are those of journal/results-of-the-first-release.md, "At the limit of admission". The fastest of three is taken.
func TestTheForecastCoversTheStormsAtTheLimitOfAdmission(t *testing.T) {
	const weight, measured, links, usable = 5, 0.99, 1e9, 0.9
	code, _ := erasure.NewCode(erasure.Regenerating, 8, 24)
	network := settings.Network{Code: code, Deadline: settings.DefaultDeadline}
	deadline := time.Duration(network.Deadline).Seconds()
	held := Holdings{Stored: Stored{}.Plus(code, 0, int64(weight*deadline*links)), Links: usable * links, Disks: 1e15}
	var hopeful error
	if share := HealTime(network, held).Seconds() / deadline; share < measured-0.1 {
		hopeful = fmt.Errorf("the forecast is %.2f of the deadline, and storms took %v or more", share, measured)
	}
	knownbug.Shows(t, "B734", hopeful)
}
