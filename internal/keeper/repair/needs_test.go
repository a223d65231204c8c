package repair

import (
	"testing"
	"time"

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

// B5201: shelves that nobody could rebuild made a storm for good, so nothing was tagged, relayed or compared again.
func TestAnOldLossIsABacklogOnlyWhileHostsAreRebuilding(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newRig(t)
		k.FillSeats()
		const nobody, running, dead = 0, 2, 99
		old := 2 * time.Duration(k.Deadline)
		for _, c := range []struct {
			age       time.Duration
			rebuilder group.HostNum
			isCounted bool
		}{{0, nobody, true}, {old, nobody, false}, {old, running, true}, {old, dead, false}} {
			k.Edit(func(rec *group.Record) {
				rec.Faults = []group.Fault{{Kind: group.Lost, UnixMS: time.Now().Add(-c.age).UnixMilli()}}
			})
			v := *k.Members.Look()
			if lost, _, _ := k.ownNeeds(&v); c.rebuilder != nobody {
				v.Rebuilds = map[group.ID]shelves.Table{lost[0].Shelf.Group: {{Host: c.rebuilder, State: shelves.Building}}}
			}
			if _, backlog, _ := k.ownNeeds(&v); (backlog > 0) != c.isCounted {
				t.Errorf("%+v: the backlog is %v bytes", c, backlog)
			}
		}
	})
}
