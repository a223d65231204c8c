package audit

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// RecordLoss marks a shelf as lost in the catalog, and records the offence if it is a stall or a
// lie. The loss is dated from the shelf's last proof, or from a complaint against it or its
// host's absence if that is earlier. A loss that the catalog refuses is kept in memory, for status to count.
func (s *Service) RecordLoss(ctx context.Context, held groups.Holding, why judge.Outcome) error {
	if why == judge.Stalled {
		return s.recordLoss(ctx, held, why, seats.Stall)
	}
	return s.recordLoss(ctx, held, why, seats.Lose)
}

// recordLoss has the record changed by lose. A failed read is never a [seats.Stall], however it failed.
func (s *Service) recordLoss(ctx context.Context, held groups.Holding, why judge.Outcome, lose func(*group.Record, int, int64)) error {
	if why == judge.Stalled {
		if err := s.checkOwnLink(ctx); err != nil {
			return err
		}
	}
	since := s.lastSound(held)
	s.withAudit(held.Seat.Host, func(a *hostAudit) {
		if firstMS, again := a.unrecorded[held]; again { // An earlier try keeps its date.
			since = min(since, time.Duration(firstMS)*time.Millisecond)
		}
	})
	holder, _ := s.Catalog.Host(held.Seat.Host)
	if holder.Standing == api.Gone { // It has come back, and the shelf has been of no use since it left.
		since = min(since, time.Duration(holder.SinceMS)*time.Millisecond-s.ClockSetBy())
	}
	for _, c := range holder.Complaints {
		if c.Group == held.Shelf.Group {
			since = min(since, time.Duration(c.MadeMS)*time.Millisecond-s.ClockSetBy())
		}
	}
	// The stall is written first: if this keeper died after writing the loss, no other would
	// challenge the shelf again. There is no stall if the host has meanwhile reported the loss
	// itself.
	if rec, ok := s.Catalog.Group(held.Shelf.Group); ok && why == judge.Stalled && held.StandsIn(rec) {
		_ = s.RecordOffence(ctx, holder, judge.Stall, held.Shelf.Group) // If this fails, the next stall will do.
	}
	if err := s.writeLoss(ctx, held, since, lose); err != nil {
		s.withAudit(held.Seat.Host, func(a *hostAudit) { set(&a.unrecorded, held, since.Milliseconds()) })
		return err
	}
	s.withAudit(held.Seat.Host, func(a *hostAudit) { delete(a.unanswered, held) })
	s.Log.Info("shelf lost", "group", held.Shelf.Group, "index", held.Shelf.Index, "host", s.HostName(held.Seat.Host), "why", why)
	s.RepairDue.Raise()
	if why != judge.Stalled {
		s.scrubOthers(held.Shelf)
	}
	if why == judge.Lied {
		return s.RecordOffence(ctx, holder, judge.Lie, held.Shelf.Group)
	}
	return nil
}

// recordRefusedLosses writes down those of a host's losses that the catalog has refused, with their own dates.
func (s *Service) recordRefusedLosses(ctx context.Context, num group.HostNum) {
	var refused map[groups.Holding]int64
	s.withAudit(num, func(a *hostAudit) { refused = maps.Clone(a.unrecorded) })
	for _, held := range slices.SortedFunc(maps.Keys(refused), func(a, b groups.Holding) int { return a.Shelf.Compare(b.Shelf) }) {
		if err := s.writeLoss(ctx, held, time.Duration(refused[held])*time.Millisecond, seats.Lose); err != nil && !errors.Is(err, catalog.ErrConflict) {
			return
		}
	}
}

func (s *Service) writeLoss(ctx context.Context, held groups.Holding, since time.Duration, lose func(*group.Record, int, int64)) error {
	return s.groups.Amend(ctx, held, func(rec *group.Record) { lose(rec, held.Shelf.Index, s.DateMS(since)) })
}

// lastSound returns the earliest steady time at which a shelf can have been lost.
func (s *Service) lastSound(held groups.Holding) time.Duration {
	since := s.SteadyTime() - s.Settings.ProofPeriod()
	s.members.MonitorOf(held.Seat.Host).WithHistory(func(history *judge.Host, _ judge.Time) {
		since = cmp.Or(history.LastSound(held.Shelf.Group), since)
	})
	return since
}

// recordWait writes down a late challenge: its seed, for how long it has been waited for, and
// what follows. If that fails, the next beat tries again.
func (s *Service) recordWait(ctx context.Context, held groups.Holding, seed slot.Seed, wait time.Duration, overdue group.Overdue) {
	if overdue != 0 && (s.Health.LinkSuspect() || s.checkOwnLink(ctx) != nil) {
		return
	}
	since := s.lastSound(held)
	err := s.groups.Amend(ctx, held, func(rec *group.Record) {
		seats.MarkLate(rec, held.Shelf.Index, seed)
		seats.MarkUnanswered(rec, held.Shelf.Index, wait, overdue, s.DateMS(since))
	})
	if err == nil && overdue != 0 {
		s.Log.Info("proof overdue", "group", held.Shelf.Group, "index", held.Shelf.Index, "host", s.HostName(held.Seat.Host), "for", wait)
		s.RepairDue.Raise()
	}
}

// countUnrecorded publishes, in a host's status, the losses that the catalog refused. It forgets
// those that have been written since, or that a proof has disproved. A proof disproves nothing
// while there is a complaint against the shelf.
func (s *Service) countUnrecorded(h members.OwnHost, a *hostAudit) {
	var sum view.Unrecorded
	for held, sinceMS := range a.unrecorded {
		rec, ok := s.Catalog.Group(held.Shelf.Group)
		complained := slices.ContainsFunc(h.Record.Complaints, func(c catalog.Complaint) bool { return c.Group == held.Shelf.Group })
		if !ok || !held.StandsIn(rec) || !complained && h.Monitor.LastProof(rec.ID).Milliseconds() > sinceMS {
			delete(a.unrecorded, held)
			continue
		}
		date := s.DateMS(time.Duration(sinceMS) * time.Millisecond)
		sum.Slots, sum.SinceMS = sum.Slots+int64(s.ContentsOf(rec).Files), min(cmp.Or(sum.SinceMS, date), date)
	}
	if was := h.Status.Unrecorded; sum.Slots != was.Slots || sum.SinceMS != was.SinceMS {
		h.Monitor.Publish(func(p *view.Status) { p.Unrecorded.Slots, p.Unrecorded.SinceMS = sum.Slots, sum.SinceMS })
	}
}
