package forecast

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

func TestAdmissionAtTheTarget(t *testing.T) {
	regenerating, _ := erasure.NewCode(erasure.Regenerating, 8, 24)
	target := func(hosts, link, disk int64) Holdings {
		return Holdings{Stored: Stored{Bytes: 6e15, Slots: 24 * 60e6}, Links: hosts * link / 8, Disks: hosts * disk}
	}
	tiny := target(40_000, 100e6, 300e6)
	tiny.Bytes, tiny.Slots = 4e15, 325e9 // of 12 KiB each
	for name, c := range map[string]struct {
		code erasure.Code
		Holdings
		minutes time.Duration // or zero if stores are refused
	}{
		"the target":          {regenerating, target(40_000, 155e6, 300e6), 23},
		"after a storm":       {regenerating, target(38_000, 155e6, 300e6), 24},
		"on hard disks":       {regenerating, target(40_000, 155e6, 150e6), 0},
		"on 100 Mbit/s":       {regenerating, target(40_000, 100e6, 300e6), 0},
		"half the link":       {regenerating, target(40_000, 50e6, 300e6), 0},
		"fast link, bad disk": {regenerating, target(40_000, 1e9, 50e6), 0},
		"only the smallest":   {regenerating, tiny, 0},
		"Reed-Solomon":        {seatstest.Code, target(40_000, 100e6, 300e6), 0},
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
		held := Holdings{Stored: Stored{}.Plus(code, 24*60e6, 6e15), Links: 40_000 * 100e6 / 8, Disks: 40_000 * 300e6}
		if got := Admits(network, held.With(cheaper, 1<<20)); got != want {
			t.Errorf("with the target's files under %v, admits is %v", code, got)
		}
	}
}

// These are the slowest storms of each kind on a quiet machine: see journal/a-true-forecast.md.
// A weight is what a host holds, in deadlines of its link, and five hosts of the hundred had a fifth of that link.
func TestNoStormOutlastsItsForecast(t *testing.T) {
	lanes, _ := erasure.UsualCode(erasure.Lanes, 8, 24)
	msr, _ := erasure.UsualCode(erasure.Regenerating, 8, 24)
	for name, c := range map[string]struct {
		code             erasure.Code
		weight, link     float64
		deadline, period time.Duration
		slots            int64 // of a host
		measured         float64
	}{
		"the target's mix":    {lanes, 6.7 * 1.28, 2e6 / 8, 2 * time.Minute, 738 * time.Second, 535, 0.83},
		"small files":         {lanes, 6.7 * 1.28, 1.2e6 / 8, 3 * time.Minute, 0, 690, 0.94},
		"the release's limit": {msr, 5, 1.2e6 / 8, 3 * time.Minute, 0, 515, 0.99},
	} {
		const hosts, usable = 100, 0.96
		network := settings.Network{Code: c.code, Deadline: settings.Deadline(c.deadline), Period: c.period}
		bytes := int64(hosts * c.weight * c.link * c.deadline.Seconds())
		held := Holdings{Stored: Stored{}.Plus(c.code, hosts*c.slots, bytes), Links: int64(usable * hosts * c.link), Disks: 1e15}
		share := HealTime(network, held).Seconds() / c.deadline.Seconds()
		if share < c.measured-0.05 || share > c.measured+0.1 || Admits(network, held) != (c.measured < AdmitShare) {
			t.Errorf("%s: it healed in %v deadlines; the forecast is %.3f, and admits is %v", name, c.measured, share, Admits(network, held))
		}
	}
}

// machineStorm is one of the storms at the target's own rates in journal/hard-disks.md and journal/where-the-time-goes.md.
type machineStorm struct {
	hosts, files, bytes, disk int64
	shelves                   int64 // of a host; zero if their heads were left in its cache
	measured                  float64
}

// forecast returns a share of the deadline. Three hosts had a fifth of their links.
func (s machineStorm) forecast() float64 {
	const usable = 0.96
	lanes, _ := erasure.UsualCode(erasure.Lanes, 8, 24)
	network := settings.Network{Code: lanes, Deadline: settings.Deadline(2 * time.Minute)}
	held := Holdings{Stored: Stored{}.Plus(lanes, 24*s.files, s.bytes), Shelves: s.hosts * s.shelves, Hosts: s.hosts, Links: s.hosts * (usable * 100e6 / 8), Disks: s.hosts * s.disk}
	return HealTime(network, held).Minutes() / 2
}

func TestNoStormOnRealMachinesOutlastsItsForecast(t *testing.T) {
	for name, s := range map[string]machineStorm{
		"2 PB on hard disks":      {60, 6390, 752e9, 150e6, 700, 1.08},
		"the same under BBR":      {60, 6390, 752e9, 150e6, 700, 1.14},
		"1.67 PB on hard disks":   {59, 5100, 634e9, 150e6, 560, 0.82},
		"2 PB on quick disks":     {60, 6390, 752e9, 500e6, 700, 0.82},
		"2.06 PB on hard disks":   {60, 6573, 795e9, 150e6, 757, 1.09},
		"that, with heads cached": {60, 6573, 795e9, 150e6, 0, 0.96},
		"2.45 PB, likewise":       {60, 7885, 944e9, 150e6, 0, 1.19},
		"2.06 PB on quick disks":  {60, 6573, 795e9, 500e6, 757, 0.93},
		"2.45 PB on quick disks":  {60, 7885, 944e9, 500e6, 880, 1.02},
	} {
		if share := s.forecast(); share < s.measured-0.05 || share > s.measured+0.1 {
			t.Errorf("%s: it healed in %v deadlines, and the forecast is %.3f", name, s.measured, share)
		}
	}
}

func TestSmallSlotsShareTheirSeeks(t *testing.T) {
	const hosts, slots = 100, 100 * 100_000
	lanes, _ := erasure.UsualCode(erasure.Lanes, 8, 24)
	network := settings.Network{Code: lanes, Deadline: settings.DefaultDeadline}
	held := Holdings{Stored: Stored{}.Plus(lanes, slots, slots*12<<10), Links: hosts * 100e6 / 8, Disks: hosts * 150e6}
	if !Admits(network, held) {
		t.Errorf("hosts with a gigabyte of small slots each would take %v", HealTime(network, held))
	}
}
