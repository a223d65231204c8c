package judge

import "time"

// doubt is for a silence that may be the keepers' own fault. That rests on what other hosts say, so it excuses
// the silent host alone, and only until [settings.Deadline.DoubtLimit]. The catalog saves its age, so no change of keeper
// renews it. It ages while the host answers too, until the host has given the proofs that it missed.
type doubt struct {
	doubtAge   time.Duration // zero if there is no doubt
	inDoubt    bool          // the present silence is excused
	doubtedAt  time.Duration // real; when it last had a cause
	weighedAt  time.Duration // fair time of the last [Host.WeighDoubt]
	aloneFor   time.Duration // for how long no prober has now answered
	excusedFor time.Duration // in all
}

// WeighDoubt must be called at every tick. suspect means that the keeper suspects its own network,
// and accused that a complaint against the host awaits its verdict.
func (h *Host) WeighDoubt(now Time, suspect, accused bool) {
	elapsed, silent := min(now.Fair-h.weighedAt, h.deadline.LateTick(), now.Real-h.metAt), h.Silent(now)
	// With no prober in reach nothing could be rebuilt, so that time is free.
	alone := silent && h.probeResult == NoProber
	if h.aloneFor += elapsed; !alone {
		h.aloneFor = 0
	}
	suspect = suspect || h.aloneFor > h.deadline.Unobserved() // A keeper with one host has no other sign.
	// Probers miss a slow host too. So they do not end the doubt of one that was slow before this silence, or was reached in it.
	down := h.probeResult == Missed && (h.reachedAt == 0 || h.reachedAt < h.latest.since.Fair-h.deadline.SlowFor())
	h.weighedAt, h.inDoubt = now.Fair, suspect && silent && !down && (alone || h.doubtAge < h.deadline.DoubtLimit())
	if h.inDoubt {
		h.Excuse(now)
		h.excusedFor += elapsed
	}
	if h.inDoubt || silent && h.probeResult == Reached {
		h.doubtedAt = now.Real
	} else if caughtUp := h.met && !silent && !accused && h.through >= h.doubtedAt; h.doubtAge == 0 || caughtUp && h.Settled() {
		h.doubtAge = 0
		return
	}
	if !alone {
		h.doubtAge = min(h.doubtAge+elapsed, h.deadline.DoubtLimit())
	}
}

// SetDoubt carries on from a saved age, or with zero ends the doubt.
func (h *Host) SetDoubt(age time.Duration) { h.doubtAge, h.inDoubt = age, false }

// InDoubt reports whether the host's present silence is excused.
func (h *Host) InDoubt() bool { return h.inDoubt }

// DoubtAge returns for how long keepers have been unable to tell whether the host is sound.
func (h *Host) DoubtAge() time.Duration { return h.doubtAge }

// ExcusedFor returns for how long the host has been [Host.InDoubt] under this keeper, in all.
func (h *Host) ExcusedFor() time.Duration { return h.excusedFor }

// doubtUnsaved is [Host.downtimeUnsaved] for the age of the doubt.
func (h *Host) doubtUnsaved(now Time, saved time.Duration) bool {
	return (h.doubtAge-saved).Abs() > min(h.saveStep(now), h.deadline.Unobserved()) || h.doubtAge == 0 && saved > 0
}

// outlastedDoubt reports whether the host is gone, whatever probers say. One that has answered since the doubt began
// still has its grace. So has one that is new to this keeper, if it may be only slow.
func (h *Host) outlastedDoubt(now Time) bool {
	hadTime := !h.met && h.probeResult == Reached || h.latest.length(now) >= h.deadline.GoneAfter()
	return h.doubtAge >= h.deadline.DoubtLimit() && h.probed() && !h.OnlySlow(now) && hadTime
}

// unexcused returns the length of the present silence since it was last excused.
func (h *Host) unexcused(now Time) time.Duration {
	return min(h.latest.length(now), now.Fair-h.excused)
}
