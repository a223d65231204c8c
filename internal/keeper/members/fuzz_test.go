package members

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// FuzzGossip checks that a keeper speaks for its own hosts alone, and that a
// view can be made of whatever it says.
func FuzzGossip(f *testing.F) {
	f.Add(codec.MustMarshal(gossip{Generation: 1, Statuses: []view.Status{
		{Num: 1, Standing: api.Good, Free: 1 << 40, Up: 1e6, Down: 1e6, Disk: 1e8, Spare: 2, Building: []group.ShelfID{{Index: 1}}},
		{Num: 2, Standing: api.Silent, Missed: true, SilentMS: 5},
		{Num: 9, Standing: api.Slow},
	}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var g gossip
		if codec.Unmarshal(data, &g) != nil {
			return
		}
		var r hostTable
		r.init(settings.DefaultDeadline, 0)
		for num := range group.HostNum(2) {
			r.hosts[num+1] = &host{record: catalog.Host{Num: num + 1, Standing: api.Good}, keeper: identity.ID{byte(num + 1)}}
		}
		r.hear(identity.ID{1}, g.Statuses, 0, g.Generation)
		if len(r.hosts) != 2 || !r.hosts[2].statusAt.IsZero() {
			t.Fatalf("a keeper was believed about hosts that are not its own: %+v", g.Statuses)
		}
		var v view.View
		for num, h := range r.hosts {
			v.Add(view.Host{Host: placement.Host{Num: num}, Record: h.record, Status: h.status})
		}
		v.Weigh()
		v.Measure(erasure.Code{K: 8, N: 24, D: 15})
	})
}
