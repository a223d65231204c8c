package locate

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func isLocationOf(cid slot.ContentID, loc api.Location) bool {
	return loc.Place.Entry.CID == cid && loc.Place.Entry.Validate() == nil
}

// Covers reports whether loc is the same place as old, and has no source that old lacked or had only as silent.
func Covers(old, loc api.Location) bool {
	if old.Group != loc.Group || old.Place != loc.Place {
		return false
	}
	for _, source := range loc.Sources {
		same := func(o api.Source) bool {
			return o.Index == source.Index && o.Peer == source.Peer && (source.Silent || !o.Silent)
		}
		if !slices.ContainsFunc(old.Sources, same) {
			return false
		}
	}
	return true
}

func soundSources(loc api.Location) (n int) {
	for _, source := range loc.Sources {
		if !source.Doubtful {
			n++
		}
	}
	return n
}

// pool returns one location for each root that several of some locations have, with the sources of them all.
// Where a place comes twice, the later one counts.
func pool(locations []api.Location) (pooled []api.Location) {
	seen, at := map[group.Spot]bool{}, map[slot.Entry]int{}
	for _, loc := range slices.Backward(locations) {
		spot := group.Spot{Group: loc.Group, Offset: loc.Place.Offset}
		if i, again := at[loc.Place.Entry]; seen[spot] || isPooled(loc) {
			continue
		} else if again {
			pooled[i].Sources = api.Pool(pooled[i].Sources, []api.OtherCopies{asCopyOf(pooled[i], loc)})
		} else {
			at[loc.Place.Entry], pooled = len(pooled), append(pooled, loc)
		}
		seen[spot] = true
	}
	return slices.DeleteFunc(pooled, func(loc api.Location) bool { return !isPooled(loc) })
}

// asCopyOf returns another copy of a location's entry, for [api.Pool].
func asCopyOf(loc, other api.Location) api.OtherCopies {
	return api.OtherCopies{At: api.Elsewhere{Group: other.Group, Offsets: [][2]int64{{loc.Place.Offset, other.Place.Offset}}}, Sources: other.Sources}
}

func isPooled(loc api.Location) bool {
	return slices.ContainsFunc(loc.Sources, api.Source.Pooled)
}
