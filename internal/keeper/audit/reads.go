package audit

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/system/guard"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// finding is how one check has ended.
type finding struct {
	outcome  judge.Outcome
	served   bool          // to a reader, in the end
	unserved time.Duration // for how long the host failed its reads, up to the time that it had
	// excusable means that a stall alone is no verdict: repairs were loading the host, or it was
	// away or out of reach for so long that it had little time to answer.
	excusable bool
	// loaded means that rebuilds of other hosts' seats were filling its link. A storm alone
	// does not show that, since in a small network the host's own failures can make one.
	loaded bool
}

// judgeRead goes by what [Service.read] finds. Wrong bytes always
// count, and withheld ones only if the keeper was fit to judge, and no crowd was ahead of it.
func (s *Service) judgeRead(ctx context.Context, host catalog.Host, req api.ReadProbeRequest) finding {
	loaded, filled, crowd := s.readsAreLoaded(host.Num), s.load.RepairsFill(host.Num), s.servesCrowd(host.Num)
	before := s.uptimeOf(host.Num)
	if !before.answering && !before.present {
		return finding{outcome: judge.Void} // Package members judges silence.
	}
	found := s.readUntilServed(ctx, host, req)
	after := s.uptimeOf(host.Num)
	unfit, absent, slack := after.unfit-before.unfit, after.absent-before.absent, s.Deadline.ProbeSlack()
	if after.monitor != before.monitor || unfit > slack || ctx.Err() != nil || crowd || s.servesCrowd(host.Num) {
		if found.unserved = 0; found.outcome == judge.Stalled {
			return finding{outcome: judge.Void}
		}
	}
	found.loaded = filled || s.load.RepairsFill(host.Num)
	found.excusable = found.excusable || !after.answering || unfit+absent > slack || loaded || s.readsAreLoaded(host.Num)
	return found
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
		wait, overdue, crowd := before, group.Overdue(0), s.servesCrowd(host.Num)
		ours := w.WithHistory(func(history *judge.Host, now judge.Time) {
			if headway.Made() || crowd {
				timer = history.Open(now)
			}
			wait, overdue = history.Unanswered(now, timer, before)
		})
		switch {
		case !ours:
			return finding{outcome: judge.Void}
		case wait <= max(before, c.Unserved):
		case overdue == group.Replace:
			return finding{outcome: judge.Stalled, unserved: wait - before, loaded: s.load.RepairsFill(host.Num)}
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
	wasLoaded := s.readsAreLoaded(host.Num)
	result, away := s.readWhileUp(ctx, host, req)
	if began = began.Add(away); away > 0 {
		found.unserved = time.Millisecond // The host chose when this read was made, so the complaint stays open for one at a random time.
	}
	for asked := began; ; result = s.read(ctx, host, req) {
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
			// A link keeps a part for readers, but all rebuilders share one queue, which repairs can fill at any host.
			// The complaint stays open, and rebuilds do without this host's shares meanwhile.
			if wasLoaded || s.readsAreLoaded(host.Num) {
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
func (s *Service) readWhileUp(ctx context.Context, host catalog.Host, req api.ReadProbeRequest) (result api.Finding, away time.Duration) {
	num := host.Num
	for began, reads := time.Now(), 1; ; reads++ {
		before := s.uptimeOf(num)
		if result = s.read(ctx, host, req); result == api.Served || result == api.Wrong {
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
