package placement

import (
	"slices"
	"time"
)

// Means is what a host says that it has.
type Means struct {
	Free int64 // bytes
	Up   int64 // bytes a second; zero if unknown
}

// Typical returns the median of each figure, over the hosts that give one.
func Typical(all []Means) Means {
	median := func(figure func(Means) int64) int64 {
		var known []int64
		for _, m := range all {
			if v := figure(m); v > 0 {
				known = append(known, v)
			}
		}
		if len(known) == 0 {
			return 0
		}
		slices.Sort(known)
		return known[len(known)/2]
	}
	return Means{
		Free: median(func(m Means) int64 { return m.Free }),
		Up:   median(func(m Means) int64 { return m.Up }),
	}
}

// Weigh returns a host's share of new shelves, where a typical host's is one.
// The scarcer of its disk and its link decides, since a shelf that cannot be
// served is no use. A boast earns at most double.
func Weigh(m, typical Means) float64 {
	if m.Free <= 0 {
		return 0
	}
	weight := min(2, float64(m.Free)/float64(typical.Free))
	if m.Up > 0 {
		weight = min(weight, float64(m.Up)/float64(typical.Up))
	}
	return weight
}

const (
	// maxShelf makes a group of 2 GiB at 8 of 24, and a million groups at the target.
	maxShelf = 256 << 20
	// youngShelf keeps an empty swarm from spending a group on every few files.
	youngShelf = 2 << 20
	// leastShelf still holds a few of the smallest slots on the slowest link.
	leastShelf = 128 << 10
)

// ShelfSize returns the size at which a group is full. A shelf should rebuild
// within move, over a link of rate bytes a second (zero if unknown) that reads
// cost bytes for each one made. And a host that holds held bytes should have
// them on dozens of shelves, so that its loss is mended by many hosts at once.
func ShelfSize(held, rate int64, cost float64, move time.Duration) int64 {
	size := min(maxShelf, max(youngShelf, held/48))
	if rate > 0 {
		size = min(size, max(leastShelf, int64(float64(rate)*move.Seconds()/cost)))
	}
	return size
}
