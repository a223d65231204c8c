package model

import (
	"testing"
	"time"
)

// tinyStorm has the target's weight for each host, in fewer shelves.
func tinyStorm() Params {
	p := TargetsStorm()
	p.Seed, p.Hosts, p.Groups, p.ShelfSize, p.Keepers, p.Cheats = 1, 200, 1450, 4*p.ShelfSize, 1, 0
	return p
}

func TestHardDisksSlowAStormByWhatItCostsThem(t *testing.T) {
	p := tinyStorm()
	quick, _ := run(t, p)
	p.Disks.Hard, p.Disks.Busy = true, 0.8
	hard, _ := run(t, p)

	left := float64(p.Hosts-hard.Storms[0].Hosts) * (1 - p.Disks.Busy) * p.Disks.Usable
	floor := float64(hard.Storms[0].Shelves) * float64(p.ShelfSize) * p.diskCosts().lane / left
	if took := hard.Storms[0].Longest; took.Seconds() < floor || quick.Storms[0].Longest.Seconds() > floor {
		t.Errorf("it took %v on hard disks and %v on quick ones, and the lanes alone need %.0f s of hard ones", took, quick.Storms[0].Longest, floor)
	}
}

func TestStandInsGiveOnlyWhatTheLanesLack(t *testing.T) {
	r, parts := rebuild{standIns: 0b1100}, [4]float64{9, 1, 9, 2}
	if r.preferLanes(parts[:], 4, 8); parts != [4]float64{4, 1, 2, 1} {
		t.Errorf("the parts are %v", parts)
	}
}

func TestChurnAgesASwarmBeforeItsStorm(t *testing.T) {
	p := tinyStorm()
	p.SlowShare, p.Age = 0, 10
	r, _ := run(t, p)
	// A tenth of the hosts came within the last day, and have had no time to fill.
	if young := r.holdings[len(r.holdings)/20]; len(r.Storms) != 1 || r.Storms[0].Day < p.Age || r.Calm.Shelves < p.Groups*p.Code.N/2 || young > r.Held.Mean {
		t.Errorf("storms %+v came after %d shelves had moved, and a young host holds %.0f of a mean of %.0f", r.Storms, r.Calm.Shelves, young, r.Held.Mean)
	}
}

// B3430. The longest repair of one run varies twofold with the seed, so several are added up.
func TestChurnHealsAsSoonUnderEightKeepersAsUnderOne(t *testing.T) {
	under := func(keepers int) (longest time.Duration, refused int) {
		for seed := range uint64(3) {
			p := TargetsStorm()
			p.Seed, p.Hosts, p.Groups, p.ShelfSize, p.Cheats, p.Disks.Hard = seed+1, 100, 1434, 562e6, 0, true
			p.Days, p.FirstStorm, p.Keepers = 4, -1, keepers
			r, _ := run(t, p)
			if r.Calm.Late > 0 {
				t.Errorf("seed %d, with %d keepers: %d shelves were late", p.Seed, keepers, r.Calm.Late)
			}
			longest, refused = longest+r.Calm.Longest, refused+r.Refused
		}
		return longest, refused
	}
	one, _ := under(1)
	if eight, refused := under(8); eight > one*5/4 || refused > 500 {
		t.Errorf("it took %v with %d orders refused, and under one keeper %v", eight, refused, one)
	}
}
