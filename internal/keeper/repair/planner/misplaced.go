package planner

import (
	"math"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// Misplaced returns a shelf to move if a group is spread less widely than the swarm's shape now allows, as
// when it was placed in a smaller swarm. Of the shelves that exceed a limit, it picks the last to be
// seated. It returns none while the group needs any other work.
func (s Swarm) Misplaced(rec *group.Record) (seats.Need, bool) {
	absent := func(seat group.Seat) bool { return !s.host(seat.Host).answering() }
	if rec.Stage != group.Indexed || len(rec.Faults) > 0 || slices.ContainsFunc(rec.Seats, absent) {
		return seats.Need{}, false
	}
	surplus := -1
	for i, seat := range rec.Seats {
		h := s.host(seat.Host).Host
		h.Newcomer = false // A newcomer stops being one without any move.
		if !s.Limits.Admits(s.Seated(rec, i), h) && (surplus < 0 || seat.Since >= rec.Seats[surplus].Since) {
			surplus = i
		}
	}
	if surplus < 0 {
		return seats.Need{}, false
	}
	return seats.Need{
		Shelf: group.ShelfID{Group: rec.ID, Index: surplus}, Holder: rec.Seats[surplus].Host, Reason: seats.Misplaced,
		SinceMS: math.MaxInt64, Bytes: rec.Contents.Span, Margin: rec.Code.N - rec.Code.K, Extant: true, // last in the queue
	}, true
}
