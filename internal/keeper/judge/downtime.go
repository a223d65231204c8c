package judge

import "time"

// downtime is the balance of the time for which a host has been down, less the time for which it
// has answered since. A single silence moves shelves only if it lasts a grace.
// The balance finds a host that returns for a moment in each grace, and, since the catalog saves
// it, one whose keepers have a long break in each grace.
//
// A slow host is silent for most of the time too, and is not down. So a silence stays in the balance
// only if the host then answered promptly. While it lasts, it counts once a ping has failed. Probers must
// have answered, so that the keeper is not the one cut off. If they reach the host, the fault may be in the keeper's
// path to it. But it could be answering them alone, so that excuses it only while it serves other hosts' reads.
type downtime struct {
	balance    time.Duration // without the present silence
	missedFor  time.Duration // for how much of the present silence probers have answered, up to a grace
	pingFailed bool          // in the present silence
	readFailed bool          // the last host that was sent to read from it was not served
	unsure     time.Duration // the last missedFor, if a late answer ended it
	downSince  time.Duration // real; when the first silence in the balance began
	metAt      time.Duration // real; of the first ping
}

// Downtime returns the host's balance.
func (h *Host) Downtime() time.Duration {
	if h.pingFailed {
		return h.capped(h.balance + h.missedFor)
	}
	return h.balance
}

// DownSince returns the real time at which the first silence in the host's balance began, or else its latest.
func (h *Host) DownSince() time.Duration {
	if h.balance > 0 && h.downSince != 0 {
		return h.downSince
	}
	return h.latest.since.Real
}

// capped leaves a host that is mostly down half a grace to answer for, before it is good again.
func (h *Host) capped(balance time.Duration) time.Duration {
	return min(balance, h.deadline.DowntimeLimit()+h.deadline.Recheck())
}

// ResumeDowntime carries on from a saved balance and its date. They may be stale, so they are never
// enough alone to make a host gone, but they keep one gone that is.
func (h *Host) ResumeDowntime(saved, since time.Duration, gone bool) {
	if h.balance, h.downSince = saved, since; !gone {
		h.balance = min(saved, h.deadline.DowntimeLimit()-h.deadline.Prompt())
	}
}

// downtimeUnsaved reports whether the balance is far enough from a saved one to be worth a write.
func (h *Host) downtimeUnsaved(now Time, saved time.Duration) bool {
	step := h.saveStep(now)
	if saved == 0 { // Until the first write, a restart would give the loss a later date.
		step = min(step, h.deadline.Move()/2)
	}
	return (h.Downtime()-saved).Abs() > step || h.Downtime() == 0 && saved > 0 // or its date would be taken for a later silence's
}

// saveStep is shorter for a keeper that has only just met the host, since it may be one that keeps restarting.
func (h *Host) saveStep(now Time) time.Duration {
	return min(max((now.Real-h.metAt)/8, h.deadline.Prompt()), h.deadline.Recheck())
}

// PingFailed records that a ping that was sent at asked has been refused, or has run out of time.
func (h *Host) PingFailed(asked Time) {
	h.pingFailed = h.pingFailed || h.latest.includes(asked)
}

// NoteRead records whether the host has served another that was sent to read from it.
func (h *Host) NoteRead(served bool) { h.readFailed = !served }

// StillGone counts the silence of a host that is gone, which nobody is asked to probe. Otherwise one
// that is mostly down would be good again at its next answer.
func (h *Host) StillGone(now Time) { h.countSilence(now) }

// countSilence takes the present silence for downtime, as far as a time.
func (h *Host) countSilence(until Time) {
	from := max(h.latest.since.Fair, h.excused, h.lateAnswer)
	if !h.readFailed {
		from = max(from, h.reachedAt)
	}
	h.missedFor = max(h.missedFor, min(until.Fair-from, h.deadline.Grace()))
}

// settleDowntime brings the balance up to date when an answer comes, after some time of answering.
func (h *Host) settleDowntime(answering time.Duration, prompt bool) {
	h.balance = max(0, h.balance-answering)
	if h.balance == 0 && h.unsure == 0 {
		h.downSince = h.latest.since.Real
	}
	// A process that was paused answers its oldest ping first, and the latest a moment later.
	if h.pingFailed || h.missedFor > h.deadline.Unobserved() {
		h.unsure = h.missedFor
	}
	if prompt {
		h.balance, h.unsure = h.capped(h.balance+h.unsure), 0
	}
	h.missedFor, h.pingFailed = 0, false
}
