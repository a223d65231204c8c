package placement

import (
	"cmp"
	"slices"
	"time"
)

// Means is what a host says that it has, and what is known of it.
type Means struct {
	Free     int64 // bytes
	Up, Down int64 // bytes a second; zero if unknown
	Shelves  int   // that have files, and so have been proved
	Spares   int   // groups of which it has a shelf with no seat
	Siblings int   // other hosts on its machine
	Newcomer bool
	Side     uint8 // its number
}

// part is how much of its machine a host is.
func (m Means) part() float64 { return 1 / float64(1+m.Siblings) }

// A voice is how much a host counts for in a median. Keys are free, so none counts keys.
type voice func(Means) float64

func byShelves(m Means) float64 { return float64(m.Shelves) }

// byMachines gives each machine one voice, and none to newcomers if there are older hosts.
func byMachines(all []Means) voice {
	older := slices.ContainsFunc(all, func(m Means) bool { return !m.Newcomer })
	return func(m Means) float64 {
		if older && m.Newcomer {
			return 0
		}
		return m.part()
	}
}

// median is over the hosts that give the figure. But over two fifths of all voices must be at or below it,
// which is more than newcomers can have, or a few could set it while the rest give none. Else it is zero, for unknown.
func median(all []Means, voice voice, figure func(Means) int64) int64 {
	type vote struct {
		figure int64
		voice  float64
	}
	var voices, given, below float64
	votes := make([]vote, 0, len(all))
	for _, m := range all {
		v := vote{figure(m), voice(m)}
		if voices += v.voice; v.figure > 0 && v.voice > 0 {
			votes, given = append(votes, v), given+v.voice
		}
	}
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(a.figure, b.figure) })
	for _, v := range votes {
		if below += v.voice; 2*below > given+rounding && 5*below > 2*voices {
			return v.figure
		}
	}
	return 0
}

func free(m Means) int64 { return m.Free }
func up(m Means) int64   { return m.Up }

// Link returns the link of the host of a typical shelf, or zero if that is unknown, as in a swarm that holds nothing.
func Link(all []Means) int64 { return median(all, byShelves, up) }

// DownLink is [Link] for what a host can receive. Stores are paced by it from the
// first, so in a swarm that holds nothing it goes by machines.
func DownLink(all []Means) int64 {
	by := voice(byShelves)
	if !slices.ContainsFunc(all, func(m Means) bool { return m.Shelves > 0 }) {
		by = byMachines(all)
	}
	return median(all, by, func(m Means) int64 { return m.Down })
}

// Typical returns the disk and link against which hosts are weighed, and the shelves that a
// machine with such a link would bear if all that hold any bore the same load.
//
// A boast that became typical would take every honest host's weight away. So each figure is
// the lower of two medians, and to raise it takes most of the shelves and most of the machines.
// While no shelf has been proved both are unknown, and all machines weigh the same.
func Typical(all []Means) Means {
	machines := byMachines(all)
	typical := Means{
		Free: min(median(all, byShelves, free), median(all, machines, free)),
		Up:   min(median(all, byShelves, up), median(all, machines, up)),
	}
	var shelves, links float64
	for _, m := range all {
		if m.Shelves > 0 {
			shelves, links = shelves+float64(m.Shelves), links+m.link(typical)*m.part()
		}
	}
	if links > 0 {
		typical.Shelves = int(shelves / links)
	}
	return typical
}

// Weigh returns a host's share of new shelves, where a typical machine's is one.
// The scarcer of its disk and its link decides, since a shelf that cannot be
// served is no use. A boast earns at most double, and more keys on a machine earn nothing.
func Weigh(m, typical Means) float64 {
	if m.Free <= 0 {
		return 0
	}
	weight := 1.0
	if typical.Free > 0 {
		weight = min(2, float64(m.Free)/float64(typical.Free))
	}
	if m.Up > 0 && typical.Up > 0 {
		weight = min(weight, float64(m.Up)/float64(typical.Up))
	}
	return weight * m.part() * m.room(typical)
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

const (
	// MaxShelf is what the target's links move in 43 s, and gives it 600,000 groups. Quicker links do not make hard disks quicker,
	// and k liars can make a shelf twice as long as this, so a network that wants larger ones must say so.
	MaxShelf = 512 << 20
	// plainShelf is the size for links that are unknown, and the most for those that need a whole move for it.
	plainShelf = 256 << 20
	// youngShelf keeps an empty swarm from spending a group on every few files.
	youngShelf = 2 << 20
	// leastShelf still holds a few of the smallest slots on the slowest link.
	leastShelf = 128 << 10
)

// ShelfSize returns the size at which a group is full. A shelf should rebuild in half
// of a move, or if it is small within one, over a link of rate bytes a second (zero if unknown) that reads
// cost bytes for each one made. And a host that holds held bytes should have
// them on dozens of shelves, so that its loss is repaired by many hosts at once.
func ShelfSize(held, rate int64, cost float64, move time.Duration) int64 {
	byLink := float64(plainShelf)
	if rate > 0 {
		inAMove := float64(rate) * move.Seconds() / cost
		byLink = min(MaxShelf, max(leastShelf, min(plainShelf, inAMove), inAMove/2))
	}
	return min(int64(byLink), max(youngShelf, held/48))
}
