package planner

import (
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// A standby is a shelf that lost its seat only by absence or slowness, and that its host still has. To seat it is a
// move like any other, under the same rules of placement and with the same proof, but there is nothing to send. So it
// is asked before any host is drawn, and needs neither room nor a free link.
//
// A host can arrange to be a standby, so it must not be able to hold the seat's repair up. Its move counts on the
// seat's clock like any first move, and is late after the time that its host needs to read its own disk.

// maxStandbysAtOnce is how many moves a host may have from one planner before its further standbys wait for those to end.
const maxStandbysAtOnce = untestedMoves

// standby returns the move that seats one of the shelf's standbys under some limits. wait means that one will
// soon be free, which is worth waiting for until the seat's first step.
func (s *search) standby(limits placement.Limits) (mv *Move, wait bool) {
	need := s.need
	if s.Standbys == nil || s.rec.Redraw.Due.Has(need.Shelf.Index) { // Only a new draw is safe from a thief.
		return nil, false
	}
	for _, num := range s.Standbys(need.Shelf) {
		if h := s.host(num); !s.mayTakeBack(h) || !limits.Admits(s.seated, h.Host) {
			continue
		} else if s.rebuilders[num].moves < maxStandbysAtOnce && !s.now.Before(s.retryStandbyAt) {
			return &Move{Need: need, To: num, Limits: limits, Standby: true}, false
		}
		wait = !s.extra && s.steps == 0
	}
	return nil, wait
}

// mayTakeBack reports whether a host is as good a place for the shelf as one that would be drawn first. How its rebuilds
// have gone does not count, since it has nothing to fetch, and the absence that made it a standby fails those too.
func (s *search) mayTakeBack(h *Host) bool {
	if s.need.Reason == seats.Misplaced && h.Newcomer || s.tried(h.Num) {
		return false
	}
	return h.answering() && !h.Unwritable && !h.BanWaits && s.mayComplete(h) && s.wellPlaced(h.Host)
}
