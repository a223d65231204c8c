package keeper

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
	var v view
	join := func(hosts, shelves int) capacity {
		for range hosts {
			h := hostState{Host: placement.Host{Num: group.HostNum(max(1, len(v.hosts)))}, record: catalog.Host{Standing: wire.Good}, shelves: shelves}
			h.pulse.Standing, h.pulse.Free, h.pulse.Up, h.pulse.Down = wire.Good, 1e12, 1e6, 1e6
			v.add(h)
		}
		v.weigh()
		return v.measure(code)
	}
	before, after := join(100, 600).links, join(100, 0).links
	// With no gain at all, a full swarm would have nothing to give them.
	if before != 100e6 || after <= before || after > before*102/100 {
		t.Errorf("the links went from %d to %d", before, after)
	}
}
