package repair

import (
	"math"
	"slices"

	"github.com/ferrowood/holdfast/internal/group"
)

// Misplaced returns the shelf to move from a group that is spread less well than
// the swarm's shape now allows, as when it was placed in a smaller one. It is the
// last seated of those that are too many, and there is none while the group
// needs any other work.
func (s Swarm) Misplaced(rec *group.Record) (Need, bool) {
	absent := func(seat group.Seat) bool { return !s.host(seat.Host).answering() }
	if rec.Stage != group.RolledUp || len(rec.Troubles) > 0 || slices.ContainsFunc(rec.Seats, absent) {
		return Need{}, false
	}
	surplus := -1
	for i, seat := range rec.Seats {
		h := s.host(seat.Host).Host
		h.Newcomer = false // time cures that
		if !s.Limits.Admits(s.Seated(rec, i), h) && (surplus < 0 || seat.Since >= rec.Seats[surplus].Since) {
			surplus = i
		}
	}
	if surplus < 0 {
		return Need{}, false
	}
	return Need{
		Shelf: group.ShelfID{Group: rec.ID, Index: surplus}, Holder: rec.Seats[surplus].Host, Reason: Misplaced,
		SinceMS: math.MaxInt64, Bytes: rec.Contents.Span, Margin: rec.Code.N - rec.Code.K, Extant: true, // so after all else
	}, true
}
