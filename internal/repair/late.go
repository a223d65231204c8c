package repair

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/group"
)

// A rebuild's progress is only its host's word, and a keeper waits half the deadline
// before it gives up on one, since its sources may be the cause. So a lost shelf
// does not depend on that wait: once a move is late another host begins beside it,
// and whichever passes its first proof first has the seat.

// lateAfter is how many moves' time the smallest shelf gets.
const lateAfter = 2

// isLate reports whether a move has had its time. That does not begin in a storm, or
// before the seat is lost. No move is late while a second would crowd its sources.
func (r *round) isLate(mv *Move, need Need) bool {
	if r.storm || need.Reason != Lost {
		mv.began = r.now
	}
	took := r.now.Sub(mv.began)
	if took <= lateAfter*r.deadline.Move() || mv.To == mv.Holder || r.Link == 0 {
		return false
	}
	rec, ok := r.Group(need.Shelf.Group)
	return ok && r.QuickSources(rec) > rec.Code.K && took > Floor(rec.Code, need.Bytes, r.Link/sharing)
}

// beside returns a move to start beside one that is under way, or nil if that one is
// not late or no other host can try. The late host is backed off as if it had failed.
func (r *round) beside(late *Move, need Need) *Move {
	if !r.isLate(late, need) {
		return nil
	}
	past := r.past(need)
	if !slices.Contains(past.hosts, late.To) {
		r.builders[late.To].fail(r.now, r.deadline)
		past.hosts, past.until = append(past.hosts, late.To), r.now
		r.setbacks[need.Shelf] = past
	}
	mv := r.plan(need, group.Vacant)
	if mv == nil || mv.To == need.Holder || slices.Contains(past.hosts, mv.To) {
		return nil
	}
	return mv
}
