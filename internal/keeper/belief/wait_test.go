package belief_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
)

func TestATallyGivesAnAgeOnlyForALabelOfItsOwnClock(t *testing.T) {
	tally := group.Tally{Complete: group.Mark{Generation: 5}, Clock: group.FirstInstant.Add(100 * time.Hour)}
	g := belief.Of(9, belief.Record{Wait: belief.Wait{Tally: tally}})
	for name, c := range map[string]struct {
		generation uint64
		joined     group.Instant
		age        time.Duration
	}{
		"the lost catalog's":    {5, group.FirstInstant.Add(90 * time.Hour), 10 * time.Hour},
		"an earlier generation": {4, group.FirstInstant, 100 * time.Hour},
		"a later catalog's":     {9, group.FirstInstant, 0},
		"an older catalog's":    {2, group.FirstInstant.Add(900 * time.Hour), 0},
		"a guest's":             {5, 0, 0},
	} {
		if age := g.AgeBy(group.Label{Mark: group.Mark{Generation: c.generation}, Joined: c.joined}); age != c.age {
			t.Errorf("%s label gives an age of %v, not %v", name, age, c.age)
		}
	}
}
