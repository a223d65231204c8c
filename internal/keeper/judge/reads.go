package judge

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// A ReadFailure is a check of a host's shelf in which the host did not serve the keeper's reads.
type ReadFailure struct {
	Wrong     bool // it sent bytes that fail the root, which no load explains
	Sustained bool // it had failed the reads of an earlier check too, which ended with no verdict
	Loaded    bool // repairs that keepers have ordered were filling its link
}

// AddRead records a failed check. standsGood says whether the host's seats still count, and paused is
// called only if a dismissal depends on it.
//
// One stall fails all the checks that are under way. So those within a grace of the last that counted are the same offence,
// and so are all that repairs explain. That spares the host blame, and puts off no repair: a host that goes
// on failing is suspended, with or without an excuse.
func (o *Offences) AddRead(d settings.Deadline, now group.Instant, f ReadFailure, standsGood bool, paused func() bool) {
	before, episodes := o.Penalty(d, now), o.Recent(d, FailedRead, now)
	graceAfter := func(kind Offence) bool { return now.Sub(o[kind].Last).Abs() >= d.Grace() }
	later := episodes > 0 && graceAfter(FailedRead)
	again := o.Recent(d, FailedShelf, now) > 0 && graceAfter(FailedShelf) // The hour of that episode's offence may be over.
	// The episode that earns a suspension may not turn it into a dismissal too.
	blamed := f.Wrong || !f.Loaded && (later || episodes > 1 && graceAfter(Starving))
	if o.Add(d, FailedShelf, now); f.Wrong || later && !f.Loaded || episodes == 0 {
		o.Add(d, FailedRead, now)
	}
	goesOn := f.Sustained || later || again || episodes > 1
	if goesOn && o.Recent(d, FailedShelf, now) >= SuspendAt && (standsGood || before < Suspension) {
		o.Add(d, Starving, now)
	}
	if before < Dismissal && o.Penalty(d, now) == Dismissal && (!blamed || paused()) {
		o[FailedRead].Count = min(o[FailedRead].Count, DismissAt-1)
		o[Starving].Count, o[Starving].Last = 1, now
	}
	if !f.Loaded && o.Penalty(d, now) == Suspension {
		o.Add(d, Unexcused, now)
	}
}

// BarReturn reports whether a host that is gone may not win back its seats by proving and serving them. Otherwise
// one that starves its readers could relent whenever it was suspended.
func (o *Offences) BarReturn(d settings.Deadline, now group.Instant) bool {
	penalty := o.Penalty(d, now)
	_, dismissed := o.Dismissal(d, now)
	return dismissed || penalty == Suspension && o.Recent(d, Unexcused, now) > 0
}

// SentAway is a tally of the hosts that are serving a suspension or a dismissal.
type SentAway struct {
	Hosts int   // that held anything
	Share Share // what they held at the time
}

// Count adds a host that held some share.
func (s *SentAway) Count(held Share) {
	if held > 0 {
		s.Hosts, s.Share = s.Hosts+1, s.Share+held
	}
}

// Paused reports whether a further host is only suspended, where it would be dismissed. So many failures at once
// are more likely an overload, which grows with each link and disk that is shut out. The pause ends as those penalties do.
func (s SentAway) Paused() bool { return s.Hosts > 1 && s.Share >= MaxBanned }
