package judge

import (
	"cmp"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Host is the history of one host, as its keeper has seen it. A keeper that takes a host over
// starts a new history: every shelf is due for a proof. [Host.Resume], [Host.ResumeAbsence]
// and [Silence] carry over what must outlive a change of keeper.
type Host struct {
	num      group.HostNum
	deadline settings.Deadline
	period   time.Duration
	presence
	silences
	downtime
	doubt
	schedule
	backlog
	conduct
}

// NewHost returns the history of a host that has not been heard from yet.
func NewHost(num group.HostNum, network settings.Network) *Host {
	h := &Host{num: num, deadline: network.Deadline, period: network.ProofPeriod()}
	h.HurryIfRoom()
	return h
}

// presence is how a host has answered pings.
type presence struct {
	met         bool          // the host has answered this keeper at least once
	lastPing    time.Duration // real
	probeResult ProbeResult   // the latest, in this silence
	probedAt    time.Duration // fair time at which that probe began
	reachedAt   time.Duration // and the last probe that reached the host
	lateAnswer  time.Duration // fair time of the last late answer, to any keeper
	answered    time.Duration // fair time at which the latest ping that it has answered was sent
	excused     time.Duration // fair time before which nothing counts
	lateUntil   time.Duration // real
	carried     time.Duration // of the present silence, from earlier keepers
}

// ProbeResult is what a ping probe has found of a host that the keeper cannot reach.
type ProbeResult uint8

// The results of a ping probe.
const (
	NotAsked ProbeResult = iota
	NoProber             // nobody could be asked
	Reached              // so the fault may be the keeper's
	Missed
)

// Ping reports whether to ping the host now, and if so records the ping as sent. Earlier pings
// stay open, since they may only be slow. New ones go out beside them, since a connection that
// was cut is slow to recover.
func (h *Host) Ping(now Time) bool {
	pause := h.deadline.Beat()
	// Inside the grace a short return must not be missed, or two silences would
	// be taken for one.
	if h.unexcused(now) > h.deadline.Grace()+2*pause {
		pause = max(2*pause, h.deadline.GonePingInterval())
	} else if h.latest.waiting {
		pause *= 2
	}
	if h.lastPing != 0 && now.Real-h.lastPing < pause {
		return false
	}
	h.lastPing, h.metAt = now.Real, cmp.Or(h.metAt, now.Real)
	if !h.latest.waiting {
		h.latest = *NewSilence(now)
	}
	return true
}

// Heard records the answer to a ping that was sent at asked.
func (h *Host) Heard(now, asked Time) {
	prompt := now.Fair-asked.Fair <= h.deadline.Prompt()
	h.settleDowntime(h.endSilence(now), prompt)
	h.met, h.answered, h.probeResult, h.carried = true, max(h.answered, asked.Fair), NotAsked, 0
	if !prompt {
		h.lateUntil = now.Real + h.deadline.SlowFor()
		h.AnsweredLate(now)
	}
}

// AnsweredLate records that the host has answered a keeper, but later than an ordinary probe would wait.
func (h *Host) AnsweredLate(now Time) { h.lateAnswer, h.reachedAt, h.carried = now.Fair, now.Fair, 0 }

// ReachedByHosts records that other hosts have had an answer, though later than an ordinary probe would wait.
func (h *Host) ReachedByHosts(now Time) { h.reachedAt, h.carried = now.Fair, 0 }

// RefusesNewKeeper reports whether a ping has failed, and the host has never answered this keeper. It is then probed
// at once, since the keeper may be one of many that each leave before the host counts as silent.
func (h *Host) RefusesNewKeeper() bool { return !h.met && h.pingFailed }

// OnlySlow reports whether the host has answered late within a grace, so that its silence
// may be no more than the wait for its next answer.
func (h *Host) OnlySlow(now Time) bool {
	return h.lateAnswer != 0 && now.Fair-h.lateAnswer < h.deadline.Grace()
}

// Present reports whether the host is answering this keeper, even if late.
func (h *Host) Present(now Time) bool { return h.met && (!h.Silent(now) || h.OnlySlow(now)) }

// PingsLate reports whether the host has lately taken over two beats to answer a ping.
func (h *Host) PingsLate(now Time) bool { return now.Real < h.lateUntil }

// NewToKeeper reports whether this keeper has had the host for less than a grace. It may then be one
// of many that each leave before anything has run out of time, and must write down what it sees.
func (h *Host) NewToKeeper(now Time) bool {
	return h.metAt != 0 && now.Real-h.metAt < h.deadline.AnswerLimit()
}

// Met reports whether the host has ever answered this keeper.
func (h *Host) Met() bool { return h.met }

// NoteProbe records the result of a ping probe that began at asked, unless a later one has ended first.
func (h *Host) NoteProbe(asked Time, t ProbeResult) {
	if h.latest.includes(asked) && asked.Fair >= h.probedAt {
		if h.probeResult, h.probedAt = t, asked.Fair; t == Reached {
			h.reachedAt, h.carried = max(h.reachedAt, asked.Fair), 0
		}
		if t == Missed || t == Reached {
			h.countSilence(asked)
		}
	}
}

// ProbeResult returns the result of the latest ping probe in the present silence.
func (h *Host) ProbeResult() ProbeResult { return h.probeResult }

// probed reports whether probers have answered in the present silence, at the latest try.
func (h *Host) probed() bool { return h.probeResult == Missed || h.probeResult == Reached }

// Excuse starts the grace afresh, for the host's silence and its open challenges.
func (h *Host) Excuse(now Time) { h.excused, h.carried = now.Fair, 0 }

// resumeSilence carries on from a [Host.ConfirmedSilence] that was saved some time ago. A change of keeper is a break
// like any other: after a long one the grace begins again, since the host could have come and gone unseen.
// A short one counts as silence, or keepers that change every few seconds would see too little of it.
func (h *Host) resumeSilence(saved, ago time.Duration) {
	if saved > 0 && 0 <= ago && ago <= h.deadline.Unobserved() {
		h.carried = saved + ago
	}
}

// ConfirmedSilence returns for how long neither keepers nor probers have reached the host. This keeper's
// part counts only once a ping has failed, since a slow host may answer none of many brief keepers. It does not count if the silence
// began under this keeper: even a short break can hide a return, so only keepers that keep changing take that risk.
func (h *Host) ConfirmedSilence() time.Duration {
	if h.met || !h.pingFailed || h.probeResult != Missed {
		return h.carried
	}
	return h.carried + max(0, h.probedAt-max(h.latest.since.Fair, h.excused, h.reachedAt))
}

// Gone reports whether the host's shelves should move. A probe must have missed the host a grace
// after anyone last reached it. A host that others can reach gets a second grace, and no more:
// since nobody is challenging it, it could be holding nothing. A host that is mostly down is gone
// even while it answers.
func (h *Host) Gone(now Time) bool {
	if h.stallsInARow >= maxStalls || h.Downtime() >= h.deadline.DowntimeLimit() || h.outlastedDoubt(now) {
		return true
	}
	silentWhenAsked := h.probedAt - max(h.latest.since.Fair, h.excused)
	grace := h.deadline.GoneAfter()
	unreached := min(silentWhenAsked, h.probedAt-h.reachedAt)
	if h.pingFailed {
		unreached += h.carried
	}
	return h.probed() && (unreached >= grace || silentWhenAsked >= 2*grace)
}

// GoneAgain reports whether a host that is gone, and that nobody probes, has been silent for so long or so often that a good one would go.
func (h *Host) GoneAgain(now Time) bool {
	return h.latest.length(now) > h.deadline.Grace() || h.Downtime() >= h.deadline.DowntimeLimit()
}

// OutOfReach reports whether the host would be better off with a keeper that
// has reached it. A slow host has the whole grace to answer this one.
func (h *Host) OutOfReach(now Time) bool {
	return h.probeResult == Reached && h.LongSilent(now) ||
		h.OnlySlow(now) && h.latest.length(now) > h.deadline.Grace()
}
