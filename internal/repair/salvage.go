package repair

import (
	"cmp"
	"slices"

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/group"
)

// Salvage is what the shelves of an open group show beyond its committed
// entries. A catalog cannot know that it has all its last writes, so a group
// whose keeper has died is sealed with every file that may have been
// acknowledged. To keep one that never was costs only space.
type Salvage struct {
	Extra group.List
	Holes map[int][]int64 // by seat, the extra slots that it did not show
	// Certain is set when the shelves still unheard could not change Extra.
	Certain bool
}

// farthest is the highest offset believed of fewer than k shelves. A liar could
// otherwise make a group's shelves too long for any host to take.
const farthest = 256 << 20

// Salvaged weighs the slots found on those of a group's shelves that answered,
// by seat. An acknowledged file was on all n, and is promised while k keep it.
//
// Where the catalog is known to have lost writes, even the remains of a file are
// kept. It is then reported lost, rather than never stored, and comes back if
// its other hosts do. Two shelves must show it, or any one liar could invent it.
func Salvaged(code erasure.Code, committed group.List, found map[int]group.List, lostHistory bool) Salvage {
	seen := map[group.Place][]int{}
	for index, list := range found {
		for _, p := range list {
			if p.Entry.Code == code && !slices.Contains(seen[p], index) {
				seen[p] = append(seen[p], index)
			}
		}
	}
	unheard := code.N - len(found)
	var candidates group.List
	for p, seats := range seen {
		doubtful := len(seats)+unheard >= code.K || lostHistory && len(seats) >= 2
		if len(seats) >= code.K || doubtful && p.Offset <= farthest {
			candidates = append(candidates, p)
		}
	}
	// Only liars make places overlap. The better witnessed one wins.
	slices.SortFunc(candidates, func(a, b group.Place) int {
		return cmp.Or(cmp.Compare(len(seen[b]), len(seen[a])), cmp.Compare(a.Offset, b.Offset), slices.Compare(a.Entry.Root[:], b.Entry.Root[:]))
	})

	s := Salvage{Holes: map[int][]int64{}, Certain: unheard < code.K}
	taken := slices.Clone(committed)
	for _, p := range candidates {
		at, free := room(taken, p)
		if !free || len(taken) == group.MaxFiles {
			continue
		}
		taken, s.Extra = slices.Insert(taken, at, p), append(s.Extra, p)
		s.Certain = s.Certain && (len(seen[p]) >= code.K || lostHistory && len(seen[p]) >= 2)
		for index := range code.N {
			if !slices.Contains(seen[p], index) {
				s.Holes[index] = append(s.Holes[index], p.Offset)
			}
		}
	}
	slices.SortFunc(s.Extra, func(a, b group.Place) int { return cmp.Compare(a.Offset, b.Offset) })
	return s
}

// room returns where p belongs in list, and whether it overlaps nothing there.
func room(list group.List, p group.Place) (int, bool) {
	at, _ := slices.BinarySearchFunc(list, p.Offset, func(q group.Place, offset int64) int { return cmp.Compare(q.Offset, offset) })
	return at, (at == 0 || list[at-1].End() <= p.Offset) && (at == len(list) || p.End() <= list[at].Offset)
}
