package repair

import (
	"cmp"
	"slices"

	"github.com/ferrowood/holdfast/internal/group"
)

// A packing list follows its shelves. A catalog cannot know that it has all its last
// writes, so any file that k shelves can prove may have been acknowledged, and joins
// the list. To keep one that never was costs only space. No file ever leaves a list.

// Extras is what one shelf has beyond its group's packing list.
type Extras struct {
	Host  group.HostNum
	Shown Shown
	Kept  group.List // by the host's word, or what it has proved; in any order
	// Unanswered are those that it said it keeps, and gave no answer for. They count for
	// nothing. But a seat's holder is held to them, or a staller could hide behind holes.
	Unanswered group.List
	// Signed are the files on a packing list of the shelf's own, which a keeper signed
	// in a history that this catalog does not have.
	Signed group.List
	// Recovered means that the catalog is still finding out what it has lost, and the shelf
	// is from that time. Its files may have been acknowledged, however few shelves show them.
	Recovered bool
}

// Candidates returns the files that may join a list, the best supported first: those
// that a keeper has signed for, and those that k hosts keep at k indexes. Each fits
// the list, but they may overlap each other.
//
// Unless it is a group's only one, a file that no keeper signed for must end by limit.
// Otherwise k liars could make the shelves too long for any host to rebuild.
func Candidates(rec *group.Record, list group.List, shelves []Extras, limit int64) group.List {
	type support struct {
		signed  bool
		indexes []int
		hosts   []group.HostNum
	}
	supports := map[group.Place]support{}
	for _, shelf := range shelves {
		for _, p := range shelf.Kept {
			s := supports[p]
			s.indexes, s.hosts = with(s.indexes, shelf.Shown.Label.Shelf.Index), with(s.hosts, shelf.Host)
			supports[p] = s
		}
		for _, p := range shelf.Signed {
			s := supports[p]
			s.signed = true
			supports[p] = s
		}
	}
	weights := map[group.Place]int{}
	var candidates group.List
	for p, s := range supports {
		weight := min(len(s.indexes), len(s.hosts))
		if s.signed {
			weight += rec.Code.N + 1
		}
		within := s.signed || p.End() <= limit || p.Offset == 0
		if _, fits := list.Fit(p); fits && within && weight >= rec.Code.K && p.Entry.Code == rec.Code {
			candidates, weights[p] = append(candidates, p), weight
		}
	}
	slices.SortFunc(candidates, func(a, b group.Place) int {
		return cmp.Or(cmp.Compare(weights[b], weights[a]), group.ByOffset(a, b), slices.Compare(a.Entry.Root[:], b.Entry.Root[:]))
	})
	return candidates
}

func with[T comparable](set []T, item T) []T {
	if slices.Contains(set, item) {
		return set
	}
	return append(set, item)
}

// Grow returns the files that join a list, given what its shelves have proved. In rec,
// each seat gets a hole for those of them that its holder lacks or has failed, and any other
// shelf that has proved one becomes a source for the hole. A file that some seat has not
// proved is recorded as partial, unless a keeper signed for it or it is being recovered.
func Grow(rec *group.Record, list group.List, proved []Extras, limit, unixMS int64) group.List {
	longer := slices.Clone(list)
	for _, p := range Candidates(rec, list, proved, limit) {
		if at, fits := longer.Fit(p); fits {
			longer = slices.Insert(longer, at, p)
		}
	}
	added := longer.Without(list)
	if len(added) == 0 {
		return nil
	}
	if len(rec.Seats) == 0 { // it was sealed empty
		rec.Seats = make([]group.Seat, rec.Code.N)
	}
	var others []Extras
	holes := slices.Repeat([]group.List{added}, len(rec.Seats))
	for _, shelf := range proved {
		index := shelf.Shown.Label.Shelf.Index
		lacking := added.Without(slices.SortedFunc(slices.Values(shelf.Kept), group.ByOffset))
		helps := len(lacking) < len(added)
		if helps && len(list) == 0 && rec.Seats[index].Host == group.Vacant && MayReclaim(rec, shelf.Host, shelf.Shown.Label) {
			Reclaim(rec, shelf.Host, shelf.Shown, nil, unixMS)
		}
		if rec.Seats[index].Host == shelf.Host {
			holes[index] = lacking.Without(shelf.Unanswered)
		} else if helps {
			others = append(others, shelf)
		}
		// The record now counts them among its files.
		rec.Uncommitted = max(0, rec.Uncommitted-added.Span()+lacking.Span())
	}
	for index, lacking := range holes {
		if len(lacking) > 0 {
			Doubt(rec, index, lacking.Offsets(), unixMS)
		}
	}
	for _, shelf := range others {
		if index := shelf.Shown.Label.Shelf.Index; len(holes[index]) > 0 {
			Dispute(rec, index, shelf.Host, unixMS)
		}
	}
	rec.Partial = slices.Sorted(slices.Values(append(rec.Partial, partial(rec, added, proved).Offsets()...)))
	return added
}

// partial returns those of some files that rest on the proofs of only some seats.
func partial(rec *group.Record, files group.List, proved []Extras) group.List {
	seats, vouched := map[group.Place]group.Indexes{}, map[group.Place]bool{}
	for _, shelf := range proved {
		for _, p := range shelf.Signed {
			vouched[p] = true
		}
		for _, p := range shelf.Kept {
			vouched[p] = vouched[p] || shelf.Recovered
		}
		if index := shelf.Shown.Label.Shelf.Index; rec.Seats[index].Host == shelf.Host {
			for _, p := range shelf.Kept {
				indexes := seats[p]
				indexes.Add(index)
				seats[p] = indexes
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(files), func(p group.Place) bool { return vouched[p] || seats[p].Count() == rec.Code.N })
}

// PartialWithHoles reports whether a file is partial, and some seat still lacks it.
func PartialWithHoles(rec *group.Record, offset int64) bool {
	return rec.IsPartial(offset) && slices.ContainsFunc(rec.Troubles, func(t group.Trouble) bool { return slices.Contains(t.Holes, offset) })
}

// OnlyPartialHoles reports whether a seat has known holes, and all are of partial files.
func OnlyPartialHoles(rec *group.Record, index int) bool {
	holes := TroubleOf(rec, index).Holes
	return len(holes) > 0 && !slices.ContainsFunc(holes, func(offset int64) bool { return !rec.IsPartial(offset) })
}
