package operator

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestAGroupIsAskedAboutWhenItMayHaveChanged(t *testing.T) {
	a, b, c := rpc.Peer{ID: identity.ID{1}}, rpc.Peer{ID: identity.ID{2}}, rpc.Peer{ID: identity.ID{3}}
	g := &watched{last: SeatsOf(api.FileReport{N: 2, Slots: []api.SlotReport{{Host: a.ID, State: "held"}, {Index: 1, Host: b.ID, State: "lost"}}}, record.Span{})}
	for name, test := range map[string]struct {
		sources []api.Source
		want    bool
	}{
		"still silent":        {[]api.Source{{Peer: a}, {Index: 1, Peer: b, Silent: true}}, false},
		"and a former holder": {[]api.Source{{Peer: a}, {Peer: c}, {Index: 1, Peer: b, Silent: true}}, false},
		"back":                {[]api.Source{{Peer: a}, {Index: 1, Peer: b}}, true},
		"moved":               {[]api.Source{{Peer: c}, {Index: 1, Peer: b, Silent: true}}, true},
	} {
		if got := g.differs(api.Location{Sources: test.sources}); got != test.want {
			t.Errorf("%s: differs is %v", name, got)
		}
	}
}

func TestAReportThatLeavesOutASlotIsNotTakenForWhole(t *testing.T) {
	for want, indexes := range map[int][][]int{1: {{0, 1}}, 0: {{0}, {1, 0}, {0, 0}, {0, 1, 1}}} {
		for _, listed := range indexes {
			report := api.FileReport{K: 1, N: 2}
			for _, i := range listed {
				report.Slots = append(report.Slots, api.SlotReport{Index: i})
			}
			if got := SeatsOf(report, record.Span{}).K; got != want {
				t.Errorf("with slots %v, K is %d", listed, got)
			}
		}
	}
}
