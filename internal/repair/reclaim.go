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
	// An honest host seals a rebuilt shelf only once it has its seat. But the seal
	// comes with the order, so a liar can show it, and have none of the slots.
	Sealed bool
	Places group.List // if sealed, the true packing list; else the host's word
	// Unproved means that it has more slots, of stores that cannot have been acknowledged.
	Unproved bool
}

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
// may never have had the seat.
func Reclaim(rec *group.Record, host group.HostNum, shelf Shown) {
	label := shelf.Label
	seat := &rec.Seats[label.Shelf.Index]
	rec.Version = max(rec.Version, label.Order+1)
	if seat.Host != group.Vacant {
		setTrouble(rec, group.Trouble{Index: label.Shelf.Index})
	}
	if seat.Host = host; shelf.Sealed {
		seat.Since = max(seat.Since, label.Order+1)
	}
}

// Dispute puts a seat in doubt, and makes a source of the stray that claims it.
// Neither shelf can then be dropped until the seat has one that is whole. There
// is always room, as each claim takes a label that a keeper signed.
func Dispute(rec *group.Record, index int, stray group.HostNum, unixMS int64) {
	Doubt(rec, index, nil, unixMS)
	if t := TroubleOf(rec, index); !slices.Contains(Holders(rec, index), stray) {
		t.Former = append(t.Former, stray)
		setTrouble(rec, t)
	}
}

// MayFill reports whether a host's stray may have slots that its seat lacks, and
// could be added to the seat's former holders.
func MayFill(rec *group.Record, host group.HostNum, stray Shown) bool {
	t := TroubleOf(rec, stray.Label.Shelf.Index)
	fills := stray.Sealed && t.Kind == group.Lost ||
		slices.ContainsFunc(stray.Places, func(p group.Place) bool { return slices.Contains(t.Holes, p.Offset) })
	return fills && len(t.Former) < maxFormer && !slices.Contains(t.Former, host)
}

// AddFormer has what a seat lacks sought on such a stray too.
func AddFormer(rec *group.Record, host group.HostNum, stray Shown) {
	if t := TroubleOf(rec, stray.Label.Shelf.Index); MayFill(rec, host, stray) {
		t.Former = append(t.Former, host)
		setTrouble(rec, t)
	}
}
