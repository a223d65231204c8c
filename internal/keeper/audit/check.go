package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/probe"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/guard"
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
	h.Monitor.NoteServed()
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
	case open.Unserved >= s.Deadline.ReplaceAfter() && found.unserved > 0:
		outcome = judge.Stalled
	case outcome == judge.Stalled && (!found.excusable || s.failedReadLately(host)):
	case outcome == judge.Void || found.unserved > 0:
		return errors.Join(errInconclusive, s.saveComplaint(ctx, host, open))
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
		if err := s.RecordLoss(ctx, held, outcome); err == nil && outcome != judge.Admitted {
			return s.recordOffence(ctx, host, judge.FailedRead, held.Shelf.Group, away && outcome == judge.Stalled)
		} else if _, _, holds := s.latest(held); errors.Is(err, catalog.ErrConflict) && holds && outcome == judge.Stalled {
			return errors.Join(err, s.saveComplaint(ctx, host, open)) // The verdict is void, but its failed reads still add up.
		} else if err != nil && !errors.Is(err, catalog.ErrConflict) {
			return errors.Join(err, s.saveComplaint(ctx, host, c)) // The trouble may be this keeper's own.
		}
	}
	return s.dropComplaint(ctx, host.Num, c)
}

// goneAndSilent reports whether a host is gone, and has been silent again since a check began. All its seats are moving
// already. If such failed reads added up, they would dismiss an honest host for a day after its outages have ended.
// The first still counts, so that a host which feigns them gets no seat by a proof alone.
func (s *Service) goneAndSilent(num group.HostNum, began uptime) bool {
	h, _ := s.Catalog.Host(num)
	now := s.uptimeOf(num)
	return h.Standing == api.Gone && (!now.answering || now.absent-began.absent > s.Deadline.ProbeSlack())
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

// finding is how one check has ended.
type finding struct {
	outcome  judge.Outcome
	served   bool          // to a reader, in the end
	unserved time.Duration // for how long the host failed its reads, up to the time that it had
	// excusable means that a stall alone is no verdict: repairs were loading the host, or it was
	// away or out of reach for so long that it had little time to answer.
	excusable bool
}

// judgeRead goes by what this keeper reads, and by no other host's word. Wrong bytes always
// count, and withheld ones only if the keeper was fit to judge.
func (s *Service) judgeRead(ctx context.Context, host catalog.Host, req api.ReadProbeRequest) finding {
	loaded := s.readsAreLoaded(host.Num)
	before := s.uptimeOf(host.Num)
	if !before.answering && !before.present {
		return finding{outcome: judge.Void} // Package members judges silence.
	}
	found := s.readUntilServed(ctx, host, req)
	after := s.uptimeOf(host.Num)
	unfit, absent, slack := after.unfit-before.unfit, after.absent-before.absent, s.Deadline.ProbeSlack()
	if after.monitor != before.monitor || unfit > slack || ctx.Err() != nil {
		if found.unserved = 0; found.outcome == judge.Stalled {
			return finding{outcome: judge.Void}
		}
	}
	found.excusable = found.excusable || !after.answering || unfit+absent > slack || loaded || s.readsAreLoaded(host.Num)
	return found
}

func (s *Service) newToKeeper(num group.HostNum) (is bool) {
	s.members.MonitorOf(num).WithHistory(func(history *judge.Host, now judge.Time) { is = history.NewToKeeper(now) })
	return is
}

// judgeReadSaving is [Service.judgeRead] for a keeper that may not stay until the check ends. It times a
// read that makes no headway as it would a challenge, saves that time in the complaint, and stops at the limit.
func (s *Service) judgeReadSaving(ctx context.Context, host catalog.Host, c catalog.Complaint, req api.ReadProbeRequest) finding {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	var headway gather.Headway
	ended := make(chan finding, 1)
	s.Tasks.Go(func(context.Context) {
		var found finding
		guard.Run(func() { found = s.judgeRead(headway.Follow(reading), host, req) })
		ended <- found
	})
	w, before := s.members.MonitorOf(host.Num), unservedBy(host)
	var timer judge.Challenge
	w.WithHistory(func(history *judge.Host, now judge.Time) { timer = history.Open(now) })
	beat := time.NewTicker(s.Deadline.Beat())
	defer beat.Stop()
	for {
		select {
		case found := <-ended:
			return found
		case <-ctx.Done():
			return finding{outcome: judge.Void}
		case <-beat.C:
		}
		wait, overdue := before, group.Overdue(0)
		ours := w.WithHistory(func(history *judge.Host, now judge.Time) {
			if headway.Made() {
				timer = history.Open(now)
			}
			wait, overdue = history.Unanswered(now, timer, before)
		})
		switch {
		case !ours:
			return finding{outcome: judge.Void}
		case wait <= max(before, c.Unserved):
		case overdue == group.Replace:
			return finding{outcome: judge.Stalled, unserved: wait - before}
		default:
			c.Unserved = wait
			_ = s.saveComplaint(ctx, host, c) // If this fails, the next step will do.
		}
	}
}

// readsPerCheck is the most reads that a check makes of a host that refuses each at once.
const readsPerCheck = 4

// readUntilServed gives a host as long to serve as a challenge does, so that one broken
// connection or a brief refusal costs it nothing.
func (s *Service) readUntilServed(ctx context.Context, host catalog.Host, req api.ReadProbeRequest) (found finding) {
	end := func(outcome judge.Outcome) finding { found.outcome = outcome; return found }
	// A host that was mostly silent already has not just gone down. If that excused it, it could void every check.
	began, seldomUp := time.Now(), s.uptimeOf(host.Num).mostlySilent
	result, away := s.readWhileUp(ctx, host.Num, req)
	if began = began.Add(away); away > 0 {
		found.unserved = time.Millisecond // The host chose when this read was made, so the complaint stays open for one at a random time.
	}
	for asked := began; ; result = probe.Read.Run(ctx, s.Node, req) {
		switch found.served = result == api.Served || result == api.SharesLate; result {
		case api.Served:
			return end(judge.Passed)
		case api.Wrong:
			return end(judge.Lied)
		case api.Unreachable:
			if away == 0 && !seldomUp && !s.uptimeOf(host.Num).present {
				return end(judge.Void)
			}
			found.excusable = true // It may be hiding from readers, or have only just gone down.
		case api.SharesLate:
			// A link keeps a part for readers, but all rebuilders share one queue, which a storm can fill at any host.
			// The complaint stays open, and rebuilds do without this host's shares meanwhile.
			if s.load.InStorm() || s.loadedByRepair(host.Num) {
				return end(judge.Void)
			}
		}
		if time.Since(began) >= req.Within {
			found.unserved = req.Within
			return end(judge.Stalled)
		}
		if s.admitsLoss(ctx, host, req.Group) {
			return end(judge.Admitted)
		}
		if _, _, owed := s.probeFor(host, catalog.Complaint{Group: req.Group, Offset: req.Place.Offset, Stripe: req.Stripe}); !owed {
			return end(judge.Excused) // The loss has been recorded meanwhile.
		}
		if !pause.For(ctx, req.Within/(readsPerCheck-1)-time.Since(asked)) {
			return end(judge.Void)
		}
		asked, found.unserved = time.Now(), min(time.Since(began), req.Within)
	}
}

// readWhileUp makes the first read of a check. If that fails during a silence, it is made again as soon as the host
// answers, a few times, and away is the wait between those reads. Package members counts that, and it must not count twice.
// The time for which a read is open always counts, or a host could hold each for its whole limit by ignoring a few pings.
// A host that is mostly silent gets no further read, or it could serve only when it answered a ping.
func (s *Service) readWhileUp(ctx context.Context, num group.HostNum, req api.ReadProbeRequest) (result api.Finding, away time.Duration) {
	for began, reads := time.Now(), 1; ; reads++ {
		before := s.uptimeOf(num)
		if result = probe.Read.Run(ctx, s.Node, req); result == api.Served || result == api.Wrong {
			return result, away
		}
		failed, up := time.Now(), s.uptimeOf(num)
		if result == api.Unreachable && up.answering && up.present {
			pause.For(ctx, 3*s.Deadline.Prompt()) // for its pings to show whether it has just gone down
			up = s.uptimeOf(num)
		}
		for up.monitor == before.monitor && up.monitor != nil && !up.answering && !up.mostlySilent && pause.For(ctx, s.Deadline.BusyTick()) {
			up = s.uptimeOf(num)
		}
		silence := up.absent - before.absent
		if !up.answering || up.monitor != before.monitor || up.mostlySilent || silence == 0 {
			return result, away
		} else if away += min(silence, time.Since(failed)); reads == readsPerCheck || time.Since(began)-away >= req.Within {
			return result, away
		}
	}
}

// loadedByRepair reports whether a host is slow while it bears load that keepers have ordered:
// in a storm, or because some rebuild has too few quicker sources. Such a host may be late with
// any answer, and to move its shelves would add to the load.
func (s *Service) loadedByRepair(num group.HostNum) bool {
	return isSlow(s.View().Host(num)) && s.load.InStorm() || s.rebuildsLack(num, func(c erasure.Code) int { return c.D })
}

// readsAreLoaded is [Service.loadedByRepair] for any host in a storm. Pings and proofs go first on a
// host's link and disk, so it need not seem slow for its reads to be late.
func (s *Service) readsAreLoaded(num group.HostNum) bool {
	return s.load.InStorm() || s.loadedByRepair(num)
}

func isSlow(h *view.Host) bool { return h.SlowLink || h.Standing() == api.Slow }

// rebuildsLack reports whether a host is slow, and one of its groups is being rebuilt with fewer quick
// sources than some number.
func (s *Service) rebuildsLack(num group.HostNum, sources func(erasure.Code) int) bool {
	v := s.View()
	return isSlow(v.Host(num)) && len(v.Rebuilds) > 0 && slices.ContainsFunc(s.Catalog.RecordsOf(num), func(rec *group.Record) bool {
		return v.Rebuilding(rec.ID) && v.Swarm.QuickSources(rec) < sources(rec.Code)
	})
}

// uptime is how much of the time so far cannot be held against a host. The difference of two is
// meaningful only if they have the same monitor.
type uptime struct {
	monitor      *members.Monitor // nil unless the host is this keeper's
	answering    bool             // the host is answering pings now
	present      bool             // see [judge.Host.Present]
	mostlySilent bool             // see [judge.Host.MostlySilent]
	absent       time.Duration    // time in which the host was silent
	unfit        time.Duration    // time in which this keeper was unfit to judge
}

func (s *Service) uptimeOf(num group.HostNum) (a uptime) {
	w := s.members.MonitorOf(num)
	w.WithHistory(func(history *judge.Host, now judge.Time) {
		unfit := max(now.Real, s.SteadyTime()) - now.Fair // just after a pause, the clock has yet to tick
		a = uptime{w, !history.Silent(now), history.Present(now), history.MostlySilent(now), history.Absence(now), unfit}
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
