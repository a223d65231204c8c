package judge

import (
	"cmp"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// Outcome is how a challenge, or the check of a complaint, ended.
type Outcome uint8

// The outcomes, in rising severity. Callers compare them, and take the worst of several.
const (
	Void     Outcome = iota // the keeper could not finish it; it is asked again
	Excused                 // there was nothing to prove
	Passed                  // in time or late, inside the grace
	Admitted                // the host admitted to a loss
	Stalled                 // no answer in the grace, from a host that answered pings
	Lied                    // bytes that fail the root. Honest hosts check before they send
)

// Loss reports whether the shelf must move.
func (o Outcome) Loss() bool { return o >= Admitted }

func (o Outcome) String() string {
	return [...]string{"void", "excused", "passed", "admitted", "stalled", "lied"}[o]
}

// maxStalls is how many stalls in a row make a host as good as silent, so
// that its other shelves need not each wait out a grace.
const maxStalls = 8

// conduct is how a host's recent challenges have gone.
type conduct struct {
	stallsInARow int
	lastStall    time.Duration // real
	losses       Offences      // of the kind [LostShelf] alone
	owesUntil    time.Duration // real
}

// Close ends a challenge that [Host.Due] returned.
func (h *Host) Close(now Time, id group.ID, o Outcome) {
	s := h.shelf(id)
	s.open, s.owed, s.void, s.bare = false, o == Void, o == Void, o == Excused
	h.openSlots -= s.slots
	if h.open--; o != Void {
		s.next = s.asked + h.untilTurn(id, s.asked)
	}
	switch o {
	case Passed:
		s.proved, h.stallsInARow = now.Real, 0
		took := now.Real - s.asked
		if h.lagging = took > h.deadline.Prompt(); !h.lagging {
			h.quickestLate = 0
		} else if h.lagged = now.Real; s.unqueued {
			h.quickestLate = min(cmp.Or(h.quickestLate, took), took)
		}
	case Stalled:
		h.stallsInARow, h.lastStall = h.stallsInARow+1, now.Real
	}
	if o.Loss() {
		h.Lost(now)
	}
}

// ResumeStalls takes up the last stall on the host's record, or keepers that keep changing would
// each challenge only a few of a staller's shelves. Stalls within a grace of that one were not recorded.
func (h *Host) ResumeStalls(now time.Duration, clock group.Instant, recorded Offences) {
	if last := recorded[Stall].Last; last != 0 {
		h.lastStall = min(now, now-clock.Sub(last)+h.deadline.Grace())
	}
}

// Lost records that one of the host's shelves has failed. Losses seldom come alone, so the
// host's other shelves are challenged early, unless they just have been.
func (h *Host) Lost(now Time) {
	h.losses.Add(h.deadline, LostShelf, now.instant())
	if h.urgent = true; now.Real-h.lastHurry > h.deadline.ProofBacklog() {
		h.Hurry()
	}
}

// Returned records that a host that was gone is answering again. The host keeps each shelf that
// it proves before the shelf has moved.
func (h *Host) Returned(now Time) {
	h.Continued(now)
	h.Hurry()
}

// Continued is [Host.Returned] for a host that has been silent since it returned, but not [Host.GoneAgain].
// The proofs that it has given stand, or one with many shelves might never get through them between two silences.
func (h *Host) Continued(now Time) {
	h.ForgetStalls()
	h.Excuse(now)
}

// ForgetStalls ends the host's run of stalls, as a proof would.
func (h *Host) ForgetStalls() { h.stallsInARow = 0 }

// Owes records that one of the host's challenges is [Host.Late] still.
func (h *Host) Owes(now Time) { h.owesUntil = now.Real + h.deadline.LateTick() }

// Slow reports whether the host should get new shelves only when nobody else
// can take them: it has lately answered late, owes an answer, lost several, or been mostly down.
func (h *Host) Slow(now Time) bool {
	return now.Real < max(h.lateUntil, h.owesUntil) || h.balance > h.deadline.DowntimeLimit()-h.deadline.Grace() ||
		h.losses.Penalty(h.deadline, now.instant()) == LastChoice
}
