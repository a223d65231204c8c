package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/probe"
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
// Load or absence excuses a host from one failed read, and not from the next. A host can feign
// both, and would otherwise keep its seats for as long as a storm lasts.
func (s *Service) checkComplaint(ctx context.Context, host catalog.Host, c catalog.Complaint, evidence *api.Evidence) error {
	if !s.groups.FetchList(ctx, c.Group) { // or the complaint would seem to name no file
		return node.ErrNoList
	}
	before, known := s.Catalog.Group(c.Group)
	req, held, ok := s.probeFor(host, c)
	if !known || !ok {
		return s.dropComplaint(ctx, host.Num, c)
	}
	req.Evidence = evidence // checked against the host's own proved block
	late := time.AfterFunc(s.Deadline.ProbeLate(), func() { s.saveComplaint(ctx, host, c) })
	outcome, excusable := s.judgeRead(ctx, host, req)
	late.Stop()
	if excuse := excusable && !s.excuseUsed(host); excuse || outcome == judge.Void {
		open := c
		open.Excused = excuse
		return errors.Join(errInconclusive, s.saveComplaint(ctx, host, open))
	}
	s.checked.Set(hostComplaint{host.Num, c.Subject()})
	if outcome == judge.Stalled && s.awaitAdmission(ctx, host, c.Group) {
		outcome = judge.Admitted
	}
	// A shelf with a hole that cannot be filled is repaired in place more often than a check can
	// end. Each repair changes its seat, and that must not void the verdict.
	if after, ok := s.Catalog.Group(c.Group); ok && outcome != judge.Admitted && seats.HolesUnchanged(before, after, held.Shelf.Index) {
		held.Seat = after.Seats[held.Shelf.Index]
	}
	if outcome.Loss() {
		s.members.MonitorOf(host.Num).NoteLoss()
		if err := s.RecordLoss(ctx, held, outcome); err == nil && outcome != judge.Admitted {
			return s.RecordOffence(ctx, host, judge.FailedRead, held.Shelf.Group)
		} else if err != nil && !errors.Is(err, catalog.ErrConflict) {
			return errors.Join(err, s.saveComplaint(ctx, host, c))
		}
	}
	return s.dropComplaint(ctx, host.Num, c)
}

// excuseUsed reports whether a host has lately failed a read, whether or not that was excused.
func (s *Service) excuseUsed(h catalog.Host) bool {
	return s.failedReadLately(h) || slices.ContainsFunc(h.Complaints, func(c catalog.Complaint) bool { return c.Excused })
}

// judgeRead goes by what this keeper reads, and by no other host's word. Wrong bytes always
// count, and withheld ones only if the keeper was fit to judge. A stall is excusable if repairs
// were loading the host, or it was away for so long that it had little time to answer.
func (s *Service) judgeRead(ctx context.Context, host catalog.Host, req api.ReadProbeRequest) (_ judge.Outcome, excusable bool) {
	loaded := s.loadedByRepair(host.Num)
	before := s.uptimeOf(host.Num)
	if !before.answering {
		return judge.Void, false // Package members judges silence.
	}
	if outcome := s.readUntilServed(ctx, host, req); outcome != judge.Stalled {
		return outcome, false
	}
	after := s.uptimeOf(host.Num)
	unfit, absent, slack := after.unfit-before.unfit, after.absent-before.absent, s.Deadline.ProbeSlack()
	if after.monitor != before.monitor || unfit > slack {
		return judge.Void, false
	}
	return judge.Stalled, !after.answering || unfit+absent > slack || loaded || s.loadedByRepair(host.Num)
}

// readsPerCheck is the most reads that a check makes of a host that refuses each at once.
const readsPerCheck = 4

// readUntilServed gives a host as long to serve as a challenge does, so that one broken
// connection or a brief refusal costs it nothing.
func (s *Service) readUntilServed(ctx context.Context, host catalog.Host, req api.ReadProbeRequest) judge.Outcome {
	for began := time.Now(); ; {
		next := time.Now().Add(req.Within / (readsPerCheck - 1))
		switch probe.Read.Run(ctx, s.Node, req) {
		case api.Served:
			return judge.Passed
		case api.Wrong:
			return judge.Lied
		case api.Unreachable:
			return judge.Void
		case api.SharesLate:
			if s.loadedByRepair(host.Num) {
				return judge.Void // A link keeps a part for readers, but all rebuilders share one queue.
			}
		}
		if time.Since(began) >= req.Within {
			return judge.Stalled
		}
		if s.admitsLoss(ctx, host, req.Group) {
			return judge.Admitted
		}
		if _, _, owed := s.probeFor(host, catalog.Complaint{Group: req.Group, Offset: req.Place.Offset, Stripe: req.Stripe}); !owed {
			return judge.Excused // The loss has been recorded meanwhile.
		}
		if !pause.For(ctx, time.Until(next)) {
			return judge.Void
		}
	}
}

// loadedByRepair reports whether a host is slow while it bears load that keepers have ordered:
// in a storm, or because some rebuild has too few quicker sources. Such a host may be late with
// any answer, and to move its shelves would add to the load.
func (s *Service) loadedByRepair(num group.HostNum) bool {
	v := s.View()
	if h := v.Host(num); !h.SlowLink && h.Standing() != api.Slow {
		return false
	}
	return s.load.InStorm() || len(v.Rebuilding) > 0 && slices.ContainsFunc(s.Catalog.RecordsOf(num), func(rec *group.Record) bool {
		return v.Rebuilding[rec.ID] && v.Swarm.QuickSources(rec) < rec.Code.D
	})
}

// uptime is how much of the time so far cannot be held against a host. The difference of two is
// meaningful only if they have the same monitor.
type uptime struct {
	monitor   *members.Monitor // nil unless the host is this keeper's
	answering bool             // the host is answering pings now
	absent    time.Duration    // time in which the host was silent
	unfit     time.Duration    // time in which this keeper was unfit to judge
}

func (s *Service) uptimeOf(num group.HostNum) (a uptime) {
	w := s.members.MonitorOf(num)
	w.WithHistory(func(history *judge.Host, now judge.Time) {
		unfit := max(now.Real, s.SteadyTime()) - now.Fair // just after a pause, the clock has yet to tick
		a = uptime{w, !history.Silent(now), history.Absence(now), unfit}
	})
	return a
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
