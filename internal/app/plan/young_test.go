package plan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

// A young swarm's hosts are equally full, so all their links count. Ageing uses up nearly all of the margin.
func TestWhatAYoungSwarmAdmitsIsStillForecastToHealInTimeOnceItHasAged(t *testing.T) {
	if err := lateOnceAged(t, 1); err != nil {
		t.Error(err)
	}
	knownbug.Shows(t, "B2221", lateOnceAged(t, 3))
}

// lateOnceAged fills a young swarm whose links lie within some doublings of their middle.
func lateOnceAged(t *testing.T, spread float64) error {
	n := target(t, erasure.ReedSolomon, 8, 24)
	n.Code, _ = erasure.UsualCode(erasure.Lanes, 8, 24)
	n.Spread = spread
	youngLinks := forecast.Uploads(n.Code, slices.Repeat([]forecast.Helper{{Up: n.Link, Shelves: 600, Weight: 1}}, n.Hosts))
	for _, n.Disk = range []int64{150e6, 500e6} {
		admits := func(files int64) bool {
			held := n.holdings(files)
			held.Links = youngLinks
			return forecast.Admits(n.Network, held)
		}
		const step = 500_000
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
