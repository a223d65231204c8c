package judge

import (
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/settings"
)

// Host is a keeper's file on one of its hosts. A keeper that takes a host over
// starts a new file: the grace begins again and every shelf is owed a proof.
// What outlives the file is in [Host.Resume] and [Silence].
type Host struct {
	num      group.HostNum
	deadline settings.Deadline
	period   time.Duration
	presence
	schedule
	conduct
}

// NewHost returns the file of a host that has not yet been heard from.
func NewHost(num group.HostNum, network settings.Network) *Host {
	h := &Host{num: num, deadline: network.Deadline, period: network.ProofPeriod()}
	h.shelves = map[group.ID]*shelf{}
	h.hurry = true
	return h
}

type presence struct {
	met       bool          // it has answered this keeper at least once
	lastPing  time.Duration // real
	waiting   bool          // a ping has gone out since its last answer
	since     Time          // of the first such ping
	testimony Testimony     // the latest, on this silence
	testified time.Duration // fair time at which those witnesses were asked
	absent    time.Duration // fair length of its past silences
	excused   time.Duration // fair time before which nothing counts
	lateUntil time.Duration // real
}

// Testimony is what witnesses say of a host that the keeper cannot reach.
type Testimony uint8

// The testimonies.
const (
	NotAsked  Testimony = iota
	NoWitness           // nobody could be asked
	Reached             // so the fault may be the keeper's
	Missed
)

// Ping reports whether to ping the host now, and takes it that this is done.
// Earlier pings stay open, as they may only be slow. New ones go out beside
// them, because a connection that was cut takes long to notice that it is not.
func (h *Host) Ping(now Time) bool {
	pause := h.deadline.Beat()
	// Inside the grace a short return must not be missed, or two silences would
	// be taken for one.
	if h.silence(now) > h.deadline.Grace()+2*pause {
		pause = max(2*pause, h.deadline.Grace()/10)
	} else if h.waiting {
		pause *= 2
	}
	if h.lastPing != 0 && now.Real-h.lastPing < pause {
		return false
	}
	h.lastPing = now.Real
	if !h.waiting {
		h.waiting, h.since = true, now
	}
	return true
}

// Heard records the answer to a ping that was sent at asked.
func (h *Host) Heard(now, asked Time) {
	h.absent = h.Absence(now)
	h.met, h.waiting, h.testimony = true, false, NotAsked
	if now.Fair-asked.Fair > 2*h.deadline.Beat() {
		h.lateUntil = now.Real + h.deadline.Grace()/2
	}
}

// PingsLate reports whether the host has lately taken over two beats to answer a ping.
func (h *Host) PingsLate(now Time) bool { return now.Real < h.lateUntil }

// Met reports whether the host has ever answered this keeper.
func (h *Host) Met() bool { return h.met }

// Silent reports whether the host has let two beats pass without a word.
func (h *Host) Silent(now Time) bool { return h.silence(now) > 2*h.deadline.Beat() }

// SilentSince returns the real time at which the present silence began.
func (h *Host) SilentSince() time.Duration { return h.since.Real }

// Absence returns the fair length of all the host's silences so far.
func (h *Host) Absence(now Time) time.Duration {
	if h.Silent(now) {
		return h.absent + h.silence(now)
	}
	return h.absent
}

func (h *Host) silence(now Time) time.Duration {
	if !h.waiting {
		return 0
	}
	return now.Fair - h.since.Fair
}

// Witnessed records what witnesses, asked at the given time, said of the host.
func (h *Host) Witnessed(asked Time, t Testimony) {
	if h.waiting && asked.Real >= h.since.Real {
		h.testimony, h.testified = t, asked.Fair
	}
}

// Testimony returns the latest word on the present silence.
func (h *Host) Testimony() Testimony { return h.testimony }

// Excuse starts the grace afresh, for the host's silence and its open challenges.
func (h *Host) Excuse(now Time) { h.excused = now.Fair }

// Gone reports whether the host's shelves should move. Witnesses must have
// missed it when the grace was already over. A host that others can reach gets
// a second grace, but not for ever: unchallenged, it could hold nothing at all.
func (h *Host) Gone(now Time) bool {
	if h.stallsInARow >= maxStalls {
		return true
	}
	silentWhenAsked := h.testified - max(h.since.Fair, h.excused)
	grace := h.deadline.Grace() + h.deadline.Beat()
	switch h.testimony {
	case Missed:
		return silentWhenAsked >= grace
	case Reached:
		return silentWhenAsked >= 2*grace
	}
	return false
}

// OutOfReach reports whether the host would be better off with a keeper that
// has reached it.
func (h *Host) OutOfReach(now Time) bool {
	return h.testimony == Reached && h.silence(now) > h.deadline.Grace()/2
}
