package plan

import (
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

// If all hosts fill alike, what they hold is exponential, as their ages are. One
// that holds h sends min(1, u·h·23/15), and the mean of that is u at 0.618. Keepers
// look a hundredth of the shelves ahead, which adds a little.
func TestInACrowdHostsHoldByTheirAge(t *testing.T) {
	n := target(t, erasure.Regenerating, 8, 24)
	n.Hosts = 100
	_, usable := n.helpers(1000)
	near(t, "the usable share", usable, 0.618, 1.03)
}

// These are the keepers' forecasts in `drill model`, four mean stays on. See
// journal/admitting-stores.md. They date from when a forecast allowed ten minutes for the hosts to leave in,
// and less for overheads.
func TestTheHealTimeAgainstSwarmsThatHaveAged(t *testing.T) {
	for _, c := range []struct {
		hosts                          int
		spread, churn, minutes, within float64
	}{
		{10_000, 1, 0.3, 24.1, 1.04},
		{4000, 1, 0.1, 24.1, 1.04},
		{4000, 1, 0.3, 24.8, 1.04},
		{4000, 0, 0.3, 24.9, 1.04},
		{1000, 1, 0.1, 28.7, 1.11},
		{300, 1, 0.3, 36.7, 1.11},
	} {
		n := target(t, erasure.Regenerating, 8, 24)
		n.Hosts, n.Bytes, n.Spread, n.Churn, n.ShelfSize = c.hosts, int64(c.hosts)*50e9, c.spread, c.churn, 240e6
		n.Disk = 500e6                           // Those swarms were short of links alone.
		n.Period = n.ProofPeriod() * 4200 / 2600 // A proof then counted for 2,600 bytes.
		heal := figures(t, n).StormHeal
		if c.hosts == 300 && c.spread == 1 && c.churn == 0.3 { // Proofs came off the sum of all links, which matters only here.
			held := n.holdings(n.Bytes / n.FileSize)
			held.Helpers = forecast.Helpers{}
			heal = forecast.HealTime(n.Network, held).Seconds()
		}
		backlog := (heal - n.Deadline.NoticeLoss().Seconds()) * 1.4 / 1.6
		near(t, fmt.Sprintf("the heal time of %+v", c), (backlog+n.Deadline.NoticeLoss().Seconds())/60-10, c.minutes, c.within)
	}
}
