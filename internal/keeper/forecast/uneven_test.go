package forecast

import (
	"math/rand/v2"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// unevenTarget returns the target's hosts on hard disks, holding some PB. Seats and links go round in the proportions given.
func unevenTarget(pb float64, seats, links []float64) (settings.Network, Holdings, []Helper) {
	const hosts, usable = 40_000, 0.96 // One host in twenty has a fifth of its link.
	lanes, _ := erasure.UsualCode(erasure.Lanes, 8, 24)
	held := Holdings{Stored: Stored{}.Plus(lanes, int64(pb*24*30e6), int64(pb*3.856e15)), Shelves: int64(pb * 178 * hosts), Hosts: hosts, Disks: hosts * 150e6}
	share := func(of []float64, host int) (sum float64) {
		for _, each := range of {
			sum += each
		}
		return of[host%len(of)] * float64(len(of)) / sum
	}
	var helpers []Helper
	for i := range hosts {
		helpers = append(helpers, Helper{Up: int64(usable * 100e6 / 8 * share(links, i)), Disk: 150e6, Shelves: int(pb * 178 * share(seats, i))})
	}
	held.Links, held.Helpers = Uploads(lanes, helpers), Sum(lanes, helpers)
	return settings.Network{Code: lanes, Deadline: settings.DefaultDeadline}, held, helpers
}

// B5320. These are storms of package gather's bed: see journal/admitting-host-by-host.md.
func TestNoStormAmongUnequalHostsOutlastsItsForecast(t *testing.T) {
	alike, byLink := []float64{1}, []float64{57, 76, 100, 132, 174}
	for name, c := range map[string]struct {
		pb           float64
		seats, links []float64
		measured     float64
	}{
		"all alike":                       {1.96, alike, alike, 0.85},
		"a fifth have 2.5 times the mean": {1.4, []float64{4, 1, 1, 1, 1}, alike, 1.18},
		"seats go by links":               {1.83, byLink, byLink, 0.99},
		"the same fifth, with less":       {1.12, []float64{4, 1, 1, 1, 1}, alike, 0.87},
		"levelled homes":                  {1.64, []float64{10, 35, 70, 100, 112, 120, 127, 133, 142, 160}, alike, 0.83},
		"like seats, and unequal links":   {1.45, alike, []float64{33, 57, 100, 174, 303}, 1.01},
		"half have thrice the link":       {1.52, alike, []float64{1, 3}, 0.86},
	} {
		network, held, _ := unevenTarget(c.pb, c.seats, c.links)
		share := HealTime(network, held).Minutes() / 30
		if share < c.measured-0.05 || share > 1.4*c.measured {
			t.Errorf("%s: it healed in %v deadlines, and the forecast is %.3f", name, c.measured, share)
		}
	}
}

func TestSummingHostsThatAreAlikeHardlyChangesTheForecast(t *testing.T) {
	rng, seats, links := rand.New(rand.NewPCG(1, 2)), make([]float64, 1999), make([]float64, 2003)
	for i := range links {
		seats[i%len(seats)], links[i] = 2*rng.Float64(), 0.2+rng.ExpFloat64()
	}
	network, held, helpers := unevenTarget(1, seats, links)
	summed, kinds := HealTime(network, held), len(held.Helpers.kinds)
	held.Helpers.kinds = helpers
	if exact := HealTime(network, held); kinds > 1000 || summed < exact*99/100 || summed > exact*101/100 {
		t.Errorf("%d kinds of host give %v, and the hosts themselves %v", kinds, summed, exact)
	}
}

func TestAFewHostsThatClaimNoDiskCostOnlyTheirOwnPart(t *testing.T) {
	network, held, helpers := unevenTarget(1.5, []float64{1}, []float64{1})
	honest := HealTime(network, held)
	for i := range len(helpers) / 100 {
		helpers[i].Disk = 1
	}
	held.Helpers = Sum(network.Code, helpers)
	if got := HealTime(network, held); got > honest*102/100 {
		t.Errorf("a hundredth of the hosts took the forecast from %v to %v", honest, got)
	}
}
