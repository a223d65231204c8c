package audit

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// savedComplaintTask has a limit of its own, so that a flood of new complaints cannot hold up
// those that are saved, or that a routine probe has raised.
var savedComplaintTask = &task.Kind{Name: "check a saved complaint", Limit: 64}

// hostComplaint names a stripe on one host.
type hostComplaint struct {
	host      group.HostNum
	complaint catalog.Complaint
}

// startChecks checks the complaints that are saved against one of this keeper's hosts.
func (s *Service) startChecks(h catalog.Host) {
	for _, c := range h.Complaints {
		s.startCheck(savedComplaintTask, h, c, nil)
	}
}

var returnTask = &task.Kind{Name: "read from a host that was gone", Limit: 64}

// checkReturn checks a random stripe of a host that was gone, as it would a complaint. If one is open, that will do.
func (s *Service) checkReturn(h members.OwnHost, a *hostAudit) {
	if !h.OwesRead || len(h.Record.Complaints) > 0 || h.Now.Real-a.lastReturn < s.Deadline.Recheck() || !s.load.HasRoomFor(returnTask) {
		return
	}
	a.lastReturn = h.Now.Real
	for c := range s.randomStripes(h.Record, byBytes) {
		s.startCheck(returnTask, h.Record, c, nil)
		return
	}
	if h.Record.Offences.Penalty(s.Deadline, s.Catalog.Clock()) < judge.Suspension { // Its having nothing to serve must not end one.
		h.Monitor.NoteServed()
	}
}

// startCheck begins to check a complaint, unless its shelf is being checked or its stripe just
// was. If the complaint has just come from a reader, received is that message, and the limits on
// complaints apply.
func (s *Service) startCheck(kind *task.Kind, host catalog.Host, c catalog.Complaint, received *api.Complaint) {
	subject := node.HostInGroup{Group: c.Group, Host: host.Num}
	if s.loadedByRepair(host.Num) && !s.failedReadLately(host) {
		subject = node.HostInGroup{Host: host.Num} // One shelf at a time, since probes add to the host's load.
	}
	if time.Since(s.checked.Get(hostComplaint{host.Num, c.Subject()})) < s.Deadline.Recheck() {
		return
	}
	s.Tasks.Start(kind, subject, func(ctx context.Context) error {
		if _, running := s.checking.LoadOrStore(subject, true); running {
			return nil
		}
		defer s.checking.Delete(subject)
		if received != nil {
			return s.checkWithinLimit(ctx, host, c, received)
		}
		return s.checkComplaint(ctx, host, c, nil)
	})
}

// probeFor returns the read that checks a complaint. It reports false if the host is not meant
// to have that stripe.
func (s *Service) probeFor(host catalog.Host, c catalog.Complaint) (api.ReadProbeRequest, groups.Holding, bool) {
	rec, ok := s.Catalog.Group(c.Group)
	if !ok {
		return api.ReadProbeRequest{}, groups.Holding{}, false
	}
	held, holds := groups.HoldingOf(rec, host.Num)
	list, _ := s.Catalog.ListOf(rec)
	place, listed := list.At(c.Offset)
	if !holds || !listed || seats.Lacks(rec, held.Shelf.Index, c.Offset) || c.Stripe < 0 || c.Stripe >= place.Entry.Layout().Stripes() {
		return api.ReadProbeRequest{}, groups.Holding{}, false
	}
	return api.ReadProbeRequest{
		Source: api.Source{Index: held.Shelf.Index, Peer: host.Peer},
		Group:  c.Group, Place: place, Stripe: c.Stripe, Within: s.Deadline.AnswerLimit(),
	}, held, true
}

var errInconclusive = errors.New("the probe was inconclusive")

// checkComplaint reads the stripe that a complaint names, and records a loss and an offence if
// the host fails. A complaint that takes long, or cannot be judged now, is saved, so that it
// outlives this keeper and the host's absence.
//
// The complaint stays open until the host serves the first read of a check. Until then the time for
// which it has not served adds up, and it loses the shelf at the limit. Load stops neither, and
// a silence excuses only a check's first read: a host can feign both, or serve for a moment in each check.
func (s *Service) checkComplaint(ctx context.Context, host catalog.Host, c catalog.Complaint, evidence *api.Evidence) error {
	newHere := s.newToKeeper(host.Num)
	if c.Unserved > 0 && !newHere && !pause.For(ctx, s.recheckDelay()) {
		return ctx.Err()
	} else if !s.groups.FetchList(ctx, c.Group) { // or the complaint would seem to name no file
		return node.ErrNoList
	}
	before, known := s.Catalog.Group(c.Group)
	req, held, ok := s.probeFor(host, c)
	if !known || !ok {
		return s.dropComplaint(ctx, host.Num, c)
	}
	req.Evidence = evidence // checked against the host's own proved block
	late := time.AfterFunc(s.Deadline.ProbeLate(), func() { s.saveComplaint(ctx, host, c) })
	var found finding
	began := s.uptimeOf(host.Num)
	if newHere {
		found = s.judgeReadSaving(ctx, host, c, req)
	} else {
		found = s.judgeRead(ctx, host, req)
	}
	late.Stop()
	outcome, open, away := found.outcome, c, s.goneAndSilent(host.Num, began)
	if found.unserved > 0 {
		open.Unserved = unservedBy(host) + found.unserved
	} else if found.served {
		s.members.MonitorOf(host.Num).NoteServed()
	}
	switch {
	case outcome == judge.Lied || outcome == judge.Admitted || outcome == judge.Excused:
		// These are final, however long the host has failed its reads.
	case open.Unserved >= s.Deadline.ReplaceAfter() && found.unserved > 0:
		outcome = judge.Stalled
	case outcome == judge.Stalled && (!found.excusable || s.failedReadLately(host)):
		// The stall stands. An excuse does not help a host that has lately failed another read.
	case outcome == judge.Void || found.unserved > 0:
		err := s.saveComplaint(ctx, host, open)
		if err == nil && outcome == judge.Stalled && s.busyWithRepair(host.Num) && !s.loadedByRepair(host.Num) && s.uptimeOf(host.Num).absent == began.absent {
			// Only repairs excuse it. Were its other shelves to wait for the next verdict, they could not be rebuilt in time.
			err = s.editComplaints(ctx, host.Num, func(saved []catalog.Complaint) []catalog.Complaint {
				record := host
				record.Complaints = saved
				return s.topUpComplaints(record)
			})
		}
		return errors.Join(errInconclusive, err)
	}
	s.checked.Set(hostComplaint{host.Num, c.Subject()})
	if outcome == judge.Stalled {
		if held, _, _ = s.latest(held); s.awaitAdmission(ctx, host, c.Group) {
			outcome = judge.Admitted
		} else if open.Unserved >= s.Deadline.ReplaceAfter() {
			held, _, _ = s.latest(held) // Dropping a stray shelf changes the seat too, and must not void so many failed reads.
		}
	}
	// A shelf with a hole that cannot be filled is repaired in place more often than a check can
	// end. Each repair changes its seat, and that must not void the verdict.
	if after, ok := s.Catalog.Group(c.Group); ok && outcome != judge.Admitted && seats.HolesUnchanged(before, after, held.Shelf.Index) {
		held.Seat = after.Seats[held.Shelf.Index]
	}
	if outcome.Loss() {
		s.members.MonitorOf(host.Num).NoteLoss()
		if err := s.recordLoss(ctx, held, outcome, seats.Lose); err == nil && outcome != judge.Admitted {
			failure := judge.ReadFailure{Wrong: outcome == judge.Lied, Sustained: open.Unserved >= s.Deadline.ReplaceAfter(), Loaded: found.loaded}
			return s.recordFailedRead(ctx, host, failure, away && outcome == judge.Stalled)
		} else if _, _, holds := s.latest(held); errors.Is(err, catalog.ErrConflict) && holds && outcome == judge.Stalled {
			return errors.Join(err, s.saveComplaint(ctx, host, open)) // The verdict is void, but its failed reads still add up.
		} else if err != nil && !errors.Is(err, catalog.ErrConflict) {
			return errors.Join(err, s.saveComplaint(ctx, host, c)) // The trouble may be this keeper's own.
		}
	}
	return s.dropComplaint(ctx, host.Num, c)
}

// unservedBy returns for how long a host has failed the reads of its open complaints.
func unservedBy(h catalog.Host) (longest time.Duration) {
	for _, c := range h.Complaints {
		longest = max(longest, c.Unserved)
	}
	return longest
}

// recheckDelay is drawn at random, so that a host cannot serve only when it knows that a check begins.
func (s *Service) recheckDelay() time.Duration {
	return s.Deadline.Recheck() - time.Duration(node.Rand.Int64N(int64(s.Deadline.Recheck()*2/3)))
}

func (s *Service) newToKeeper(num group.HostNum) (is bool) {
	s.members.MonitorOf(num).WithHistory(func(history *judge.Host, now judge.Time) { is = history.NewToKeeper(now) })
	return is
}

// admitsLoss challenges a host's shelf, and reports whether the host admits to a loss. It reads
// the record again, since the shelf may have been repaired or lost since the check began.
func (s *Service) admitsLoss(ctx context.Context, h catalog.Host, id group.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.ReportDamageWithin())
	defer cancel()
	rec, ok := s.Catalog.Group(id)
	if !ok {
		return false
	}
	held, ok := groups.HoldingOf(rec, h.Num)
	if !ok {
		return false
	}
	q, ok := s.QuestionFor(rec, held.Shelf.Index, h.Peer)
	return ok && s.Attempt(ctx, held, q).Slots == judge.Admitted
}

// awaitAdmission tells a host that has lost a stripe from one that withholds it. An honest host
// admits the loss when challenged. Or it reports the damage in a heartbeat, so this waits for
// that: the shelf is then lost already, and no offence is recorded.
func (s *Service) awaitAdmission(ctx context.Context, host catalog.Host, id group.ID) bool {
	end := time.Now().Add(s.Deadline.ReportDamageWithin())
	if s.admitsLoss(ctx, host, id) {
		return true
	}
	pause.For(ctx, time.Until(end))
	return false
}
