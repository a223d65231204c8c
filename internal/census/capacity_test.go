package census

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestEmptyHostsAddLittleToWhatCanBeHealed(t *testing.T) {
	code, _ := erasure.NewCode(erasure.Regenerating, 8, 24)
	var v View
	join := func(hosts, shelves int) Capacity {
		for range hosts {
			h := Host{Host: placement.Host{Num: group.HostNum(max(1, len(v.Hosts)))}, Record: catalog.Host{Standing: wire.Good}, Shelves: shelves}
			h.Pulse.Standing, h.Pulse.Free, h.Pulse.Up, h.Pulse.Down = wire.Good, 1e12, 1e6, 1e6
			v.Add(h)
		}
		v.Weigh()
		return v.Measure(code)
	}
	before, after := join(100, 600).Links, join(100, 0).Links
	// With no gain at all, a full swarm would have nothing to give them.
	if before != 100e6 || after <= before || after > before*102/100 {
		t.Errorf("the links went from %d to %d", before, after)
	}
}
