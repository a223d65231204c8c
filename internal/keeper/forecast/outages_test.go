package forecast

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

func TestOutagesTakeTheirPartOfLinksAndDisksUpToALimit(t *testing.T) {
	code, _ := erasure.UsualCode(erasure.Lanes, 8, 24)
	network, stored := settings.Network{Code: code, Deadline: settings.DefaultDeadline}, Stored{}.Plus(code, 1e9, 6e15)
	for _, calm := range []Holdings{{Stored: stored, Links: 4e11, Disks: 1e15}, {Stored: stored, Links: 1e15, Disks: 6e12}} {
		times := func(share float64) float64 {
			h := calm
			h.Outages = int64(share * float64(h.Bytes))
			return float64(HealTime(network, h)) / float64(HealTime(network, calm))
		}
		if some, most, boast := times(0.1), times(MaxOutageShare), times(100); some < 1.01 || most <= some || most > 1.06 || boast != most {
			t.Errorf("waiting for disks (%v), outages make a storm %.3f, %.3f and %.3f times as long", WaitsForDisks(network, calm), some, most, boast)
		}
	}
}
