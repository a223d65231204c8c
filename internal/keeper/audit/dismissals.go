package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// recordFailedRead adds a failed check to a host's record, and has all its shelves move if
// [judge.Offences.AddRead] suspends or dismisses it. With onlyFirst, it adds nothing to a record that has such an offence.
func (s *Service) recordFailedRead(ctx context.Context, offender catalog.Host, failure judge.ReadFailure, onlyFirst bool) error {
	h, err := s.Catalog.UpdateBan(ctx, offender.Num, func(h *catalog.Host, tally func() judge.Bans) error {
		now, before, previous := s.Catalog.Clock(), h.Offences, time.Now()
		if s.failedReadLately(*h) && h.FailedReadMS != 0 {
			previous = time.UnixMilli(h.FailedReadMS)
		}
		if h.Peer.ID != offender.Peer.ID {
			return catalog.ErrConflict // A new catalog has given its number to another host.
		} else if onlyFirst && h.Offences[judge.FailedRead].Count > 0 {
			return errCounted
		}
		h.Offences.AddRead(s.Deadline, now, failure, h.Standing == api.Good, func() bool { return tally().SentAway.Paused() })
		if h.Offences[judge.FailedRead] != before[judge.FailedRead] {
			h.FailedReadMS = time.Now().UnixMilli()
		}
		dismissed := h.Offences.Penalty(s.Deadline, now) == judge.Dismissal
		sentAway := dismissed || h.Offences.Earned(judge.Suspension, now)
		if h.Standing == api.Good && sentAway {
			// The host has been failing since it was first accused, or its previous probe began. A later date
			// would put off its repair, and the warning that its slots are overdue.
			sinceMS := accusedSince(*h, previous.Add(-s.Deadline.Grace()).UnixMilli())
			h.TakeStanding(api.Gone, sinceMS, s.members.ShareHeldBy(h.Num))
		}
		h.SentAway = h.SentAway || sentAway
		// Challenges would show nothing on its other shelves. These reads decide whether a suspension ends in a dismissal.
		if h.Complaints = s.topUpComplaints(*h); dismissed {
			h.Complaints = nil
		}
		return nil
	})
	if err == nil {
		s.Log.Warn("host has offended", "host", h.Peer.ID.Short(), "offence", judge.FailedRead, "count", h.Offences[judge.FailedRead].Count,
			"shelves", h.Offences[judge.FailedShelf].Count, "loaded", failure.Loaded, "standing", h.Standing)
	} else if errors.Is(err, errCounted) {
		return nil
	}
	return err
}

// ReportDismissals says when dismissals are paused, and why.
func (s *Service) ReportDismissals(v *view.View, r *api.SwarmReport) {
	var away judge.SentAway
	for h := range v.All() {
		h.Record.CountSentAway(&away, s.Deadline, v.Clock)
	}
	if r.DismissalsPaused = away.Paused(); r.DismissalsPaused {
		r.Warnings = append(r.Warnings, fmt.Sprintf("dismissals are paused, since %d hosts with %.0f%% of the bytes have lately been sent away for failing their readers. "+
			"Further hosts that fail still lose their shelves, but may come back after %v. The pause ends by itself; check whether the hosts' links are full",
			away.Hosts, 100*min(away.Share.Fraction(), 1), s.Deadline.Probation()))
	}
}
