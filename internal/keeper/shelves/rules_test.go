package shelves

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

func TestOnlyAnAbsentOrStalledHoldersShelfStandsBy(t *testing.T) {
	for name, c := range map[string]struct {
		edit   func(*group.Record)
		reason seats.Reason
		want   bool
	}{
		"gone":                   {func(*group.Record) {}, seats.Lost, true},
		"late":                   {func(rec *group.Record) { seats.MarkLate(rec, 0, slot.Seed{1}) }, seats.Lost, true},
		"stalled":                {func(rec *group.Record) { seats.Stall(rec, 0, 1) }, seats.Lost, true},
		"failed":                 {func(rec *group.Record) { seats.Lose(rec, 0, 1) }, seats.Lost, false},
		"failed, then stalled":   {func(rec *group.Record) { seats.Lose(rec, 0, 1); seats.Stall(rec, 0, 2) }, seats.Lost, false},
		"stalled, then failed":   {func(rec *group.Record) { seats.Stall(rec, 0, 1); seats.Lose(rec, 0, 2) }, seats.Lost, false},
		"holed, and gone":        {func(rec *group.Record) { seats.AddHoles(rec, 0, []int64{0}, 1) }, seats.Lost, false},
		"in doubt, then stalled": {func(rec *group.Record) { seats.AddHoles(rec, 0, nil, 1); seats.Stall(rec, 0, 2) }, seats.Lost, false},
		"to be drawn anew":       {func(rec *group.Record) { seats.Redraw(rec, 1, 0) }, seats.Lost, false},
		"leaving":                {func(*group.Record) {}, seats.Departing, false},
		"misplaced":              {func(*group.Record) {}, seats.Misplaced, false},
	} {
		rec := seatstest.Sealed(0)
		if c.edit(rec); StandsBy(rec, seats.Need{Holder: 1, Reason: c.reason}) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestAShelfGoesThroughItsStates(t *testing.T) {
	var table Table
	for _, step := range []struct {
		what   string
		change func(Table) Table
		want   State
	}{
		{"shown with no swap", func(t Table) Table { return t.Shown(0, 1, true) }, Stray},
		{"seated", func(t Table) Table { return t.Swapped(0, 2, 1, true) }, 0},
		{"covered for", func(t Table) Table { return t.Swapped(0, 1, 2, true) }, Away},
		{"still expected", func(t Table) Table { return t.WithoutAway(func(group.HostNum) bool { return true }) }, Away},
		{"back", func(t Table) Table { return t.Shown(0, 1, true) }, Standby},
		{"gone again", func(t Table) Table { return t.WithoutAway(func(group.HostNum) bool { return false }) }, Standby},
		{"blamed", func(t Table) Table { return t.Shown(0, 1, false) }, Stray},
		{"forgiven", func(t Table) Table { return t.Shown(0, 1, true) }, Stray},
		{"covered for again", func(t Table) Table { return t.Swapped(0, 1, 2, true) }, Away},
		{"untrash", Table.AllDemoted, 0},
	} {
		before := slices.Clone(table)
		next := step.change(table)
		if got := next.StateOf(0, 1); got != step.want || !slices.Equal(table, before) {
			t.Fatalf("%s: the state is %d, not %d, or the old table has changed", step.what, got, step.want)
		}
		table = next
	}
}

func TestATableNamesEachReadableShelfOnce(t *testing.T) {
	rec := seatstest.Sealed(0)
	seats.AddSource(rec, 0, 30, 1)
	spares := Table{}.With(0, 1, Stray).With(0, 30, Stray).With(0, 31, Away).With(0, 32, Standby)
	table := Of(rec, spares, Table{}.With(0, 32, Building).With(0, 33, Building))
	var got []State
	for host := range group.HostNum(4) {
		got = append(got, table.StateOf(0, 30+host))
	}
	if want := []State{Backing, 0, Standby, Building}; !slices.Equal(got, want) || table.StateOf(0, 1) != Seated || len(table) != len(rec.Seats)+3 {
		t.Errorf("the table is %v", table)
	}
}
