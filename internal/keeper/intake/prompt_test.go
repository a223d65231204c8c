package intake

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAGroupThatAnotherKeeperSealedEmptyCausesNoRedraw(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := nodetest.New(t).Open(nil, nil).Node
		k := New(n, Deps{Load: load.New(n)})
		rec := &group.Record{ID: group.NewID(), Code: nodetest.TwoOfFour, Stage: group.Indexed}
		nodetest.Check(t, n.Catalog.CreateGroup(t.Context(), rec, nil))
		k.table.groups[rec.ID], k.table.latest = &openGroup{id: rec.ID}, rec.ID
		for range mostRedraws + 1 {
			k.countRedraw()
		}
		if k.hostsJitter() {
			t.Error("the keeper takes its hosts to jitter")
		}
	})
}
