package repair

import (
	"cmp"
	"slices"

	"github.com/ferrowood/holdfast/internal/group"
)

// Shown is what a shelf says of itself, as far as that can be checked. It is all
// that a catalog that has lost its own record of a seat has to go by.
type Shown struct {
	Label group.Label
	// SignerRemoved means that the keeper that signed the label has since been removed,
	// and SealerRemoved the same of the seal.
	SignerRemoved, SealerRemoved bool
	// An honest host seals a rebuilt shelf only once it has its seat. But the seal
	// comes with the order, so a liar can show it, and have none of the slots.
	Sealed bool
	Places group.List // if sealed, the true packing list; else the host's word
	// Unlisted is what a sealed shelf keeps beyond its list, by the host's word.
	Unlisted group.List
	// Unproved means that it has more slots, of stores that cannot have been acknowledged.
	Unproved bool
}

// Kept returns all the slots that a shelf names, by rising offset. They may overlap.
func (s Shown) Kept() group.List {
	return slices.Compact(slices.SortedStableFunc(slices.Values(slices.Concat(s.Places, s.Unlisted)), group.ByOffset))
}

// Lacking returns the files of a list that a shelf does not name.
func (s Shown) Lacking(list group.List) group.List { return list.Without(s.Places).Without(s.Unlisted) }

// Supersedes reports whether s has a better claim to a seat than the shelf in it.
// Once the hosts have all been heard a sealed shelf stays, since the catalog may
// have moved on from what a latecomer remembers.
func (s Shown) Supersedes(seated Shown, allHeard bool) bool {
	more, later := cmp.Compare(len(s.Places), len(seated.Places)), s.Label.Compare(seated.Label)
	switch {
	case s.Sealed != seated.Sealed:
		return s.Sealed
	case s.Sealed:
		return !allHeard && cmp.Or(more, later) > 0
	}
	// The later of these was made in case the earlier was lost, and it was not.
	return cmp.Or(more, -later) > 0
}

// MayReclaim reports whether the record leaves a host free to take a seat with a label.
func MayReclaim(rec *group.Record, host group.HostNum, label group.Label) bool {
	index := label.Shelf.Index
	return index < len(rec.Seats) && label.Order >= rec.Seats[index].Since && rec.IndexOf(host) < 0
}

// Reclaim seats a host on the strength of its label. It fences only earlier
// orders, as a still later shelf may turn up, and none at all for a shelf that
// may never have had the seat. The shelf is not held to the holes, which are of
// files that may have been listed in its absence.
func Reclaim(rec *group.Record, host group.HostNum, shelf Shown, holes []int64, unixMS int64) {
	label := shelf.Label
	seat := &rec.Seats[label.Shelf.Index]
	rec.Version = max(rec.Version, label.Order+1)
	t := group.Trouble{Index: label.Shelf.Index}
	if len(holes) > 0 {
		t.Kind, t.UnixMS, t.Holes = group.Holed, unixMS, holes
		t.Former = slices.DeleteFunc(TroubleOf(rec, t.Index).Former, func(former group.HostNum) bool { return former == host })
	}
	setTrouble(rec, t)
	if seat.Host = host; shelf.Sealed {
		seat.Since = max(seat.Since, label.Order+1)
	}
}

// Dispute makes a source of a stray, and puts its seat in doubt if it was not.
// Neither shelf can then be dropped until the seat has one that is whole. There
// is always room, as each stray has a label that a keeper signed.
func Dispute(rec *group.Record, index int, stray group.HostNum, unixMS int64) {
	if TroubleOf(rec, index).Kind < group.Holed {
		Doubt(rec, index, nil, unixMS)
	}
	if t := TroubleOf(rec, index); !IsSource(rec, index, stray) {
		t.Former = append(t.Former, stray)
		setTrouble(rec, t)
	}
}

// IsSource reports whether a host is among a seat's [Holders].
func IsSource(rec *group.Record, index int, host group.HostNum) bool {
	return slices.Contains(Holders(rec, index), host)
}

// MayFill reports whether a stray may have slots that its seat lacks. If the seat's
// holder has gone it may be the last of its index, as that one may have been a liar.
// It needs no seal for that: the shelf of a move that was called off has none.
func MayFill(rec *group.Record, stray Shown, holderGone bool) bool {
	t := TroubleOf(rec, stray.Label.Shelf.Index)
	return (stray.Sealed || len(stray.Kept()) > 0) && (holderGone || t.Kind == group.Lost) ||
		slices.ContainsFunc(stray.Kept(), func(p group.Place) bool { return slices.Contains(t.Holes, p.Offset) })
}
