package planner

import "time"

// A move is on course for as long as the keeper has evidence, which it has checked itself, that another host would
// do no better. Such a move is not late, and puts off its seat's extra moves (clock.go). There are two kinds
// of evidence:
//
//   - Its own progress. A check that shows a good enough pace counts for a short time, and must then be repeated.
//   - The speed of other rebuilds (speed.go). When links or processors are so short that all of them are slow,
//     more of them would only make that worse.
//
// Neither lasts beyond a few usual rebuilds from the start of the move, so a liar gains little by working slowly.

const (
	// A move is on course for uncheckedTimes as long as other rebuilds have lately taken. With checks
	// of its progress it can be for checkedTimes as long as a usual one.
	uncheckedTimes = 2
	checkedTimes   = 4
	// unshownBytes is how much a rebuild reads before it has more blocks to show: the two batches that are under way.
	unshownBytes = 4 << 20
	// minCheckedBytes is the smallest shelf whose progress is checked. A smaller one shows nothing until it is whole.
	minCheckedBytes = unshownBytes / 2
	// A move's time limit begins again each time that its host claims another of so many portions of the shelf.
	portions = 16
)

func (mv *Move) onCourse(now time.Time) bool { return !mv.lagged && now.Before(mv.onCourseUntil) }

func (mv *Move) keepOnCourse(until time.Time) { mv.onCourseUntil = later(mv.onCourseUntil, until) }

// allowUnchecked gives a move the time in which it can have nothing to show yet, or that other rebuilds have needed.
// That puts off steps only for the first host to be asked, or each of many liars would have it in turn.
func (p *Planner) allowUnchecked(mv *Move) {
	if mv.Standby { // It has nothing to download.
		return
	}
	until := mv.began.Add(max(mv.showTime, mv.turns(uncheckedTimes*p.speeds.median())))
	if mv.due = later(mv.due, until); mv.askedFirst {
		mv.keepOnCourse(until)
	}
}

// allowedTime returns the longest for which checks of its progress can keep a move on course.
func (p *Planner) allowedTime(mv *Move) time.Duration {
	return max(p.deadline.ProgressLife(), mv.turns(checkedTimes*p.speeds.usual()))
}

// earnedBy returns until when a move would be on course, had it made some part of its shelf by a time.
// That is no time at all, unless it would finish within its allowed time at that pace.
func (p *Planner) earnedBy(at time.Time, mv *Move, part float64) time.Time {
	took, allowed := at.Sub(mv.began), p.allowedTime(mv)
	if took.Seconds() > part*allowed.Seconds() {
		return time.Time{}
	}
	return at.Add(min(max(p.deadline.ProgressLife(), mv.showTime), allowed-took))
}

// NoteProgress records how many bytes of its shelf a move's host says that it has made. It reports whether the
// keeper should check that now: the move is about to get rivals, and would not if the claim is true.
//
// A move that advances is not given up, since its host would erase the unfinished slot. The host's word is
// enough for that, as it keeps no other host from being asked.
func (p *Planner) NoteProgress(now time.Time, mv *Move, made int64) (check bool) {
	mv.made, mv.madeAt = min(max(made, 0), mv.Bytes), now
	part := float64(mv.made) / float64(max(mv.Bytes, 1))
	if done := int(part * portions); done > mv.portions && !mv.fixedLimit {
		mv.portions, mv.Limit = done, now.Sub(mv.began)+mv.turns(maxTurns)
	}
	if mv.timed {
		p.noteClaimedSpeed(now, mv, part)
	}
	rivalsAt := mv.due
	if !mv.nextStep.IsZero() && mv.nextStep.Before(rivalsAt) {
		rivalsAt = mv.nextStep
	}
	rivalsAt = later(rivalsAt, mv.onCourseUntil)
	return mv.Bytes >= minCheckedBytes && !mv.lagged && !mv.Standby && rivalsAt.Sub(now) < p.deadline.ProgressLead() &&
		p.earnedBy(now, mv, part).After(later(rivalsAt, now))
}

// NoteChecked records that a move's host had made some part of its shelf by a time, as the keeper has checked.
func (p *Planner) NoteChecked(at time.Time, mv *Move, part float64) {
	mv.keepOnCourse(p.earnedBy(at, mv, part))
	p.noteSpeed(at, mv, part)
}

// NoteProved records that a move's whole shelf has passed its first proof, and lacks only the swap.
func (p *Planner) NoteProved(now time.Time, mv *Move) {
	mv.proved = true
	mv.keepOnCourse(now.Add(p.deadline.ProgressLife()))
	p.noteSpeed(mv.releasedAt, mv, 1)
}
