package group_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

func TestADateCanOnlyDenyADuplicateOrPutAnEndOff(t *testing.T) {
	const week, year = 7 * 24 * time.Hour, 365 * 24 * time.Hour
	term, _ := settings.NewTerm(week)
	rec := group.Record{ID: group.NewID(), Stage: group.Indexed, Term: term, Listed: group.FirstInstant}
	for _, c := range []struct {
		clock, date time.Duration // since the group was made
		shared, due bool
	}{
		{0, 0, true, false},
		{week / 16, week / 8, true, false},
		{week/16 + time.Second, 0, false, false},
		{0, year, false, false},
		{-year, year, false, false},
		{week*9/8 - time.Second, year, false, false},
		{week * 9 / 8, week*9/8 + time.Minute, false, true},
		{week*17/8 - time.Second, -year, false, false},
		{week * 17 / 8, -year, false, true},
	} {
		clock, now := rec.Listed.Add(c.clock), rec.ID.Made().Add(c.date)
		if shared, due := rec.HasTermLeft(term, clock, now), rec.IsDue(clock, now); shared != c.shared || due != c.due {
			t.Errorf("after %v by the clock and %v by the date it is shared: %v, and due: %v", c.clock, c.date, shared, due)
		}
	}
}
