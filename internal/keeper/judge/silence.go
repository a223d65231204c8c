package judge

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

// A Silence runs from the first ping that a host leaves unanswered to its next answer. Only time in which
// this keeper was listening counts. A host's [Host] has one, and so have the keepers that stand by to take it over.
type Silence struct {
	waiting bool // it has not ended
	since   Time
}

// NewSilence returns one that begins now.
func NewSilence(now Time) *Silence { return &Silence{true, now} }

// length is zero once it has ended.
func (s *Silence) length(now Time) time.Duration {
	if !s.waiting {
		return 0
	}
	return now.Fair - s.since.Fair
}

// includes reports whether a call that was made at a given time is part of it, and it has not ended.
func (s *Silence) includes(asked Time) bool { return s.waiting && asked.Real >= s.since.Real }

// PastGrace reports whether the silence has outlasted the grace. It begins
// again if the keeper has been unfit for so long that the host could have
// come and gone unseen.
func (s *Silence) PastGrace(d settings.Deadline, now Time) bool {
	if unseen := now.Real - s.since.Real - s.length(now); unseen > d.Unobserved() {
		s.since = now
	}
	return s.length(now) >= d.GoneAfter()
}

// silences is the one record of when a host was silent. Each answer ends a stretch of time in which it was either silent
// or answering, and every measure is a sum over those. [downtime] adds only which of the silences probers have confirmed.
type silences struct {
	latest  Silence
	heardAt time.Duration // fair time of the last answer
	total   time.Duration // of the past silences
	lead    time.Duration // of those over twice the time for which it answered
}

// endSilence takes in an answer. It returns for how long the host has been answering since the last, which is zero if it was silent.
func (h *Host) endSilence(now Time) (answering time.Duration) {
	silent := h.silentFor(now)
	if silent == 0 && h.met {
		answering = now.Fair - h.heardAt
	}
	h.total, h.lead = h.total+silent, min(max(h.lead+min(silent, h.unexcused(now))-2*answering, 0), 2*h.deadline.Grace())
	h.latest.waiting, h.heardAt = false, now.Fair
	return answering
}

// silentFor returns the length of the present silence, if that is over the two beats that a prompt answer may take.
func (h *Host) silentFor(now Time) time.Duration {
	if length := h.latest.length(now); length > h.deadline.Prompt() {
		return length
	}
	return 0
}

// Silent reports whether the host has left a ping unanswered for two beats.
func (h *Host) Silent(now Time) bool { return h.silentFor(now) > 0 }

// NearlySilent reports whether it has done so for one beat. A ping probe takes two, and so begins then.
func (h *Host) NearlySilent(now Time) bool { return h.latest.length(now) > h.deadline.Beat() }

// LongSilent reports whether the host has been silent for so long that a probe's result could give it to another keeper.
func (h *Host) LongSilent(now Time) bool { return h.latest.length(now) > h.deadline.PassOnAfter() }

// MostlySilent reports whether the host has lately been silent for over two thirds of the time, by a grace, whatever the cause.
func (h *Host) MostlySilent(now Time) bool { return h.lead+h.unexcused(now) > h.deadline.Grace() }

// Absence returns the fair length of all the host's silences so far.
func (h *Host) Absence(now Time) time.Duration { return h.total + h.silentFor(now) }

// SilentSince returns the real time at which the present silence began, perhaps under an earlier keeper.
func (h *Host) SilentSince() time.Duration {
	if !h.met {
		return h.DownSince()
	}
	return h.latest.since.Real
}
