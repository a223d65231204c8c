package judge

import (
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/settings"
)

// Outcome is how a challenge, or a trial, ended.
type Outcome uint8

// The outcomes.
const (
	Void     Outcome = iota // the keeper could not finish it; it is asked again
	Excused                 // there was nothing to prove
	Passed                  // in time or late, inside the grace
	Admitted                // the host owned up to a loss
	Stalled                 // no answer in the grace, from a host that was there
	Lied                    // bytes that fail the root. Honest hosts check before they send
)

// Loss reports whether the shelf must move.
func (o Outcome) Loss() bool { return o >= Admitted }

func (o Outcome) String() string {
	return [...]string{"void", "excused", "passed", "admitted", "stalled", "lied"}[o]
}

const (
	// BanAt is how many shelves a host may be caught lying about, each
	// within a day of the last. Bad memory can spoil a checked proof, but seldom.
	BanAt = 3
	// maxStalls is how many stalls in a row make a host as good as silent, so
	// that its other shelves need not each wait out a grace.
	maxStalls = 8
	// maxLosses is how many recent losses keep new shelves away from a host.
	maxLosses = 3
)

type conduct struct {
	stallsInARow int
	lastStall    time.Duration // real
	losses       int
	lastLoss     time.Duration // real
	owesUntil    time.Duration // real
}

// Close ends a challenge that [Host.Due] returned.
func (h *Host) Close(now Time, id group.ID, o Outcome) {
	s := h.shelves[id]
	s.open, s.owed, s.bare = false, o == Void, o == Excused
	if h.open--; o != Void {
		s.next = s.asked + h.untilTurn(id, s.asked)
	}
	switch o {
	case Passed:
		s.proved, h.stallsInARow = now.Real, 0
		if h.lagging = now.Real-s.asked > 2*h.deadline.Beat(); h.lagging {
			h.lagged = now.Real
		}
	case Stalled:
		h.stallsInARow, h.lastStall = h.stallsInARow+1, now.Real
	}
	if o.Loss() {
		h.Lost(now)
	}
}

// Lost records that one of the host's shelves has failed. Losses seldom come
// alone, so the others are checked early, unless that has just been done.
func (h *Host) Lost(now Time) {
	if now.Real-h.lastLoss > time.Duration(h.deadline) {
		h.losses = 0
	}
	h.losses, h.lastLoss = h.losses+1, now.Real
	if now.Real-h.lastHurry > 2*h.deadline.Grace() {
		h.Hurry()
	}
}

// Returned records that a host that was gone is answering. It keeps what it
// proves before the shelves have moved.
func (h *Host) Returned(now Time) {
	h.stallsInARow = 0
	h.Excuse(now)
	h.Hurry()
}

// Owes records that one of the host's challenges is [Host.Late] still.
func (h *Host) Owes(now Time) { h.owesUntil = now.Real + 3*h.deadline.Beat() }

// Slow reports whether the host should get new shelves only when nobody else
// can take them: it has lately answered late, owes an answer, or lost several.
func (h *Host) Slow(now Time) bool {
	return now.Real < max(h.lateUntil, h.owesUntil) || h.losses >= maxLosses && now.Real-h.lastLoss < time.Duration(h.deadline)
}

// DismissAt is how many trials a host may lose before all its shelves move.
// That is no ban: a host can be made to fail its readers by flooding it.
const DismissAt = 3

// OnProbation reports whether a host that last lost a trial so long ago should
// still get new shelves only when nobody else can take them or, if it was
// dismissed, not at all.
func OnProbation(d settings.Deadline, convictions int, ago time.Duration) bool {
	if convictions >= DismissAt {
		return ago < d.Day()
	}
	return convictions > 0 && ago < 2*time.Duration(d)
}
