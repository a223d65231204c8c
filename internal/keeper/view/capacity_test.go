package view

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

func TestEmptyHostsAddLittleToWhatCanBeHealed(t *testing.T) {
	code, _ := erasure.NewCode(erasure.Regenerating, 8, 24)
	var v View
	join := func(hosts, shelves int) Capacity {
		for range hosts {
			h := Host{Host: placement.Host{Num: group.HostNum(max(1, len(v.Hosts)))}, Record: catalog.Host{Standing: api.Good}, Shelves: shelves}
			h.Status.Standing, h.Status.Free, h.Status.Up, h.Status.Down = api.Good, 1e12, 1e6, 1e6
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
