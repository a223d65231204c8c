package model

import (
	"math/rand/v2"

	"github.com/ferrowood/holdfast/internal/drill/harddisk"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// levellingProofs is how often a levelled shelf is challenged whole: at its move, and by the keeper and the old holder at the handover.
const levellingProofs = 3

// levelSeats is a turn of levelling. Its moves take no time, but the next step's disks pay for them.
func (w *world) levelSeats(rng *rand.Rand) {
	if w.now-w.earlyAt < w.deadline.Grace() {
		return
	}
	for _, h := range w.hosts {
		if h != nil {
			w.countSeats(h)
		}
	}
	w.turns++
	proofs := harddisk.Usual.Time(levellingProofs*w.Disks.ProofSeeks*float64(w.Files), 0).Seconds()
	for _, k := range w.keepers {
		swarm := w.swarm
		swarm.Planner, swarm.Planners = k.number, w.Keepers
		swarm.Group = func(id group.ID) (*group.Record, bool) {
			g := &w.groups[numberOf(id)]
			return &g.Record, numberOf(id)%w.Keepers == k.number && g.moving == 0
		}
		for _, moves := range swarm.Levelling(rng, w.turns, w.standbysToSeat) {
			for _, mv := range moves {
				s, to := seatOf(mv.Shelf), w.hosts[mv.To]
				if g := &w.groups[s.group()]; to.up() && w.hosts[mv.Holder].up() && g.dropped&s.bit() == 0 && swarm.LevellingMove(&g.Record, s.index(), to.num) != nil {
					g.Version++
					g.Seats[s.index()] = group.Seat{Host: to.num, Since: g.Version}
					w.links[to.num].written += float64(w.ShelfSize) + proofs/w.costs.write
					w.takeBack(s, w.hosts[mv.Holder], to)
				}
			}
		}
	}
}

func (w *world) countSeats(h *host) {
	seen := &w.swarm.Hosts[h.num]
	seen.Seats, seen.Surplus = h.held, w.means(h).Surplus(h.held, w.typicals[h.side.Number])
}

func (w *world) standbysToSeat(num group.HostNum) (shelves []group.ShelfID) {
	if h := w.hosts[num]; w.now-h.backAt >= w.deadline.LevelAfter() && h.vice == admits {
		for s, at := range h.trash.since {
			if at != 0 {
				shelves = append(shelves, group.ShelfID{Group: w.groups[s.group()].ID, Index: s.index()})
			}
		}
	}
	return shelves
}

// takeBack has a seat's holder and its standby change places.
func (w *world) takeBack(s seat, from, to *host) {
	if w.measuring() {
		w.report.Levelled++
	}
	w.trace(GaveWay, from, s)
	w.displace(from, s)
	w.untrash(to, s)
	w.hold(from, -1)
	w.give(s, to)
	w.countSeats(from)
	w.countSeats(to)
	w.stir(from)
	w.stir(to)
}
