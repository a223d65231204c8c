package view

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// vacancy is the holder of a vacant seat.
var vacancy = HolderOf(catalog.Host{})

// Holder tells repair about the host in a seat.
func (v *View) Holder(num group.HostNum) seats.Holder {
	switch {
	case num == group.Vacant:
		return vacancy
	case int(num) >= len(v.holders): // it joined since the last count
		return seats.Holder{}
	case !v.unusual[num]:
		return seats.Holder{}
	}
	return v.holders[num]
}

// ApparentHolder is [View.Holder], but counts a silence that no probe has confirmed. Repair
// waits for that confirmation. When every host is silent there is nobody to give it, and a
// report must not then show a healthy swarm.
func (v *View) ApparentHolder(num group.HostNum) seats.Holder {
	holder, h := v.Holder(num), v.Host(num)
	if since, silent := h.ApparentSilence(); holder.Presence != seats.Gone && silent {
		return seats.Holder{Presence: seats.Silent, SinceMS: since}
	}
	return holder
}

// NeedOf returns what a seat needs now.
func (v *View) NeedOf(rec *group.Record, index int, holder func(group.HostNum) seats.Holder) (seats.Need, bool) {
	needs := seats.Needs(rec, holder)
	needs = append(needs, v.Swarm.Replacements(rec, needs)...)
	i := slices.IndexFunc(needs, func(n seats.Need) bool { return n.Shelf.Index == index })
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
	return holder == num || seats.FaultOf(rec, index).Kind != 0 || rec.Unproved.Has(index) || !v.holderWillDo(rec, index)
}

// holderWillDo reports whether a seat's holder is in reach, is not gone, and may have the seat.
func (v *View) holderWillDo(rec *group.Record, index int) bool {
	h := v.Host(rec.Seats[index].Host)
	return h.Reachable() && !h.OutOfReach() && v.Holder(h.Num).Presence != seats.Gone && h.MaySit(rec.Code, index)
}

// CountsOnTrashed is [View.CountsOn] for a shelf that has been handed over, apart from its seat's known
// holes. Only the host can say whether the shelf has those slots.
func (v *View) CountsOnTrashed(num group.HostNum, rec *group.Record, index int) bool {
	if !v.CountsOn(num, rec, index) || !seats.OwesAny(rec, index) {
		return false
	}
	holder := rec.Seats[index].Host
	return holder == num || seats.InDoubt(rec, index) || !v.holderWillDo(rec, index)
}

// The states of a slot.
const (
	Held    = "held"
	Suspect = "suspect"
	Lost    = "lost"
)

// SlotState returns the state of the slot at an offset on one of a group's shelves.
func (v *View) SlotState(rec *group.Record, index int, offset int64) string {
	fault, holder := seats.FaultOf(rec, index), rec.Seats[index].Host
	switch {
	case fault.Kind == group.Lost || fault.Overdue == group.Replace || seats.Lacks(rec, index, offset) || v.Holder(holder).Presence == seats.Gone:
		return Lost
	case fault.Seed != slot.Seed{} || rec.Unproved.Has(index) || !v.Host(holder).Reachable() || v.Host(holder).Stale || v.Host(holder).OutOfReach():
		return Suspect
	}
	return Held
}

// Abandoned reports whether over n−k of a group's seats have no host that is not gone. Only their return can make it whole.
func (v *View) Abandoned(rec *group.Record) bool {
	gone := 0
	for _, seat := range rec.Seats {
		if v.Holder(seat.Host).Presence == seats.Gone {
			gone++
		}
	}
	return gone > rec.Code.N-rec.Code.K
}
