package plan

import (
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

// A young swarm's hosts are filled level. Ageing uses up nearly all of the margin, and more than all where a lost host has a shelf for most others.
func TestWhatAYoungSwarmAdmitsIsStillForecastToHealInTimeOnceItHasAged(t *testing.T) {
	for _, spread := range []float64{1, 3} {
		if err := lateOnceAged(t, 40_000, spread); err != nil {
			t.Error(err)
		}
	}
	knownbug.Shows(t, "B2221", lateOnceAged(t, 1000, 0))
}

// lateOnceAged fills a young swarm whose links lie within some doublings of their middle.
func lateOnceAged(t *testing.T, hosts int, spread float64) error {
	n := target(t, erasure.ReedSolomon, 8, 24)
	n.Code, _ = erasure.UsualCode(erasure.Lanes, 8, 24)
	n.Hosts, n.Spread = hosts, spread
	for _, n.Disk = range []int64{150e6, 2400e6} {
		var young []forecast.Helper
		ups := n.links()
		for _, up := range ups { // A host is filled by its link, up to twice the typical one's part.
			each := int64(n.Hosts / len(ups))
			young = append(young, forecast.Helper{Up: each * n.Link * up / average, Disk: each * n.Disk, Shelves: int(min(up, 2*ups[len(ups)/2])), Weight: 1})
		}
		admits := func(files int64) bool {
			held := n.holdings(files)
			held.Links, held.Helpers = int64(n.Hosts)*n.Link, forecast.Sum(n.Code, young)
			return forecast.Admits(n.Network, held)
		}
		step := int64(hosts) * 12
		files := n.mostFiles()
		for admits(files) {
			files += step
		}
		if aged := n.holdings(files); !forecast.HealsWithin(1, n.Network, aged) {
			return fmt.Errorf("%d files on disks of %d bytes a second heal in %v", files, n.Disk, forecast.HealTime(n.Network, aged))
		}
	}
	return nil
}
