package census

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Holder tells repair about the host in a seat.
func (v *View) Holder(num group.HostNum) repair.Holder {
	switch {
	case num == group.Vacant:
		return HolderOf(catalog.Host{})
	case int(num) >= len(v.holders):
		return repair.Holder{} // it joined since the last count
	}
	return v.holders[num]
}

// Seeming is [View.Holder] without the benefit of the doubt. Repair waits for
// witnesses to a silence, and when every host is silent there are none: that
// must not look like calm.
func (v *View) Seeming(num group.HostNum) repair.Holder {
	holder, h := v.Holder(num), v.Host(num)
	if holder.Presence != repair.Gone && h.Pulse.Standing == wire.Silent {
		return repair.Holder{Presence: repair.Silent, SinceMS: h.Pulse.SilentMS}
	}
	return holder
}

// NeedOf returns what a seat needs now.
func (v *View) NeedOf(rec *group.Record, index int, holder func(group.HostNum) repair.Holder) (repair.Need, bool) {
	needs := repair.Needs(rec, holder)
	i := slices.IndexFunc(needs, func(n repair.Need) bool { return n.Shelf.Index == index })
	if i < 0 {
		need, ok := v.Swarm.Misplaced(rec)
		return need, ok && need.Shelf.Index == index
	}
	return needs[i], true
}

// CountsOn reports whether a group would be the worse for losing the shelf that
// a host has for one of its seats.
func (v *View) CountsOn(num group.HostNum, rec *group.Record, index int) bool {
	if index < 0 || index >= len(rec.Seats) {
		return false
	}
	holder := rec.Seats[index].Host
	return holder == num || repair.TroubleOf(rec, index).Kind != 0 || !v.Host(holder).Reachable() || v.Holder(holder).Presence == repair.Gone
}

// The states of a slot.
const (
	Held    = "held"
	Suspect = "suspect"
	Lost    = "lost"
)

// SlotState returns the state of the slot at an offset on one of a group's shelves.
func (v *View) SlotState(rec *group.Record, index int, offset int64) string {
	trouble, holder := repair.TroubleOf(rec, index), rec.Seats[index].Host
	switch {
	case trouble.Kind == group.Lost || repair.Lacks(rec, index, offset) || v.Holder(holder).Presence == repair.Gone:
		return Lost
	case trouble.Seed != slot.Seed{} || v.Host(holder).Standing() == wire.Silent:
		return Suspect
	}
	return Held
}
