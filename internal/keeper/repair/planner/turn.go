package planner

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// A host can lie about being busy, and about its progress. So the planner goes by a shelf's size and
// its own clock. A turn is the time in which an honest host would rebuild the shelf. A host's word
// can end its turn early, and never lengthens it.
//
//   - A move that has run for its turn is late. It goes on, since its host may only be slow, but another
//     move may start beside it. The first to pass its proof takes the seat.
//   - A need that has waited for its turn is overdue. It takes the best host that is idle now, instead of
//     waiting for a better. It may have as many moves on time as hosts have failed it or are late.
//
// So the number of hosts tried doubles with each turn, and m liars delay a seat by about log2(m) turns.

const (
	// linkSharing is how many times slower than its link an honest rebuild may be: it shares
	// with its host's other rebuilds, with readers, and with its helpers' other work.
	linkSharing = 12
	// usualSharing is how many times slower than its link a rebuild usually is, in a storm.
	usualSharing = 4
	// maxTurns is when a move is given up. For a small shelf it is half the deadline.
	maxTurns = 10
	// maxOnTime is how many hosts may begin on one shelf in a turn.
	maxOnTime = 16
	// maxTriedInStorm is how many hosts may fail a shelf, one at a time, before a storm is no longer taken for the cause.
	maxTriedInStorm = 4
	// maxOnLastSources is how many rebuilds may read from a group's last k sources at once.
	maxOnLastSources = 2
)

// turn returns the time in which an honest host would meet a need.
func (r *round) turn(need seats.Need, rec *group.Record) time.Duration {
	code := rec.Code
	if r.QuickSources(rec) < code.D+2 {
		code.D = code.K // With a slow helper or two, the host reads k whole blocks instead of d shares.
	}
	return max(r.deadline.Move(), Floor(code, need.Bytes, r.Link/linkSharing))
}

// NoteProgress records how many bytes of its shelf a move's host says that it has made.
func (p *Planner) NoteProgress(now time.Time, mv *Move, made int64) {
	mv.made, mv.madeAt = min(max(made, 0), mv.Bytes), now
}

// lags reports whether a rebuild of a lost shelf will, at its pace so far, need longer than a new host
// would from the start. With only k quick sources, those set the pace and a second host would slow it.
func (r *round) lags(mv *Move, need seats.Need) bool {
	took, least := mv.madeAt.Sub(mv.began), 2*r.deadline.Move()
	if took < least || mv.released || need.Reason != seats.Lost || need.Extant {
		return false
	}
	rec, ok := r.Group(need.Shelf.Group)
	if !ok || r.QuickSources(rec) <= rec.Code.K {
		return false
	}
	left := seconds(float64(mv.Bytes-mv.made), float64(mv.made)/took.Seconds())
	return left > max(least, r.turn(need, rec)*usualSharing/linkSharing)
}

// overdue reports whether a need has waited for its turn since the last storm. An extant shelf waits
// longer, to give its holder time to fill the holes, unless the keeper has found that the holes were false.
func (r *round) overdue(h *history, rec *group.Record) bool {
	waited, need := min(r.now.Sub(h.since), r.now.Sub(r.stormAt)), h.need
	if len(h.triedHosts) >= maxTriedInStorm {
		waited = r.now.Sub(h.since)
	}
	switch {
	case need.Reason == seats.AtRisk || need.Reason == seats.Misplaced:
		return false
	case need.Reason != seats.Lost && !h.falseHoles && waited < r.deadline.InPlaceLimit():
		return false
	}
	return waited > r.deadline.Move() && waited > r.turn(need, rec)
}

// wantsMove reports whether a shelf should have one more move than it has. It also backs off the hosts of
// late moves, as if they had failed.
func (r *round) wantsMove(h *history) bool {
	if len(h.moves) == 0 {
		return true
	} else if h.need.Reason == seats.AtRisk {
		return false
	}
	onTime := 0
	for _, mv := range h.moves {
		lags := !mv.late(r.now) && r.lags(mv, h.need)
		if lags {
			mv.due = mv.began
		}
		if b := &r.rebuilders[mv.To]; !mv.late(r.now) {
			onTime++
		} else if !h.tried(mv.To) {
			h.addTried(mv.To)
			if b.fail(r.now, r.deadline); lags { // or it would be free again in time for a storm's last shelves
				b.lastResortUntil = later(b.lastResortUntil, r.now.Add(time.Duration(r.deadline)))
			}
		}
	}
	if onTime >= min(max(len(h.triedHosts), 1), maxOnTime) {
		return false
	} else if onTime == 0 && h.need.Reason == seats.Lost {
		return true // even in a storm
	}
	rec, ok := r.Group(h.need.Shelf.Group)
	return ok && r.overdue(h, rec)
}

func (mv *Move) late(now time.Time) bool { return now.After(mv.due) }

// lastSourceReaders returns how many rebuilds are reading from a need's group, if the group has only k
// quick sources left, and otherwise zero. Every rebuild then reads a whole shelf from each source, and the
// slowest source sets the pace. Many rebuilds together would fill its link, shut out its readers and
// proofs, and all finish late. Once one has finished, the others can do without that source.
//
// So the first rebuild gets all the time that it needs. Its host may be lying, so a second runs beside it,
// and is given up after one turn. All late moves together count as one.
func (r *round) lastSourceReaders(need seats.Need, rec *group.Record) int {
	if need.Extant || r.QuickSources(rec) > rec.Code.K {
		return 0
	}
	onTime, late := 0, 0
	for _, mv := range r.movesIn(rec) {
		switch {
		case mv.released || mv.Extant || mv.Reason == seats.Holed:
		case mv.late(r.now):
			late = 1
		default:
			onTime++
		}
	}
	return onTime + late
}

// movesIn returns the moves under way in a group.
func (r *round) movesIn(rec *group.Record) (moves []*Move) {
	for i := range rec.Seats {
		if h := r.histories[group.ShelfID{Group: rec.ID, Index: i}]; h != nil {
			moves = append(moves, h.moves...)
		}
	}
	return moves
}

// onTimeMove returns the latest move to a seat, unless it is late.
func (r *round) onTimeMove(rec *group.Record, index int) (*Move, bool) {
	if h := r.histories[group.ShelfID{Group: rec.ID, Index: index}]; h != nil && len(h.moves) > 0 {
		mv := h.moves[len(h.moves)-1]
		return mv, !mv.late(r.now)
	}
	return nil, false
}
