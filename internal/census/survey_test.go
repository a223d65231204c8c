package census

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

var surveyed = settings.Network{Code: erasure.Code{K: 8, N: 24}, Deadline: settings.DefaultDeadline}

// hosts are some that are alike, in generation 7, whose wait began at revision 100.
type hosts struct {
	count, seats int
	heard        bool
	goneAt       int64 // a revision
}

func viewOf(behind bool, seats int64, kinds ...hosts) *View {
	v := &View{Session: 1, Generation: catalog.Generation{Number: 7, Behind: behind, Wait: catalog.Wait{Seats: seats, Through: 6, Began: 100}}}
	num := group.Vacant
	for _, kind := range kinds {
		for range kind.count {
			num++
			h := Host{Host: placement.Host{Num: num}, Record: catalog.Host{Standing: wire.Good}, Shelves: kind.seats}
			if kind.heard {
				h.Pulse.NoteSurvey(7, kind.seats)
			} else if kind.goneAt != 0 {
				h.Record = catalog.Host{Standing: wire.Gone, Revision: kind.goneAt}
			}
			v.Add(h)
		}
	}
	return v
}

func TestASurveyIsSureOnlyOnceNearlyAllSeatsAreHeard(t *testing.T) {
	heard := func(count, seats int) hosts { return hosts{count: count, seats: seats, heard: true} }
	mute := func(count, seats int) hosts { return hosts{count: count, seats: seats} }
	unmarked, ended, restarted := viewOf(true, 0, heard(30, 0)), viewOf(false, 500, heard(8, 5), hosts{count: 92, goneAt: 101}), viewOf(false, 150, mute(30, 5))
	unmarked.Generation.Wait.Through, ended.Generation.Wait.Over, restarted.Generation.Wait.Over = 0, true, true

	grace := surveyed.Deadline.Grace()
	const atOnce, never = 0, time.Duration(1 << 62)
	quiet, most := grace+time.Second, mostSurvey*grace+time.Second
	for name, c := range map[string]struct {
		view       *View
		over, sure time.Duration
	}{
		"fewer than k hosts are away":                {viewOf(false, 185, heard(30, 5), mute(7, 5)), atOnce, atOnce},
		"strangers with no shelves":                  {viewOf(false, 150, heard(30, 5), mute(100, 0)), most, most},
		"a few of a large swarm":                     {viewOf(false, 5100, heard(1000, 5), mute(20, 5)), most, most},
		"enough to hide a group":                     {viewOf(false, 190, heard(30, 5), mute(8, 5)), most, never},
		"the same, given up for gone in the wait":    {viewOf(false, 190, heard(30, 5), hosts{count: 8, seats: 5, goneAt: 101}), atOnce, never},
		"the same, gone before it":                   {viewOf(false, 190, heard(30, 5), hosts{count: 8, seats: 5, goneAt: 100}), atOnce, atOnce},
		"a snapshot from before the first file":      {viewOf(false, 0, heard(8, 0), hosts{count: 16, goneAt: 101}), atOnce, never},
		"a lost catalog hears every host":            {viewOf(true, 150, heard(30, 5)), quiet, quiet},
		"it hears all but a few of a large swarm":    {viewOf(true, 5100, heard(1000, 5), mute(20, 0)), most, most},
		"it hears every seat, and mute strangers":    {viewOf(true, 150, heard(30, 5), mute(100, 0)), most, most},
		"it knows of hosts whose shelves it lacks":   {viewOf(true, 650, heard(30, 5), mute(100, 0)), most, never},
		"it hears k hosts of a hundred":              {viewOf(true, 500, heard(8, 5)), quiet, never},
		"and a thousand keys that hold nothing":      {viewOf(true, 500, heard(8, 5), heard(1000, 0)), quiet, never},
		"it hears just under nine tenths":            {viewOf(true, 500, heard(89, 5), heard(1, 4)), quiet, never},
		"it hears only hosts that bring no mark":     {unmarked, quiet, never},
		"the admin has said that no more will come":  {ended, atOnce, atOnce},
		"one keeper has restarted, and heard nobody": {restarted, most, most},
	} {
		var s Survey
		for _, now := range []time.Duration{0, grace, quiet, most - time.Second, most, 1000 * most} {
			if sure, over := s.Update(c.view, now, surveyed); sure != (now >= c.sure) || over != (now >= c.over) {
				t.Errorf("%s: after %v, sure is %v, and repairs go on: %v", name, now, sure, over)
			}
		}
	}
}

// As while a copy of the keepers is running, and each finds the other's marks.
func TestRepairsGoOnThoughOneGenerationFollowsAnother(t *testing.T) {
	var s Survey
	v, grace, repairing := viewOf(true, 150, hosts{count: 30}), surveyed.Deadline.Grace(), 0
	const rounds = 80
	for round := range rounds {
		v.Generation.Number++
		if _, over := s.Update(v, time.Duration(round)*grace, surveyed); over {
			repairing++
		}
	}
	if repairing < rounds/3 || repairing == rounds {
		t.Errorf("repairs went on in %d rounds of %d", repairing, rounds)
	}
}
