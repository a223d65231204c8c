package members

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/task"
)

// reviewStanding moves a host between good and gone.
func (s *Service) reviewStanding(h *host, now judge.Time) {
	w, record := h.monitor, h.record
	if s.Self.Trust().Revoked(record.Peer.ID) { // No probe could confirm its silence, and it can never come back.
		if record.Standing == api.Good || record.Standing == api.Leaving {
			s.setStanding(record, api.Gone, time.Now().UnixMilli())
		}
		return
	}
	switch record.Standing {
	case api.Good, api.Leaving:
		w.returning, w.interrupted = false, false
		w.audited = w.audited || len(record.Complaints) == 0 && w.history.Settled()
		if to := w.betterKeeper(now); to != (identity.ID{}) && s.mayPassOn(w, record) {
			s.passToKeeper(record, to, s.absenceOf(h))
		} else if w.history.Gone(now) {
			since := h.status.SilentMS
			if !w.history.Silent(now) {
				since = w.dateMS(now.Real - s.Deadline.Grace())
			}
			s.declareGone(record, h.status.Spell.Backdate(min(since, w.dateMS(w.history.DownSince()))), s.absenceOf(h))
		} else if v := s.View(); record.KeeperRested && !v.CanWork(v.Self) && w.leavesUnproved(now) {
			// This keeper rests, and may be unable to challenge it. With so long a doubt it is not passed here again.
			w.history.SetDoubt(max(w.history.DoubtAge(), s.Deadline.LongDoubt()))
			s.passToKeeper(record, identity.First(record.Peer.ID[:], v.Working), s.absenceOf(h))
		} else {
			s.saveAbsence(h, now)
		}
	case api.Banned:
		w.returning, w.interrupted = false, false // if it is unbanned, it must prove its shelves afresh
	case api.Gone:
		s.saveAbsence(h, now)
		// Proofs cannot restore a host that was sent away for failing its readers, until it could join again.
		if record.Offences.BarReturn(s.Deadline, s.Catalog.Clock()) {
			w.returning, w.interrupted = false, false
			return
		} else if !w.history.Met() || w.history.Silent(now) {
			return
		}
		if !w.returning {
			if w.interrupted {
				w.history.Continued(now)
			} else {
				w.history.Returned(now)
			}
			w.returning, w.interrupted, w.inventoryWanted = true, false, true
		} else if w.history.Settled() && !w.owesRead(now) {
			w.history.ForgetStalls() // Each has cost its shelf, and there may be none left to prove.
			if !w.history.Gone(now) {
				s.setStanding(record, api.Good, time.Now().UnixMilli())
			}
		}
	}
}

// leavesUnproved reports whether this keeper has had time to judge a shelf whose turn has come, and has not.
func (m *Monitor) leavesUnproved(now judge.Time) bool {
	return !m.history.NewToKeeper(now) && now.Real-m.history.ProvedThrough() > m.deadline.ProofLimit()
}

// owesRead reports whether a host that was gone has yet to serve a read. Its proofs do not show that readers can use its seats.
func (m *Monitor) owesRead(now judge.Time) bool {
	return m.returning && now.Real-m.servedAt > m.deadline.Grace()
}

// betterKeeper returns the keeper to which the host should be passed, or zero.
func (m *Monitor) betterKeeper(now judge.Time) identity.ID {
	switch {
	case !m.history.OutOfReach(now):
		return identity.ID{}
	case m.history.InDoubt() && m.history.DoubtAge() < m.deadline.Grace():
		return identity.ID{} // This keeper is about to give up its work, which moves all its hosts with one write.
	case m.history.ProbeResult() == judge.Reached:
		return m.reachedBy
	}
	return m.reachedLateBy
}

var downtimeTask = &task.Kind{Name: "save a host's downtime", Limit: 16}

// saveAbsence writes down a host's absence for its next keeper, if it has changed enough.
func (s *Service) saveAbsence(h *host, now judge.Time) {
	if !h.monitor.history.AbsenceUnsaved(now, h.status.Spell, h.record.Absence, h.retired()) {
		return
	}
	seen, absence := h.record, s.absenceOf(h)
	s.Tasks.Start(downtimeTask, seen.Num, func(ctx context.Context) error {
		return s.updateSeen(ctx, seen, func(h *catalog.Host) { h.Absence = absence })
	})
}

func (s *Service) absenceOf(h *host) judge.Absence {
	return h.monitor.history.AbsenceToSave(h.status.Spell, s.SteadyTime(), s.ClockSetBy())
}

func (s *Service) setStanding(h catalog.Host, to api.Standing, sinceMS int64) {
	change := func(h *catalog.Host) {
		h.TakeStanding(to, sinceMS, s.ShareHeldBy(h.Num))
	}
	s.changeHost(h, change, "host changed standing", "standing", to)
}

// setLeaving has a host's shelves move. If they were moving already, only [catalog.Host.Stays] changes.
func (s *Service) setLeaving(h catalog.Host, stays bool) {
	change := func(h *catalog.Host) {
		if h.Stays = stays; h.Standing != api.Leaving {
			h.TakeStanding(api.Leaving, time.Now().UnixMilli(), s.ShareHeldBy(h.Num))
		}
	}
	s.changeHost(h, change, "host changed standing", "standing", api.Leaving, "asked", !stays)
}

// declareGone saves a host's downtime with the verdict, as the catalog may have refused it until now.
// A host that is gone and has no shelves is not watched, so nothing would save it later.
func (s *Service) declareGone(h catalog.Host, sinceMS int64, absence judge.Absence) {
	change := func(h *catalog.Host) {
		h.TakeStanding(api.Gone, sinceMS, s.ShareHeldBy(h.Num))
		h.Absence = absence
	}
	s.changeHost(h, change, "host changed standing", "standing", api.Gone)
}

// mayPassOn reports whether a host may go to another keeper. One that was passed to this keeper within a deadline
// must first be audited here once its doubt is long, or it could go from keeper to keeper and never be judged.
func (s *Service) mayPassOn(w *Monitor, h catalog.Host) bool {
	brief := h.Standing != api.Gone && w.history.DoubtAge() > 0 && w.history.DoubtAge() < s.Deadline.LongDoubt()
	return brief || w.audited || h.Keeper != s.ID() || s.Catalog.Clock().Sub(h.Passed).Abs() >= time.Duration(s.Deadline)
}

// passToKeeper gives a host to another keeper, with its downtime.
func (s *Service) passToKeeper(h catalog.Host, to identity.ID, absence judge.Absence) {
	rests := !s.View().CanWork(to)
	change := func(h *catalog.Host) {
		h.Keeper, h.KeeperRested, h.Passed = to, rests, s.Catalog.Clock()
		h.Absence = absence
	}
	s.changeHost(h, change, "host handed to a keeper that can reach it", "keeper", to.Short())
}

// changeHost writes a change that was decided from the record seen, unless the record has
// changed since.
func (s *Service) changeHost(seen catalog.Host, change func(*catalog.Host), what string, details ...any) {
	s.Tasks.Start(standingTask, seen.Num, func(ctx context.Context) error {
		err := s.updateSeen(ctx, seen, change)
		if err == nil {
			s.Log.Info(what, slices.Concat([]any{"host", seen.Peer.ID.Short()}, details)...)
		}
		return err
	})
}

func (s *Service) updateSeen(ctx context.Context, seen catalog.Host, change func(*catalog.Host)) error {
	// A verdict that cannot be written now must not land when it is stale.
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	_, err := s.Catalog.UpdateHost(ctx, seen.Num, func(h *catalog.Host) error {
		if h.Revision != seen.Revision {
			return catalog.ErrConflict
		}
		change(h)
		return nil
	})
	return err
}

// ConductOf returns the offences that still count against a host, for its volunteer to see.
func (s *Service) ConductOf(h catalog.Host) api.Conduct {
	now := s.Catalog.Clock()
	var shutOut time.Duration
	switch h.Offences.Penalty(s.Deadline, now) {
	case judge.Suspension:
		shutOut = s.Deadline.Probation()
	case judge.Dismissal:
		shutOut = s.Deadline.Day()
	}
	return api.Conduct{
		Lies: h.Offences.Recent(s.Deadline, judge.Lie, now), BanAt: judge.BanAt,
		FailedReads: h.Offences.Recent(s.Deadline, judge.FailedRead, now), DismissAt: judge.DismissAt,
		ShutOutFor: shutOut,
	}
}

// ShareHeldBy returns the part of all the bytes that is in a host's seats.
func (s *Service) ShareHeldBy(num group.HostNum) judge.Share {
	var held int64
	for _, id := range s.Catalog.GroupsOf(num) {
		if rec, ok := s.Catalog.Group(id); ok {
			held += s.ContentsOf(rec).Span
		}
	}
	return judge.ShareOf(held, s.Catalog.Totals().Stored.Bytes)
}
