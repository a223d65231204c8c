package repair

import (
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

// maxFormer is how many sources a seat must have before a holder that it replaces
// is not added, unless that one's successor has a new hole.
const maxFormer = 4

// TroubleOf returns what is wrong with a seat. Its Kind is zero if nothing is.
func TroubleOf(rec *group.Record, index int) group.Trouble {
	for _, t := range rec.Troubles {
		if t.Index == index {
			return t
		}
	}
	return group.Trouble{Index: index}
}

func setTrouble(rec *group.Record, t group.Trouble) {
	rec.Troubles = slices.DeleteFunc(rec.Troubles, func(old group.Trouble) bool { return old.Index == t.Index })
	if t.Kind != 0 {
		rec.Troubles = append(rec.Troubles, t)
	}
}

// Stall records a challenge that the seat's holder still owes.
func Stall(rec *group.Record, index int, seed slot.Seed) {
	t := TroubleOf(rec, index)
	t.Kind, t.Seed = max(t.Kind, group.Stalled), seed
	setTrouble(rec, t)
}

// Answered records that the seat's holder owes no challenge.
func Answered(rec *group.Record, index int) {
	t := TroubleOf(rec, index)
	if t.Seed = (slot.Seed{}); t.Kind == group.Stalled {
		t.Kind = 0
	}
	setTrouble(rec, t)
}

// Lose records that a shelf has failed. An earlier loss keeps its date.
func Lose(rec *group.Record, index int, unixMS int64) {
	t := TroubleOf(rec, index)
	if t.Kind < group.Lost {
		t.UnixMS = unixMS
	}
	t.Kind, t.Seed = group.Lost, slot.Seed{}
	setTrouble(rec, t)
}

// Unmended reports whether a seat has the holder and the holes that it had, so
// that whatever mends came between changed nothing.
func Unmended(before, after *group.Record, index int) bool {
	was, is := TroubleOf(before, index), TroubleOf(after, index)
	return before.Seats[index].Host == after.Seats[index].Host &&
		is.Kind == group.Holed && len(is.Holes) > 0 && slices.Equal(was.Holes, is.Holes)
}

// Doubt records that a shelf may lack some slots through no fault of its
// holder, who is asked to mend it.
func Doubt(rec *group.Record, index int, holes []int64, unixMS int64) {
	t := TroubleOf(rec, index)
	if t.Kind < group.Lost {
		t.Kind, t.UnixMS = group.Holed, unixMS
	}
	t.Holes = append(t.Holes, holes...)
	setTrouble(rec, t)
}

// Lacks reports whether a seat is known not to hold the slot at offset.
func Lacks(rec *group.Record, index int, offset int64) bool {
	return slices.Contains(TroubleOf(rec, index).Holes, offset) || WrittenOff(rec, index, offset)
}

// Owed returns the slots that a seat's holder must be able to prove.
func Owed(rec *group.Record, index int, list group.List) group.List {
	if len(rec.Troubles) == 0 && len(rec.WriteOffs) == 0 {
		return list
	}
	holes := setOf(TroubleOf(rec, index).Holes)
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
	old := TroubleOf(rec, r.Index)
	holes, oldHoles := owedAmong(rec, r.Index, r.Holes), setOf(old.Holes)
	newHole := slices.ContainsFunc(holes, func(offset int64) bool { return !oldHoles[offset] })
	empty := len(holes)+rec.WriteOffs.OnShelf(r.Index) >= rec.Contents.Files
	if empty || newHole && need.Reason != Lost && r.Host != seat.Host {
		return false, nil
	}

	t := group.Trouble{Index: r.Index}
	if len(holes) > 0 {
		t = group.Trouble{Index: r.Index, Kind: group.Holed, UnixMS: need.SinceMS, Holes: holes, Former: old.Former}
		room := len(t.Former) < maxFormer || newHole // as then it may be the only one with that slot
		if seat.Host != r.Host && seat.Host != group.Vacant && room && !slices.Contains(t.Former, seat.Host) {
			t.Former = append(t.Former, seat.Host)
		}
	}
	setTrouble(rec, t)
	seat.Host = r.Host
	Fence(rec, r.Index, r.Order)
	return true, nil
}

// Fence makes sure that no shelf ordered so far can ever take the seat, which
// is what makes such a shelf safe to drop. A catalog that went back in time may
// meet an order from beyond its own version, so the order in hand is named.
func Fence(rec *group.Record, index int, order uint32) {
	rec.Version = max(rec.Version, order+1)
	rec.Seats[index].Since = rec.Version
}
