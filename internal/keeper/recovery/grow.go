package recovery

import (
	"cmp"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// A packing list follows its shelves. A catalog cannot know that it has all its last
// writes, so any file that k shelves can prove may have been acknowledged, and joins
// the list. To keep one that never was costs only space. Only the admin takes a file out of a list.

// extras is what one shelf has beyond its group's packing list.
type extras struct {
	Host  group.HostNum
	Shown seats.Shown
	Kept  group.List // by the host's word, or what it has proved; in any order
	// Unanswered are the slots that the host named, and gave no proof for. They count for
	// nothing. But a seat's holder is held to them, or a staller could hide behind holes.
	Unanswered group.List
	// Signed are the files on a packing list of the shelf's own, which a keeper signed
	// in a history that this catalog does not have.
	Signed group.List
	// Recovered means that the catalog may not know of every file yet, and the shelf
	// is from that time. Its files may have been acknowledged, however few shelves show them.
	Recovered bool
	// Forgotten is [catalog.Unlisted.Forgotten], whether or not the admin has given the word.
	Forgotten bool
	// Revoked means that the label's signer has been revoked, and a thief may have signed it since. Or its host was away,
	// and the catalog lost. So its files are recorded, which has them read and warned of, but it helps to list none.
	Revoked bool
	// Trashed means that it is in the trash. What it keeps has been read, in place of a proof.
	Trashed bool
	// NoList means that it is in the trash with no current keeper's list, and so may have more files than it names.
	NoList bool
}

// support is who names a file.
type support struct {
	signed  bool
	indexes []int
	hosts   []group.HostNum
}

// shelves counts no host or index twice.
func (s support) shelves() int { return min(len(s.indexes), len(s.hosts)) }

func supportsOf(shelves []extras) map[group.Place]support {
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
	return supports
}

// candidatesFor returns the files that may join a list, the best supported first: those
// that a keeper has signed for, and those that the needed number of hosts keep, at as many
// indexes. Each fits the list, but they may overlap each other.
//
// Unless it is a group's only one, a file that no keeper signed for must end by limit.
// Otherwise k liars could make the shelves too long for any host to rebuild.
func candidatesFor(rec *group.Record, list group.List, shelves []extras, needed int, limit int64) group.List {
	weights := map[group.Place]int{}
	var candidates group.List
	for p, s := range supportsOf(shelves) {
		weight := s.shelves()
		if s.signed {
			weight += rec.Code.N + 1
		}
		within := s.signed || isWithin(p, limit)
		if _, fits := list.Fit(p); fits && within && weight >= needed && p.Entry.Code == rec.Code {
			candidates, weights[p] = append(candidates, p), weight
		}
	}
	slices.SortFunc(candidates, func(a, b group.Place) int {
		return cmp.Or(cmp.Compare(weights[b], weights[a]), group.ByOffset(a, b), slices.Compare(a.Entry.Root[:], b.Entry.Root[:]))
	})
	return candidates
}

// isWithin reports whether a file ends by limit, or could be its group's only one.
func isWithin(p group.Place, limit int64) bool { return p.End() <= limit || p.Offset == 0 }

// shelvesNeeded returns how many shelves must name a file that no keeper signed for, before they are
// challenged for it. In the first grace of a recovery they must be too many to be all liars. Otherwise k liars
// that are heard first could list junk, which would keep out the true files that it overlaps.
func shelvesNeeded(code erasure.Code, early bool) int {
	if early {
		return max(code.K, code.N-code.K+1)
	}
	return code.K
}

func with[T comparable](set []T, item T) []T {
	if slices.Contains(set, item) {
		return set
	}
	return append(set, item)
}

// growList returns the files that join a list, given what its shelves have proved, and
// updates rec for them. It does no I/O.
func growList(rec *group.Record, list group.List, proved []extras, limit, unixMS int64) group.List {
	longer := slices.Clone(list)
	for _, p := range candidatesFor(rec, list, proved, rec.Code.K, limit) {
		if at, fits := longer.Fit(p); fits {
			longer = slices.Insert(longer, at, p)
		}
	}
	added := longer.Without(list)
	if len(added) == 0 {
		return nil
	}
	noteHoles(rec, added, proved, len(list) == 0, unixMS)
	notePartial(rec, added, proved)
	return added
}

// noteHoles records which seats lack the files that are being added, and who else has them.
// A group that had no files has given up its seats, so its shelves get them back.
func noteHoles(rec *group.Record, added group.List, proved []extras, wasEmpty bool, unixMS int64) {
	if len(rec.Seats) == 0 {
		rec.Seats, rec.RecoveredMS = make([]group.Seat, rec.Code.N), unixMS
	}
	var strays []extras
	holes := slices.Repeat([]group.List{added}, len(rec.Seats))
	for _, shelf := range proved {
		index := shelf.Shown.Label.Shelf.Index
		lacking := added.Without(slices.SortedFunc(slices.Values(shelf.Kept), group.ByOffset))
		helps := len(lacking) < len(added)
		if helps && wasEmpty && !shelf.Trashed && rec.Seats[index].Host == group.Vacant && shelf.Shown.Label.Assigned && rec.IndexOf(shelf.Host) < 0 {
			seats.Restore(rec, shelf.Host, shelf.Shown, nil, unixMS)
		}
		if rec.Seats[index].Host == shelf.Host {
			holes[index] = lacking.Without(shelf.Unanswered)
		} else if helps {
			strays = append(strays, shelf)
		}
		// The record now counts these slots among its files.
		rec.Uncommitted = max(0, rec.Uncommitted-added.Span()+lacking.Span())
	}
	for index, lacking := range holes {
		if len(lacking) > 0 {
			seats.AddHoles(rec, index, lacking.Offsets(), unixMS)
		}
	}
	for _, shelf := range strays {
		if index := shelf.Shown.Label.Shelf.Index; len(holes[index]) > 0 {
			seats.AddSource(rec, index, shelf.Host, unixMS)
		}
	}
}

// notePartial records the added files that some seat has not proved, and no keeper signed for.
// One that is being recovered may have been acknowledged, so it is repaired in full. But k
// hosts may have added it themselves, so no store counts on its group again.
func notePartial(rec *group.Record, added group.List, proved []extras) {
	recovered := map[group.Place]bool{}
	for _, shelf := range proved {
		for _, p := range shelf.Kept {
			recovered[p] = recovered[p] || shelf.Recovered
		}
	}
	for _, p := range partial(rec, added, proved) {
		if recovered[p] {
			rec.StopSharing()
		} else {
			rec.Partial = append(rec.Partial, p.Offset)
		}
	}
	slices.Sort(rec.Partial)
}

// partial returns those of some files that rest on the proofs of only some seats.
func partial(rec *group.Record, files group.List, proved []extras) group.List {
	provedBy, vouched := map[group.Place]group.Indexes{}, map[group.Place]bool{}
	for _, shelf := range proved {
		for _, p := range shelf.Signed {
			vouched[p] = true
		}
		if index := shelf.Shown.Label.Shelf.Index; rec.Seats[index].Host == shelf.Host {
			for _, p := range shelf.Kept {
				indexes := provedBy[p]
				indexes.Add(index)
				provedBy[p] = indexes
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(files), func(p group.Place) bool { return vouched[p] || provedBy[p].Count() == rec.Code.N })
}
