package placement

import (
	"slices"
	"time"
)

// Means is what a host says that it has, and what it is known to hold.
type Means struct {
	Free    int64 // bytes
	Up      int64 // bytes a second; zero if unknown
	Shelves int
}

// Typical returns the median disk and link, over the hosts that give them, and
// the shelves that such a link would bear if all links bore the same load.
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
	typical := Means{
		Free: median(func(m Means) int64 { return m.Free }),
		Up:   median(func(m Means) int64 { return m.Up }),
	}
	var shelves, links float64
	for _, m := range all {
		shelves, links = shelves+float64(m.Shelves), links+m.link(typical)
	}
	typical.Shelves = int(shelves / max(1, links))
	return typical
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
	return weight * m.room(typical)
}

// SlowLink reports whether a host's link is so far below the typical one that a
// storm would end by waiting for whatever it had been given to rebuild.
func (m Means) SlowLink(typical Means) bool { return m.link(typical) < 1.0/3 }

// link returns a host's link in typical ones. An unknown one is taken for typical.
func (m Means) link(typical Means) float64 {
	if m.Up <= 0 || typical.Up <= 0 {
		return 1
	}
	return min(2, float64(m.Up)/float64(typical.Up))
}

// room falls from one, for a host with its link's part of all shelves, to almost
// nothing a quarter beyond that. Under churn the oldest hosts would otherwise
// come to hold most shelves, and a storm would wait on their links alone. It is
// never zero, as a loaded host is better than none.
func (m Means) room(typical Means) float64 {
	const chance = 24 // shelves that a host may be ahead by, in a young swarm
	fair := float64(typical.Shelves) * m.link(typical)
	excess := (float64(m.Shelves) - fair) / max(fair/4, chance)
	return min(1, max(0.02, 1-excess))
}

const (
	// MaxShelf makes a group of 2 GiB at 8 of 24, and a million groups at the target.
	MaxShelf = 256 << 20
	// youngShelf keeps an empty swarm from spending a group on every few files.
	youngShelf = 2 << 20
	// leastShelf still holds a few of the smallest slots on the slowest link.
	leastShelf = 128 << 10
)

// ShelfSize returns the size at which a group is full. A shelf should rebuild
// within move, over a link of rate bytes a second (zero if unknown) that reads
// cost bytes for each one made. And a host that holds held bytes should have
// them on dozens of shelves, so that its loss is repaired by many hosts at once.
func ShelfSize(held, rate int64, cost float64, move time.Duration) int64 {
	size := min(MaxShelf, max(youngShelf, held/48))
	if rate > 0 {
		size = min(size, max(leastShelf, int64(float64(rate)*move.Seconds()/cost)))
	}
	return size
}
