package planner

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// B5500. The only free host has room for three shelves besides that for losses.
func TestGoodShelvesLeaveTheRoomForLossesUnlessTheirHolderMustGiveThemUp(t *testing.T) {
	for name, c := range map[string]struct {
		need    seats.Need
		prepare func(*world)
		want    int
	}{
		"stand-ins":                 {seats.Need{Reason: seats.Departing, StandIn: true}, func(*world) {}, 3},
		"misplaced":                 {seats.Need{Reason: seats.Misplaced}, func(*world) {}, 3},
		"drawn anew":                {seats.Need{Reason: seats.Departing}, func(*world) {}, 3},
		"for a host that has them":  {seats.Need{Reason: seats.Departing}, func(w *world) { w.spares = []group.HostNum{25} }, 10},
		"from a host that leaves":   {seats.Need{Reason: seats.Departing}, func(w *world) { w.hosts[1].Member = false }, 10},
		"from a host that is short": {seats.Need{Reason: seats.Departing}, func(w *world) { w.hosts[1].Shedding = true }, 10},
	} {
		w := newWorld(25, 10)
		w.hosts[1].Member, w.hosts[1].Reachable, w.hosts[25].Free, w.hosts[25].ForLosses = true, true, 1300, 1000
		c.prepare(w)
		var queue []seats.Need
		for id := range w.groups {
			c.need.Shelf.Group, c.need.Holder, c.need.Bytes, c.need.Extant = id, 1, 100, true
			queue = append(queue, c.need)
		}
		for range 10 {
			var moves []*Move
			moves, queue = w.Dispatch(w.now, w.swarm(), queue)
			for _, mv := range moves {
				w.Release(w.now, mv, 2)
			}
		}
		if moved := 10 - len(queue); moved != c.want {
			t.Errorf("%s: %d shelves move, not %d", name, moved, c.want)
		}
	}
}
