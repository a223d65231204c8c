package placement

import "github.com/ferrowood/holdfast/internal/format/identity"

// A storm waits for the hosts that hold most for their links, and under churn the oldest would come to hold most
// shelves. So a host's weight ends just past its link's part of them, and new shelves go to the emptier hosts.
// journal/hosts-filled-level.md has the figures.

const (
	// chance is the shelves that a host may be ahead by, in a young swarm.
	chance = 24
	// leeway is the same in a full one, as a share of its part.
	leeway = 1.0 / 32
	// leastRoom is the weight that is left there. It is never zero, as a loaded host is better than none.
	leastRoom = 0.001
)

// Load is the shelves of a host or a machine, beside its links' part of them all.
type Load struct{ Shelves, Part float64 }

// room falls from one, up to the part, to almost nothing a little beyond it. It goes on falling, since
// the emptier hosts are often busy, and what they cannot take should still pass over the fullest.
func (l Load) room() float64 {
	beyond := max(1, l.Shelves/(l.Part+chance))
	return min(1, max(leastRoom/(beyond*beyond*beyond*beyond), 1-(l.Shelves-l.Part)/max(l.Part*leeway, chance)))
}

// With adds a host's seats to its machine's load.
func (l Load) With(m, typical Means) Load {
	return Load{l.Shelves + float64(m.Shelves), l.Part + float64(typical.Shelves)*m.link(typical)*m.part()}
}

// OfMachine returns the factor by which a machine's load lowers the weight of each of several hosts on it. Each may
// be ahead by [chance], so without this a machine could go on drawing shelves by making keys.
func (l Load) OfMachine() float64 { return Load{l.Shelves - chance, l.Part}.room() }

// room counts a host's spares against it, since they take their seats back with no draw. They are no part of what is
// typical, so a host that invents some lowers only its own weight.
func (m Means) room(typical Means) float64 {
	return Load{Shelves: float64(m.Spares)}.With(m, typical).room()
}

// Typicals has what [Typical] returns, for each side by its number. Guests go by number zero,
// so none is filled beyond the invited hosts.
type Typicals [1 + identity.MaxSides]Means

// BySide gives a higher level of their own to the sides whose hosts are too few for the seats that only they may have.
// The others share the rest. Otherwise all of a small side's hosts would count as full, and the oldest would hold most.
func BySide(all []Means, typical Means, seatsOf func(side uint8) int64) (bySide Typicals) {
	var held, links [len(bySide)]float64
	var shared, sharedLinks float64
	for _, m := range all {
		if shelves, link := float64(m.Shelves), m.link(typical)*m.part(); shelves > 0 {
			held[m.Side], links[m.Side] = held[m.Side]+shelves, links[m.Side]+link
			shared, sharedLinks = shared+shelves, sharedLinks+link
		}
	}
	var ownLevel [len(bySide)]bool
	for again := true; again; { // Each side that is set apart lowers the level of the rest.
		again = false
		for side := 1; side < len(bySide); side++ {
			if ownLevel[side] || links[side] == 0 || sharedLinks-links[side] < rounding {
				continue
			}
			if own := min(held[side], float64(seatsOf(uint8(side)))); own/links[side] > shared/sharedLinks {
				bySide[side], ownLevel[side], again = typical, true, true
				shared, sharedLinks = shared-own, sharedLinks-links[side]
				bySide[side].Shelves, typical.Shelves = int(own/links[side]), int(shared/sharedLinks)
			}
		}
	}
	for side := range bySide {
		if !ownLevel[side] {
			bySide[side] = typical
		}
	}
	return bySide
}

// Surplus returns by what share of the level a machine's seats are above its part, or below it if that is negative. It is zero
// for a machine that is near its part, so one that takes seats until it is no longer below does not become one that gives them.
//
// A link is its host's own word, so it can only bring the surplus nearer to zero. No boast earns a seat, and no modesty sheds one.
func (m Means) Surplus(seats int, typical Means) float64 {
	level, link := float64(max(1, typical.Shelves)), m.link(typical)
	over := float64(seats) - level*max(1, link)
	under := float64(seats) - level*min(1, link)*nearPart + MostTakenBack
	return (max(0, over) + min(0, under)) / level
}

const (
	// MostTakenBack is how many seats a host's standbys may take back before its seats are counted again.
	MostTakenBack = 4
	// nearPart is the share of its part at which a machine takes no more back. From 0.8 to 1, homes admit the same.
	nearPart = 0.9
)
