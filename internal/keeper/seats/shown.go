package seats

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Shown is what a shelf says of itself, as far as that can be checked.
type Shown struct {
	Label group.Label
	// SignerRemoved means that the keeper that signed the label has since been removed,
	// and SealerRemoved the same of the seal.
	SignerRemoved, SealerRemoved bool
	// Sealed means that the shelf shows a true seal. A liar can, and have none of the slots.
	Sealed bool
	Places group.List // if sealed, the true packing list; else the host's word
	// Unlisted is what a sealed shelf keeps beyond its list, by the host's word.
	Unlisted group.List
	// Unreadable means that an error of the disk may hide more of its files.
	Unreadable bool
	// SealChosenBy is [group.Seal.ChosenBy], if it is sealed.
	SealChosenBy identity.ID
}

// Kept returns all the slots that a shelf names, by rising offset. They may overlap.
func (s Shown) Kept() group.List {
	return slices.Compact(slices.SortedStableFunc(slices.Values(slices.Concat(s.Places, s.Unlisted)), group.ByOffset))
}

// ListStands reports whether a shelf has a list that a current keeper signed, and no slot of its own contradicts.
// Only such a list is recovered without proofs. A stolen key's could name files of any size that nobody
// has, and would keep out the true files that they overlap.
func (s Shown) ListStands() bool {
	return s.Sealed && !s.SealerRemoved && !slices.ContainsFunc(s.Unlisted, s.Places.Overlaps)
}

// Lacking returns the files of a list that a shelf does not name.
func (s Shown) Lacking(list group.List) group.List { return list.Without(s.Places).Without(s.Unlisted) }

// IsSource reports whether a host is among a seat's [Holders].
func IsSource(rec *group.Record, index int, host group.HostNum) bool {
	return slices.Contains(Holders(rec, index), host)
}

// Restore gives a seat to the host whose shelf has an assignment for it, and fences the
// lower ones. The shelf is not held to the holes, which are of files that may have been
// listed in its absence.
func Restore(rec *group.Record, host group.HostNum, shelf Shown, holes []int64, unixMS int64) {
	t := group.Fault{Index: shelf.Label.Shelf.Index}
	if len(holes) > 0 {
		t.Kind, t.UnixMS, t.Holes = group.Holed, unixMS, holes
		t.ExtraSources = slices.DeleteFunc(FaultOf(rec, t.Index).ExtraSources, func(source group.HostNum) bool { return source == host })
	}
	setFault(rec, t)
	endLoss(rec, t.Index)
	MarkProved(rec, t.Index)
	seat := &rec.Seats[t.Index]
	seat.Host = host
	if !shelf.SignerRemoved { // A stolen key could have signed the highest order there is.
		seat.Since = max(seat.Since, versionAfter(rec, shelf.Label.Order))
		rec.Version = max(rec.Version, seat.Since)
	}
}

// MarkProved records that a seat no longer rests on its label alone.
func MarkProved(rec *group.Record, index int) {
	if rec.Unproved.Remove(index); rec.Unproved.Count() == 0 {
		rec.Unproved = nil
	}
}

// AddSource makes a source of a stray, and puts its seat in doubt if it was not.
// Neither shelf can then be dropped until the seat has one that is whole. There
// is always room, as each stray has a label that a keeper signed.
func AddSource(rec *group.Record, index int, stray group.HostNum, unixMS int64) {
	if FaultOf(rec, index).Kind < group.Holed {
		AddHoles(rec, index, nil, unixMS)
	}
	if t := FaultOf(rec, index); !IsSource(rec, index, stray) {
		t.ExtraSources = append(t.ExtraSources, stray)
		setFault(rec, t)
	}
}
