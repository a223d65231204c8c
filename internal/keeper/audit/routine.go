package audit

import (
	"context"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/probe"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

var routineProbeTask = &task.Kind{Name: "routine read probe", Limit: 64}

// startRoutineProbe has another host read from this one, a few times in a deadline. Without
// that, nobody would complain of a shelf that nobody reads until the day that it is needed.
//
// A storm needs the links, so it shortens these probes. It must not space them out: its checks take longer,
// and rebuilders and readers avoid a host that has once failed them, so they would not complain again.
func (s *Service) startRoutineProbe(h members.OwnHost, a *hostAudit) {
	now, period := h.Now, s.Settings.ProbeInterval()
	if a.lastProbe == 0 {
		a.lastProbe = now.Real - time.Duration(node.Rand.Int64N(int64(period)))
		// A keeper that has restarted has forgotten any complaints that the catalog refused.
		a.probeSoon = a.probeSoon || time.Since(s.Started) < s.Deadline.Grace()
	}
	if h.Status.Reached { // Whether its silence is downtime depends on these reads.
		period = s.Deadline.Unobserved()
	}
	due := now.Real-a.lastProbe >= period
	if !due && !a.probeSoon || h.Record.Standing != api.Good || s.Starting() {
		return
	}
	record := h.Record // It goes to the heap, so not for every host in every tick.
	if s.Tasks.Start(routineProbeTask, record.Num, func(ctx context.Context) error { s.routineProbe(ctx, record); return nil }) {
		// An extra probe leaves the schedule alone, or all hosts would fall due together ever after.
		// The next is early by a random time, or a host could serve only when it knew that one was due.
		if a.probeSoon = false; due {
			a.lastProbe = now.Real - time.Duration(node.Rand.Int64N(int64(min(period, s.Settings.ProbeInterval())/2)))
		}
	}
}

// ProbeSoon has the host probed at the next tick, even in a storm.
func (s *Service) ProbeSoon(w *members.Monitor) {
	s.hosts.With(w, func(a *hostAudit) { a.probeSoon = true })
}

// routineProbe asks one host to read random stripes from another: one drawn by bytes, and one
// by files. Most files are small and most bytes are in large ones, so either draw alone would let a
// host withhold the other kind. A bad report is treated as a complaint, which the keeper checks for itself.
func (s *Service) routineProbe(ctx context.Context, host catalog.Host) {
	if s.Catalog.ShelfCount(host.Num) == 0 {
		return // To draw a reader takes a walk through the swarm, which a rush of joins would make for every host.
	}
	readers := probe.Hosts(s.View(), 1, host.Num)
	if len(readers) == 0 {
		return
	}
	var last catalog.Complaint
	served := true
	for _, weigh := range []weight{byBytes, evenly} {
		for c, req := range s.randomStripes(host, weigh) {
			if served && (c.Group != last.Group || c.Offset != last.Offset) {
				req.Brief = s.isBrief(host.Num)
				reports := probe.Read.Ask(ctx, s.Node, readers, s.routineProbeTimeout(host), req)
				last, served = c, len(reports) > 0 && reports[0].Result == api.Served
			}
			break
		}
	}
	if last == (catalog.Complaint{}) {
		return // It owes no slot.
	}
	w := s.members.MonitorOf(host.Num)
	w.WithHistory(func(history *judge.Host, _ judge.Time) { history.NoteRead(served) })
	w.Publish(func(p *view.Status) {
		if p.FailedProbes++; served {
			p.FailedProbes = 0
		}
	})
	if !served {
		s.startCheck(savedComplaintTask, host, last, nil)
	}
}

const (
	probeBytes = 1500 << 10 // two files, each read in whole batches as blocks, as shares and with proofs
	// Whole batches may take these shares of a typical link: in the calm, and while repairs need it. At
	// the default deadline the first allows every probe from 330 kbit/s, and the second from 2.1 Mbit/s.
	calmProbeShare, busyProbeShare = 1.0 / 16, 0.01
)

// isBrief decides whether a routine probe reads single stripes. Probes go ahead of repair on a link, and each that is late has the
// keeper read once more, so probes that filled the links would keep them full.
//
// A host that serves only short reads passes a brief probe. But in the calm it cannot foresee which are not brief,
// and rebuilders ask it for long reads, and their complaints are checked in full.
func (s *Service) isBrief(num group.HostNum) bool {
	share := probeBytes / (float64(s.View().Swarm.Link) * s.Settings.ProbeInterval().Seconds())
	return share > busyProbeShare && s.busyWithRepair(num) || share > calmProbeShare && node.Rand.Float64()*share > calmProbeShare
}

// routineProbeTimeout is how long a routine probe may take before it counts as failed. A host
// with a slow link gets longer, or the keeper would have to repeat every probe of it.
func (s *Service) routineProbeTimeout(host catalog.Host) time.Duration {
	const bytes = 3 << 20 // a probe's three reads, on a link that is shared four ways
	wait := s.Deadline.Prompt()
	if up := s.View().Host(host.Num).Status.Up; up > 0 {
		wait += min(time.Duration(bytes*int64(time.Second)/up), s.Deadline.Grace())
	}
	return wait
}

// ReportDisputed warns of hosts that fail other hosts' reads, and keep their seats because they
// pass the keeper's. Such a host may be serving the keepers' addresses alone, which a keeper
// cannot check for itself.
func ReportDisputed(v *view.View, r *api.SwarmReport) {
	var example *view.Host
	for h := range v.All() {
		if h.IsDisputed() && h.Answering() && h.Shelves > 0 {
			r.HostsDisputed, example = r.HostsDisputed+1, h
		}
	}
	if example != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts, such as %v, have failed the last %d hosts sent to read from them, "+
			"and keep their seats because no keeper can confirm that; try them from another address",
			r.HostsDisputed, example.Record.Peer.ID, view.DisputedAt))
	}
}
