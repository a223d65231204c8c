package planner

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

func TestExtantShelvesWaitBehindOtherKeepersLostOnes(t *testing.T) {
	lost := seats.Need{Reason: seats.Lost, Margin: 15}
	for name, c := range map[string]struct {
		theirs           seats.Need
		waiting, ordered int
		age              time.Duration // of the extant shelf's need
		endangered, calm bool
		waits            bool
	}{
		"while they are moving":          {theirs: lost, waiting: 100, ordered: 1, age: 25 * time.Minute, waits: true},
		"not once few are left":          {theirs: lost, waiting: 4, ordered: 30},
		"not for a keeper that is stuck": {theirs: lost, waiting: 100},
		"not until the deadline":         {theirs: lost, waiting: 100, ordered: 1, age: 28 * time.Minute},
		"not in an endangered group":     {theirs: lost, waiting: 100, ordered: 1, endangered: true},
		"not in a calm":                  {theirs: lost, waiting: 100, ordered: 1, calm: true},
		"not for extant ones":            {theirs: seats.Need{Reason: seats.Lost, Extant: true}, waiting: 100, ordered: 1},
		"not for those beyond repair":    {theirs: seats.Need{Reason: seats.Lost, Margin: -1}, waiting: 100, ordered: 1},
	} {
		w, rec := newWorld(40, 0), seatstest.Sealed(99)
		w.groups[rec.ID] = rec
		var others LostElsewhere
		for i := range c.waiting + c.ordered {
			others.Add(c.theirs, i < c.ordered)
		}
		w.NoteLostElsewhere(others)
		queue := w.Queue(w.now, []seats.Need{{
			Shelf: group.ShelfID{Group: rec.ID, Index: 1}, Holder: 2, Reason: seats.Lost, SinceMS: w.now.Add(-c.age).UnixMilli(),
			Margin: 15, Extant: true, Endangered: c.endangered,
		}}, !c.calm)
		if moves, _ := w.Dispatch(w.now, w.swarm(), queue); (len(moves) == 0) != c.waits {
			t.Errorf("%s: %d moves", name, len(moves))
		}
	}
}
