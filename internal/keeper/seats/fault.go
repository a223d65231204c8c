package seats

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// maxExtraSources is how many sources a seat must have before a holder that it replaces
// is not added, unless that one's successor has a new hole.
const maxExtraSources = 4

// FaultOf returns what is wrong with a seat. Its Kind is zero if nothing is.
func FaultOf(rec *group.Record, index int) group.Fault {
	for _, t := range rec.Faults {
		if t.Index == index {
			return t
		}
	}
	return group.Fault{Index: index}
}

func setFault(rec *group.Record, t group.Fault) {
	rec.Faults = slices.DeleteFunc(rec.Faults, func(old group.Fault) bool { return old.Index == t.Index })
	if t.Kind != 0 {
		rec.Faults = append(rec.Faults, t)
	}
}

// MarkLate records a challenge that the seat's holder still owes.
func MarkLate(rec *group.Record, index int, seed slot.Seed) {
	t := FaultOf(rec, index)
	t.Kind, t.Seed = max(t.Kind, group.Late), seed
	setFault(rec, t)
}

// MarkUnanswered records for how long a late challenge has been waited for, and what follows from
// that. The shelf was last known to be sound at soundMS.
func MarkUnanswered(rec *group.Record, index int, wait time.Duration, overdue group.Overdue, soundMS int64) {
	t := FaultOf(rec, index)
	t.Unanswered, t.Overdue = max(t.Unanswered, wait), max(t.Overdue, overdue)
	if t.Kind == group.Late && t.Overdue != 0 {
		t.UnixMS = cmp.Or(t.UnixMS, soundMS)
	}
	setFault(rec, t)
}

// Answered records that the seat's holder owes no challenge.
func Answered(rec *group.Record, index int) {
	t := FaultOf(rec, index)
	if t.Seed, t.Unanswered, t.Overdue = (slot.Seed{}), 0, 0; t.Kind == group.Late {
		t.Kind = 0
	}
	setFault(rec, t)
}

// Lose records that a shelf has failed. If it has holes too, the earlier of the two dates stands.
func Lose(rec *group.Record, index int, unixMS int64) {
	if rec.Unproved.Has(index) && rec.RecoveredMS != 0 { // It may have been lost before it was seated.
		unixMS = min(unixMS, rec.RecoveredMS)
	}
	t := FaultOf(rec, index)
	if t.Kind < group.Lost || unixMS < t.UnixMS {
		t.UnixMS = unixMS
	}
	t.Kind, t.Seed, t.Unanswered, t.Overdue, t.Stalled = group.Lost, slot.Seed{}, 0, 0, false
	setFault(rec, t)
}

// Stall is [Lose] for a shelf whose challenge went unanswered. It does not hide a worse fault.
func Stall(rec *group.Record, index int, unixMS int64) {
	before := FaultOf(rec, index)
	Lose(rec, index, unixMS)
	t := FaultOf(rec, index)
	t.Stalled = before.Kind <= group.Late || before.Stalled
	setFault(rec, t)
}

// HolesUnchanged reports whether a seat has the holder and the holes that it had, so
// that whatever repairs came between changed nothing.
func HolesUnchanged(before, after *group.Record, index int) bool {
	was, is := FaultOf(before, index), FaultOf(after, index)
	return index < min(len(before.Seats), len(after.Seats)) && before.Seats[index].Host == after.Seats[index].Host &&
		is.Kind == group.Holed && len(is.Holes) > 0 && slices.Equal(was.Holes, is.Holes)
}

// AddHoles records that a shelf may lack some slots through no fault of its
// holder, who is asked to repair it.
func AddHoles(rec *group.Record, index int, holes []int64, unixMS int64) {
	t := FaultOf(rec, index)
	if t.Kind < group.Lost {
		t.Kind, t.UnixMS = group.Holed, unixMS
	}
	t.Holes = append(t.Holes, holes...)
	setFault(rec, t)
}

// RemoveHoles records that a seat's holder has proved some slots that it was taken to lack.
func RemoveHoles(rec *group.Record, index int, proved []int64) {
	t, has := FaultOf(rec, index), setOf(proved)
	if t.Kind != group.Holed || len(t.Holes) == 0 {
		return
	}
	if t.Holes = slices.DeleteFunc(t.Holes, func(offset int64) bool { return has[offset] }); len(t.Holes) == 0 {
		if t.Kind, t.ExtraSources = group.Late, nil; t.Seed == (slot.Seed{}) {
			t.Kind = 0
		}
	}
	setFault(rec, t)
}

// Lacks reports whether a seat is known not to hold the slot at offset.
func Lacks(rec *group.Record, index int, offset int64) bool {
	return slices.Contains(FaultOf(rec, index).Holes, offset) || WrittenOff(rec, index, offset)
}

// Owed returns the slots that a seat's holder must be able to prove.
func Owed(rec *group.Record, index int, list group.List) group.List {
	if len(rec.Faults) == 0 && len(rec.WriteOffs) == 0 {
		return list
	}
	holes := setOf(FaultOf(rec, index).Holes)
	return slices.DeleteFunc(slices.Clone(list), func(p group.Place) bool { return holes[p.Offset] || WrittenOff(rec, index, p.Offset) })
}

func setOf(offsets []int64) map[int64]bool {
	set := make(map[int64]bool, len(offsets))
	for _, offset := range offsets {
		set[offset] = true
	}
	return set
}

// Rebuilt is a shelf that a host has made and proved.
type Rebuilt struct {
	Index int
	Host  group.HostNum
	Order uint32  // from its label
	Holes []int64 // the listed slots that it has not proved, each once
}

// ErrOvertaken means that a seat no longer wants the shelf that was made for it.
var ErrOvertaken = errors.New("the seat has changed since the shelf was ordered")

// Swap puts a rebuilt shelf in its seat, if it is better than the one there,
// and reports whether it did. One that has proved nothing never is. The caller has
// checked placement, and that the seat needs work for the reason given.
func Swap(rec *group.Record, r Rebuilt, need Need) (bool, error) {
	seat := &rec.Seats[r.Index]
	if at := rec.IndexOf(r.Host); seat.Since > r.Order || at >= 0 && at != r.Index || need.Reason == AtRisk {
		return false, ErrOvertaken
	}
	old := FaultOf(rec, r.Index)
	holes, oldHoles := owedAmong(rec, r.Index, r.Holes), setOf(old.Holes)
	newHole := slices.ContainsFunc(holes, func(offset int64) bool { return !oldHoles[offset] })
	empty := len(holes)+rec.WriteOffs.OnShelf(r.Index) >= rec.Contents.Files
	// Else a hole that nobody can fill, as of a file that its holders withhold, would cost one honest host after another the seat.
	noBetter := need.Reason == Holed && len(oldHoles) > 0 && len(holes) >= len(oldHoles)
	if empty || r.Host != seat.Host && (newHole && need.Reason != Lost || noBetter) {
		return false, nil
	}

	t := group.Fault{Index: r.Index}
	if len(holes) > 0 {
		t = group.Fault{Index: r.Index, Kind: group.Holed, UnixMS: need.SinceMS, Holes: holes, ExtraSources: old.ExtraSources}
		room := len(t.ExtraSources) < maxExtraSources || newHole // as then it may be the only one with that slot
		if seat.Host != r.Host && seat.Host != group.Vacant && room && !slices.Contains(t.ExtraSources, seat.Host) {
			t.ExtraSources = append(t.ExtraSources, seat.Host)
		}
	}
	setFault(rec, t)
	endLoss(rec, r.Index)
	MarkProved(rec, r.Index)
	if r.Host != seat.Host {
		rec.Redraw.Due.Remove(r.Index)
		noteNewHolder(rec, r.Index)
	}
	seat.Host = r.Host
	Fence(rec, r.Index, r.Order)
	return true, nil
}

// Rotate has the holders of some seats change places, each to a seat for which it has proved a shelf. It fails if any
// of those is worse than the shelf that it would replace, and rec must then be thrown away.
func Rotate(rec *group.Record, shelves []Rebuilt) error {
	for _, r := range shelves {
		rec.Seats[r.Index].Host = group.Vacant
	}
	for _, r := range shelves {
		need := Need{Reason: Departing, SinceMS: FaultOf(rec, r.Index).UnixMS}
		if swapped, err := Swap(rec, r, need); !swapped {
			return cmp.Or(err, errors.New("a stray lacks slots that its seat has"))
		}
	}
	return nil
}

// Fence keeps every shelf ordered so far out of the seat, so that a drop that is on
// its way cannot hit the seat's holder. A catalog that went back in time may
// meet an order from beyond its own version, so the order in hand is named.
func Fence(rec *group.Record, index int, order uint32) {
	rec.Version = max(rec.Version, versionAfter(rec, order))
	rec.Seats[index].Since = rec.Version
}

// maxVersionFromLabel is the highest version to which a label can raise a record. No group has so many
// writes, but a stolen key can sign any order. Above the highest there would be none left for repairs.
const maxVersionFromLabel = 1 << 31

// versionAfter returns the lowest version that fences an order, or as near to it as a label may take rec.
func versionAfter(rec *group.Record, order uint32) uint32 {
	return min(order, max(rec.Version, maxVersionFromLabel-1)) + 1
}
