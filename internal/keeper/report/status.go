package report

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/audit"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// status refuses without a quorum, so that the caller tries a keeper that knows more.
func (s *Service) status(ctx context.Context, _ rpc.Caller, _ rpc.None) (api.SwarmReport, error) {
	s.witness.Confirm(ctx)
	hasQuorum, complete := s.catchUpForStatus(ctx)
	if !hasQuorum || s.CheckSet() != nil {
		return api.SwarmReport{}, node.ErrNoQuorum
	}
	r, err := s.latestReport(complete)
	if lacking := s.CheckCallersMarks(ctx); complete && lacking != nil {
		r.Warnings = slices.Concat([]string{lacking.Error()}, r.Warnings)
	}
	return r, err
}

// catchUpForStatus waits for etcd, which can take seconds in a great storm. Reports are slow then, and so their figures are
// old anyway. A keeper that had a quorum a moment ago therefore waits only briefly, and if that is too short, says that it is not sure.
func (s *Service) catchUpForStatus(ctx context.Context) (hasQuorum, complete bool) {
	if !s.report.isSlow() || !s.Catalog.WasCurrentWithin(s.Deadline.Prompt()) {
		return s.CatchUpAndKnowsAll(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, reportWait)
	defer cancel()
	caughtUp, complete := s.CatchUpAndKnowsAll(ctx)
	return caughtUp || ctx.Err() != nil, complete
}

// lastStatus answers without a quorum too. A session outlasts its quorum by up to a lease, but stores stop at once.
func (s *Service) lastStatus(ctx context.Context, _ rpc.Caller, _ rpc.None) (api.SwarmReport, error) {
	caughtUp, complete := s.CatchUpAndKnowsAll(ctx)
	r, err := s.latestReport(complete)
	if r.Storing, r.Full = r.Storing && caughtUp, r.Full && caughtUp; err == nil && !caughtUp && s.View().Session != 0 {
		warning := fmt.Sprintf("keeper %s gets no answer from a quorum of the members, so it can store and repair nothing", s.Addr)
		r.Warnings = slices.Concat([]string{warning}, r.Warnings)
	}
	return r, err
}

func (s *Service) latestReport(complete bool) (api.SwarmReport, error) {
	v := s.View()
	if v.Counted == 0 {
		return api.SwarmReport{}, rpc.Errorf(rpc.Unavailable, "it has had no session yet: %s", s.fitness.WhyNoSession())
	}
	r, err := s.report.get(s.Node, v, s.reportOn)
	if err != nil {
		return r, err
	}
	totals := s.Catalog.Totals()
	r.Complete, r.Files, r.Bytes, r.Groups = complete && s.IsSure(v), totals.Files, totals.Bytes, totals.Groups
	r.TemporaryBytes = totals.TemporaryBytes
	r.TaggedShare = s.tagging.TaggedShare(totals.Files)
	return r, nil
}

func (s *Service) reportOn(v *view.View) api.SwarmReport {
	r := api.SwarmReport{Keepers: len(v.Keepers), Open: !v.Closed, Sides: v.Sides, Hosts: []api.HostReport{}}
	for _, total := range s.proofTotals(v) {
		r.ProofsChecked += total
	}
	for h := range v.All() {
		r.Hosts = append(r.Hosts, s.hostReport(h))
	}
	s.fitness.ReportKeepers(v, &r)
	if n := guard.Panics(); n > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("keeper %s: %v, %d times since it started; please report the stack that is in its log", s.ID().Short(), guard.ErrPanic, n))
	}
	aboutKeepers := len(r.Warnings)
	lackOfHosts := s.intake.CheckHosts(v)
	if r.Storing = lackOfHosts == nil; !r.Storing {
		r.Warnings = append(r.Warnings, lackOfHosts.Error())
	}
	reportVersions(v, &r)
	s.countLosses(v, &r)
	s.reportStrays(v, &r)
	audit.ReportDisputed(v, &r)
	s.audit.ReportComplaints(v, &r)
	s.audit.ReportDismissals(v, &r)
	s.audit.ReportSpotChecks(v, &r)
	s.intake.ReportFalseFingerprints(v, &r)
	s.reportBans(v, &r)
	s.reportGone(v, &r)
	reportIPv6Only(v, &r)
	s.reportPrivateHosts(v, &r)
	s.reportUnsignedScope(v, &r)
	s.countWriteOffs(&r)
	s.countUnproved(&r)
	s.reportTrash(v, &r)
	s.names.Report(&r)
	r.NamesAtRisk = namesAtRisk(v, v.Generation.Witnesses(), s.CodeForNewFiles())
	s.reportRoom(v, &r)
	s.reportWithheld(v, &r)
	r.Deadline, r.StormHeal = time.Duration(s.Deadline).Seconds(), forecast.HealTime(s.Settings, v.Holdings).Seconds()
	r.ProofLag = v.ProofLag.Seconds()
	refusal := s.intake.Refusal(v)
	if refusal != nil {
		r.Storing, r.Warnings = false, append(r.Warnings, refusal.Error())
	} else if err := s.intake.Admit(v, slot.Align); err != nil && v.Holdings.Files >= forecast.MaxFiles {
		r.Storing, r.Warnings = false, append(r.Warnings, err.Error())
	} else if err != nil && r.Storing {
		r.Storing, r.Warnings = false, append(r.Warnings, "the swarm holds all that it could heal in time; it needs more hosts, room or faster links")
	}

	if r.StormHeal > r.Deadline && lackOfHosts == nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("if a twentieth of the hosts left now, their slots would not heal in time: "+
			"it would take %.1f times the deadline", r.StormHeal/r.Deadline))
	}

	r.Storing = r.Storing && s.CanWrite(v)
	r.Full = !r.Storing && s.CanWrite(v) && refusal == nil && s.intake.EnoughHostsButForRoom(v)
	if err := s.intake.CheckShare(v); err != nil && r.Storing {
		r.Warnings = append(r.Warnings, err.Error())
	}
	s.reportGrowth(v, &r)
	warnOfIndex(v.Holdings.Files, &r)
	s.reportAges(v, &r)
	s.tagging.Report(v, &r, s.sumsNewsOf)
	s.reportWait(v, &r)
	s.warnOfSilentWitnesses(v, &r)
	s.reportLostLists(v, &r)
	s.ReportUnprotected(&r)
	r.Hosts = fittingAReply(r.Hosts)
	if r.Holes > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d slots could not be rebuilt; they stay queued. Bring back any hosts that can be", r.Holes))
	}
	if len(r.Warnings) > aboutKeepers { // A guess at the cause is no warning by itself.
		r.Warnings = slices.Insert(r.Warnings, aboutKeepers, suspectLinks(v)...)
	}
	s.groups.ReportUnknownCodes(&r)
	s.reportPlacement(v, s.intake.Limits(v), &r)
	return r
}

// fittingAReply leaves out hosts that have no shelf, as far as it must: no longer list can be decoded.
func fittingAReply(hosts []api.HostReport) []api.HostReport {
	for _, gone := range []bool{true, false} { // Those that are gone go first.
		excess := len(hosts) - codec.MaxElements
		hosts = slices.DeleteFunc(hosts, func(h api.HostReport) bool {
			left := excess > 0 && h.Shelves == 0 && (h.Standing == api.Gone || !gone)
			if left {
				excess--
			}
			return left
		})
	}
	return hosts
}

func (s *Service) sumsNewsOf(keeper identity.ID) node.SumsNews {
	g, _ := s.members.LastGossip(keeper)
	return g.Sums
}
