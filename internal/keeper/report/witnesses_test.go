package report

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

func TestStatusSaysWhichLossWouldStopNames(t *testing.T) {
	code := erasure.Code{K: 8, N: 24}
	for _, c := range []struct {
		hosts, inOneRegion, onOneMachine int
		want                             string
	}{
		{hosts: 32, want: "if 16 of the 32 that witness the catalog went at once, names and S3 would stop until they returned. Invite at least 33 hosts"},
		{hosts: 33},
		{hosts: 47, inOneRegion: 16, onOneMachine: 16},
		{hosts: 47, inOneRegion: 17, want: `region "north"`},
		{hosts: 47, onOneMachine: 17, want: "share an address"},
	} {
		var v view.View
		list := make(group.Holders, c.hosts)
		for i := range list {
			h := view.Host{}
			h.Num, h.Machine, h.Record.Peer.ID[0] = group.HostNum(i+1), fmt.Sprint(max(0, i+1-c.onOneMachine)), byte(i+1)
			if i < c.inOneRegion {
				h.Region = "north"
			}
			v.Add(h)
			list[i] = group.Holder{Host: h.Record.Peer.ID, Seats: 1}
		}
		if got := namesAtRisk(&v, list, code); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%+v gave %q", c, got)
		}
	}
}
