package planner

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// A host can lie about being busy, and about its progress. So a seat that needs a shelf has one clock, and
// each step of it starts more hosts beside whatever is running: one, then four, then n−k. No storm stops
// the clock, and no host's word makes a step longer than two moves. So n−k liars that are drawn in a row
// cost a seat three steps. The first host to pass its proof takes the seat, and the others are stopped.
//
// Most rebuilds that outlast a step are honest, so those further moves are extra. They get only the hosts
// that first moves have left idle, and only a small part of a link that a first move wants.
//
// Evidence can do what a host's word cannot. While a move is on course (progress.go), the steps are counted but
// start no host. A liar can be on course too, by doing the work and stopping just short of the end. So steps are put
// off only for half of the time that the seat had left, and then all taken at once: the hosts that they start
// have as long as the first has had. journal/checked-progress.md has the argument, and its limit.
//
// Blame is a separate matter, and delays no step. A move is late once it has had its turn, the time in which
// an honest host would have finished, unless it is on course. Its host is then backed off, and the seat may have
// another first move.

const (
	// linkSharing is how many times slower than its link an honest rebuild may be: it shares
	// with its host's other rebuilds, with readers, and with its helpers' other work.
	linkSharing = 12
	// usualSharing is how many times slower than its link a rebuild usually is, in a storm.
	usualSharing = 4
	// bestLinkUse is the most of its link that a rebuild can fill with shares.
	bestLinkUse = 0.9
	// maxTurns is when a move that does not advance is given up. For a small shelf it is half the deadline.
	maxTurns = 10
)

// clock counts the steps for which a seat has needed a shelf.
type clock struct {
	since  time.Time // when the need was first seen, or could first be met
	stepAt time.Time // the start of the present step
	steps  int       // that have ended since a host was first asked, or one if none has been
	asked  bool      // some host has been given a move
	owed   int       // hosts that this step has yet to start

	firstAt time.Time // the start of the first step
	taken   int       // those of the steps that have started their hosts
	putOff  bool      // the latest step has not
}

func startClock(at time.Time) clock { return clock{since: at, stepAt: at, firstAt: at} }

// tick counts the seat's next step if that is due, and takes a step unless it can be put off.
func (r *round) tick(h *history, rec *group.Record) {
	lagged := r.noteLate(h, rec)
	switch reason := h.need.Reason; {
	case reason == seats.AtRisk || reason == seats.Misplaced: // No seat may change hands yet, or none need.
		h.stepAt, h.owed, h.putOff = r.now, 0, false
		if h.steps == 0 {
			h.firstAt = r.now
		}
		return
	case r.now.Before(h.retryWriteAt): // The pause is the keeper's own, so the holder is then asked first, and has a whole step.
		h.clock, h.holderAsked = clock{since: h.since, firstAt: h.firstAt, stepAt: h.retryWriteAt, asked: true}, false
		return
	case reason != seats.Lost && r.holderHasTime(h):
		return
	}
	if r.now.Sub(h.stepAt) > r.step(h, rec) || lagged {
		if h.stepAt, h.putOff = r.now, true; h.steps == 0 || len(h.moves)+len(h.triedHosts) > 0 {
			h.steps++
		}
	}
	for _, mv := range h.moves {
		if mv.nextStep = h.stepAt; !h.putOff {
			mv.nextStep = h.stepAt.Add(r.step(h, rec))
		}
	}
	switch {
	case h.taken < h.steps && r.lastChance(h, rec):
		r.takeStep(h, rec, h.steps)
	case h.putOff && !r.extrasWait(h, rec):
		r.takeStep(h, rec, min(h.taken+1, h.steps))
	}
}

// takeStep has the seat owe the hosts of its nth step.
func (r *round) takeStep(h *history, rec *group.Record, n int) {
	switch spare := rec.Code.N - rec.Code.K; {
	case n == 1, h.taken >= 3 && r.onLastSources(h.need, rec):
		h.owed = 1
	case n == 2:
		h.owed = min(4, spare)
	default:
		h.owed = spare
	}
	h.owed, h.taken, h.putOff = min(h.owed, r.maxReaders(h.need, rec)), n, false
}

// extrasWait reports whether a seat's extra moves are put off.
func (r *round) extrasWait(h *history, rec *group.Record) bool {
	return slices.ContainsFunc(h.moves, func(mv *Move) bool { return mv.onCourse(r.now) }) &&
		!r.lastChance(h, rec) && !r.largeShelfOverdue(h, rec)
}

// largeShelfOverdue reports whether a shelf that is too large for a last chance must take its next step. It takes one
// each time that it could have been rebuilt twice more, since its checks alone would let a liar keep it for hours.
func (r *round) largeShelfOverdue(h *history, rec *group.Record) bool {
	byLink, bySpeeds := r.rebuildTimes(h.need, rec)
	step := h.taken
	if h.owed == 0 { // The last step that it took has started all of its hosts.
		step++
	}
	return byLink > time.Duration(r.deadline)/3 && r.now.Sub(h.firstAt) > time.Duration(2*step)*max(byLink, bySpeeds)
}

// rebuildTimes returns how long a new host would need for a shelf: on an idle link, and at the speed of other rebuilds.
func (r *round) rebuildTimes(need seats.Need, rec *group.Record) (byLink, bySpeeds time.Duration) {
	byLink = forecast.TransferTime(float64(need.Bytes)*rec.Code.RepairCost(), bestLinkUse*float64(r.Link))
	return byLink, time.Duration(r.speeds.medianDespite(rec.Code.N-rec.Code.K) * float64(r.turn(need, rec)))
}

// lastChance reports whether a seat must ask more hosts now if its deadline is to be safe from n−k liars: half of
// its time is over, all of its moves could be theirs, and a new host could still finish in time.
func (r *round) lastChance(h *history, rec *group.Record) bool {
	left, liars := r.deadlineOf(h.need).Sub(r.now), rec.Code.N-rec.Code.K
	if !h.need.LacksSlots() || left > r.now.Sub(h.firstAt) || len(h.moves) > liars {
		return false
	}
	byLink, bySpeeds := r.rebuildTimes(h.need, rec)
	return left > max(byLink, bySpeeds)
}

// holderHasTime reports whether a shelf that is still on its holder's disk is left to the holder for now. It is
// not if its holes were false. And since each new keeper begins the holder's time again, that also ends half
// a deadline after the holes' date. Past the deadline, as after an outage, it does so only if the holder has failed.
func (r *round) holderHasTime(h *history) bool {
	left := r.deadlineOf(h.need).Sub(r.now)
	old := h.need.Reason == seats.Holed && left < time.Duration(r.deadline)/2 && (left > 0 || h.tried(h.need.Holder))
	return !h.falseHoles && !old && r.now.Sub(h.since) < r.deadline.InPlaceLimit()
}

// step returns the length of a seat's present step. It is shorter as the deadline nears, so that three steps
// leave a loss that was found late 0.4 of its time. Once the deadline has passed, as after an outage, every seat
// would be in that haste, and none would gain by it. Nor would a seat whose sources cannot send a shelf in a step.
func (r *round) step(h *history, rec *group.Record) time.Duration {
	step := min(r.turn(h.need, rec), 2*r.deadline.Move())
	if left := r.deadlineOf(h.need).Sub(h.stepAt); left > 0 {
		step = min(step, max(left/4, r.deadline.Prompt()))
	}
	return max(step, r.bottleneckOf(h.need, rec).sendTime)
}

// deadlineOf may go by another keeper's clock, so it must only ever hasten a repair.
func (r *round) deadlineOf(need seats.Need) time.Time {
	return time.UnixMilli(need.SinceMS).Add(time.Duration(r.deadline))
}

// start counts a new move of the seat. The first host to be asked has a whole step to itself, however long
// the seat was in the queue. But a change of keeper must not give a rebuild that again.
func (r *round) start(h *history, mv *Move) {
	if h.owed = max(h.owed-1, 0); !h.asked && !mv.Extra && mv.Reason != seats.Holed {
		h.stepAt, h.steps, h.taken, h.owed, h.putOff = r.now, 0, 0, 0, false
		if ordered := time.UnixMilli(mv.SinceMS).Add(r.deadline.Grace()); mv.Resumed && ordered.Before(r.now) {
			h.stepAt = ordered
		}
		h.firstAt = h.stepAt
	}
	mv.askedFirst, mv.secondTry = h.steps == 0 && h.failures == 0, h.tried(mv.To)
	if r.allowUnchecked(mv); mv.Resumed { // Its shelf may be finished.
		mv.keepOnCourse(r.now.Add(r.deadline.CallTimeout()))
	}
	if mv.Extra && mv.secondTry { // A second try is worth one host in a step.
		h.owed = 0
	}
	h.moves, h.asked = append(h.moves, mv), true
	r.movesIn[mv.Shelf.Group] = append(r.movesIn[mv.Shelf.Group], mv)
	h.holderAsked = h.holderAsked || mv.To == mv.Holder
}

// turn returns the time in which an honest host would meet a need.
func (r *round) turn(need seats.Need, rec *group.Record) time.Duration {
	cost := rec.Code.RepairCostWith(r.QuickSources(rec) - 2) // A helper or two may turn out to be slow.
	byLink := forecast.TransferTime(float64(need.Bytes)*cost, float64(r.Link/linkSharing))
	return max(r.deadline.Move(), byLink, r.bottleneckOf(need, rec).sendTime)
}

func (mv *Move) late(now time.Time) bool { return mv.lagged || now.After(mv.due) && !mv.onCourse(now) }

// noteLate backs off the hosts of a seat's late moves, as if they had failed. A move that lags is late at
// once, and noteLate then reports true.
func (r *round) noteLate(h *history, rec *group.Record) (lagged bool) {
	for _, mv := range h.moves {
		b := &r.rebuilders[mv.To]
		r.allowUnchecked(mv)
		lags := !mv.late(r.now) && r.lags(mv, h.need, rec)
		if lags {
			mv.lagged, lagged = true, true
		}
		if mv.late(r.now) && !h.tried(mv.To) && h.need.Reason != seats.AtRisk {
			h.addTried(mv.To)
			b.fail(r.now, r.deadline)
		}
		if lags { // or it would be free again in time for a storm's last shelves
			b.lastResortUntil = later(b.lastResortUntil, r.now.Add(time.Duration(r.deadline)))
		}
	}
	return lagged
}

// noteOvertaken backs off the hosts of first moves that a later one has beaten. They may still have been within
// their turns, and a liar would otherwise cost seat after seat a step.
func (p *Planner) noteOvertaken(now time.Time, h *history, winner *Move) {
	for _, mv := range h.moves {
		if !mv.Extra && !mv.released && mv.began.Before(winner.began) && !h.tried(mv.To) {
			p.rebuilders[mv.To].fail(now, p.deadline)
		}
	}
}

// lags reports whether a rebuild of a lost shelf will miss the deadline at its pace so far, where a new host
// might be quicker. The host does not set the pace of an extra move, or of one from the last k sources.
func (r *round) lags(mv *Move, need seats.Need, rec *group.Record) bool {
	took := mv.madeAt.Sub(mv.began)
	if took < max(r.deadline.Move(), mv.turns(r.speeds.median()/2)) ||
		mv.released || mv.Extra || need.Reason != seats.Lost || need.Extant || r.onLastSources(need, rec) {
		return false
	}
	left := forecast.TransferTime(float64(mv.Bytes-mv.made), float64(mv.made)/took.Seconds())
	fresh := max(2*r.deadline.Move(), r.turn(need, rec)*usualSharing/linkSharing, mv.turns(uncheckedTimes*r.speeds.median()))
	return left > fresh && mv.madeAt.Add(left).After(r.deadlineOf(need))
}

// wantsFirst reports whether a seat should have another first move: it has no move, or its shelf is lost and
// every first move is late.
func (r *round) wantsFirst(h *history) bool {
	return len(h.moves) == 0 || h.need.Reason == seats.Lost && h.firstMove(r.now) == nil
}

// mayAddExtra reports whether there is room for one more extra move. Liars cannot take all the room, since a
// host has one at a time, and a late one does not count.
func (r *round) mayAddExtra(rec *group.Record) bool {
	return r.extras < max(2*(rec.Code.N-rec.Code.K), r.Pool.Len()/4/max(r.Planners, 1))
}

// onTimeMove returns the first move of one of a group's seats, unless it is late. moves are the group's.
func (r *round) onTimeMove(moves []*Move, index int) (_ *Move, ok bool) {
	for _, mv := range moves {
		if mv.Shelf.Index == index && !mv.Extra && !mv.late(r.now) {
			return mv, true
		}
	}
	return nil, false
}
