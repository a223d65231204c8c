package plan

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/app/plan/outages"
	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// The multiples are from a separate model of one group, which journal/outages-in-the-model.md has.
func TestOutagesCostWhatStandbysDoNotCover(t *testing.T) {
	n := target(t, erasure.Regenerating, 8, 24)
	calm := figures(t, n)
	for mix, times := range map[string]float64{"servers": 1.3, "home": 1.9, "desktops": 2.7} {
		n.Outages, _ = outages.Named(mix)
		f := figures(t, n)
		near(t, "the repair traffic of "+mix, f.RepairBytes/calm.RepairBytes, times, 1.15)
		if f.MostBytes >= calm.MostBytes || f.HostSpace <= f.HostBytes {
			t.Errorf("%s: %d bytes are admitted, against %d in the calm, and a host should offer %d for %d", mix, f.MostBytes, calm.MostBytes, f.HostSpace, f.HostBytes)
		}
	}
}
