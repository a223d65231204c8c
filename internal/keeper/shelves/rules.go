package shelves

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// StandsBy reports whether a seat is about to be taken from its holder only because that was absent, or left
// a challenge unanswered. The caller must also know of nothing against the host itself.
func StandsBy(rec *group.Record, need seats.Need) bool {
	fault := seats.FaultOf(rec, need.Shelf.Index)
	sound := fault.Kind <= group.Late || fault.Kind == group.Lost && fault.Stalled
	return need.Reason == seats.Lost && need.Holder != group.Vacant && sound && len(fault.Holes) == 0 && !rec.Redraw.Due.Has(need.Shelf.Index) &&
		!rec.Unproved.Has(need.Shelf.Index)
}

// Swapped returns the table after a seat has gone from one host to another.
func (t Table) Swapped(index int, from, to group.HostNum, standsBy bool) Table {
	if t = t.With(index, to, 0); standsBy {
		return t.With(index, from, Away)
	}
	return t.Demoted(index, from)
}

// Shown returns the table once a host is known to have a shelf with no seat. Only a swap makes a standby, so no
// label or word of a host's can. blameless means that nothing is held against the host.
func (t Table) Shown(index int, host group.HostNum, blameless bool) Table {
	return t.With(index, host, t.StateOf(index, host).WhenShown(blameless))
}

// WhenShown is [Table.Shown] for one row.
func (s State) WhenShown(blameless bool) State {
	if blameless && (s == Away || s == Standby) {
		return Standby
	}
	return Stray
}

// Demoted returns the table in which a shelf has no claim to its seat. It is still a source, if it was one.
func (t Table) Demoted(index int, host group.HostNum) Table {
	if t.StateOf(index, host).IsSpare() {
		return t.With(index, host, Stray)
	}
	return t.With(index, host, 0)
}

// AllDemoted returns the table with no standby, now or to come.
func (t Table) AllDemoted() Table {
	for _, row := range t {
		t = t.Demoted(row.Index, row.Host)
	}
	return t
}

// WithoutAway returns the table without the absent shelves of hosts that are no longer expected.
func (t Table) WithoutAway(expected func(group.HostNum) bool) Table {
	return slices.DeleteFunc(slices.Clone(t), func(row Row) bool { return row.State == Away && !expected(row.Host) })
}
