package keeper

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/codec"
	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

// FuzzGossip checks that a keeper speaks for its own hosts alone, and that a
// view can be made of whatever it says.
func FuzzGossip(f *testing.F) {
	f.Add(codec.MustMarshal(gossip{Generation: 1, Pulses: []census.Pulse{
		{Num: 1, Standing: wire.Good, Free: 1 << 40, Up: 1e6, Down: 1e6, Disk: 1e8, Spare: 2, Building: []group.ShelfID{{Index: 1}}},
		{Num: 2, Standing: wire.Silent, Missed: true, SilentMS: 5},
		{Num: 9, Standing: wire.Slow},
	}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var g gossip
		if codec.Unmarshal(data, &g) != nil {
			return
		}
		var r roster
		r.init(settings.DefaultDeadline, 0)
		for num := range group.HostNum(2) {
			r.hosts[num+1] = &host{record: catalog.Host{Num: num + 1, Standing: wire.Good}, keeper: identity.ID{byte(num + 1)}}
		}
		r.hear(identity.ID{1}, g.Pulses, 0, false)
		if len(r.hosts) != 2 || !r.hosts[2].pulseAt.IsZero() {
			t.Fatalf("a keeper was believed about hosts that are not its own: %+v", g.Pulses)
		}
		var v census.View
		for num, h := range r.hosts {
			v.Add(census.Host{Host: placement.Host{Num: num}, Record: h.record, Pulse: h.pulse})
		}
		v.Weigh()
		v.Measure(erasure.Code{K: 8, N: 24, D: 15})
	})
}
