package planner

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// Misplaced returns a shelf to move if a group has more seats on one machine than the swarm now allows, as
// when it was placed in a smaller swarm. Of those shelves it picks the last to be seated. It returns none
// while the group needs any other work. Regions do not count: a label is a host's own word, and other
// hosts' labels must not take a good shelf away.
func (s Swarm) Misplaced(rec *group.Record) (seats.Need, bool) {
	if !s.isAtRest(rec) {
		return seats.Need{}, false
	}
	surplus, onMachine := -1, make(map[string]int, len(rec.Seats))
	for _, seat := range rec.Seats {
		onMachine[s.host(seat.Host).Machine]++
	}
	most := s.LimitsOf(rec.Code).PerMachine
	for i, seat := range rec.Seats {
		if onMachine[s.host(seat.Host).Machine] > most && (surplus < 0 || seat.Since >= rec.Seats[surplus].Since) {
			surplus = i
		}
	}
	if surplus < 0 {
		return seats.Need{}, false
	}
	return needToMove(rec, surplus, seats.Misplaced), true
}

// isAtRest reports whether a group is closed, has no fault, and has all of its holders in reach.
func (s Swarm) isAtRest(rec *group.Record) bool {
	absent := func(seat group.Seat) bool { return !s.host(seat.Host).answering() || s.host(seat.Host).OutOfReach }
	return rec.Stage == group.Indexed && len(rec.Faults) == 0 && !slices.ContainsFunc(rec.Seats, absent)
}
