package repair

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAKeeperCountsTheLostShelvesOfOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		k.FillSeats()
		k.Edit(func(rec *group.Record) { rec.Faults = []group.Fault{{Kind: group.Lost}} })
		v := *k.Members.Look()
		lost, _, others := k.ownNeeds(&v)
		if len(lost) != 1 || others != (planner.LostElsewhere{}) {
			t.Fatalf("a lone keeper has the needs %+v, and counts %+v", lost, others)
		}
		v.Working = []identity.ID{{1}}
		for _, ordered := range []bool{false, true} {
			if shelf := lost[0].Shelf; ordered {
				v.Rebuilds = map[group.ID]shelves.Table{shelf.Group: {{Index: shelf.Index, Host: 2, State: shelves.Building}}}
			}
			var want planner.LostElsewhere
			want.Add(lost[0], ordered)
			if own, _, got := k.ownNeeds(&v); len(own) != 0 || got != want || got == others {
				t.Errorf("ordered (%v): it has %d needs, and counts %+v", ordered, len(own), got)
			}
		}
	})
}
