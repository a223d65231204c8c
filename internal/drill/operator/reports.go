package operator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Follow has the operators ask about a file from now on. It follows one file of
// each group anyway.
func (o *Operators) Follow(cid slot.ContentID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !slices.Contains(o.followed, cid) {
		o.followed = append(o.followed, cid)
	}
}

// recordReports writes down what the keepers say of hosts and slots, until ctx ends.
// A question that fails is asked again in the next round.
func (o *Operators) recordReports(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	every := o.Deadline() / 30
	rounds.Go(func() {
		for load.Sleep(ctx, every) == nil {
			o.Status(ctx)
		}
	})
	groups, sorted := map[group.ID]bool{}, 0
	for load.Sleep(ctx, every) == nil {
		sorted += o.followGroups(ctx, o.Acked()[sorted:], groups)
		o.mu.Lock()
		followed := slices.Clip(o.followed)
		o.mu.Unlock()
		const atOnce = 4
		load.Each(ctx, followed, atOnce, func(ctx context.Context, _ int, cid slot.ContentID) error { return o.askSeats(ctx, cid) })
	}
}

// ask gives the keepers a grace to answer.
func ask[Req, Reply any](ctx context.Context, o *Operators, call rpc.Call[Req, Reply], req Req) (Reply, record.Span, error) {
	ctx, cancel := context.WithTimeout(ctx, o.settings.Deadline.Grace())
	defer cancel()
	began := record.Now()
	reply, err := api.Ask(ctx, o.keepers, call, req)
	return reply, record.Since(began), err
}

// followGroups follows those files that are the first seen in their groups,
// and returns how many of the files it got through.
func (o *Operators) followGroups(ctx context.Context, files []load.File, seen map[group.ID]bool) int {
	var cids []slot.ContentID
	for _, file := range files[:min(len(files), api.MaxLookup)] {
		cid, _ := slot.ParseContentID(file.CID) // A file has been acknowledged under it.
		cids = append(cids, cid)
	}
	found, _, err := ask(ctx, o, api.Lookup, api.LookupRequest{CIDs: cids})
	if err != nil || len(found) != len(cids) {
		return 0
	}
	for i, where := range found {
		if len(where.Locations) == 1 && !seen[where.Locations[0].Group] {
			seen[where.Locations[0].Group] = true
			o.Follow(cids[i])
		}
	}
	return len(cids)
}

// Stat returns what a keeper says of a file. It is for aiming faults.
func (o *Operators) Stat(ctx context.Context, cid slot.ContentID) (api.FileReport, error) {
	report, _, err := ask(ctx, o, api.Stat, cid)
	return report, err
}

func (o *Operators) askSeats(ctx context.Context, cid slot.ContentID) error {
	report, when, err := ask(ctx, o, api.Stat, cid)
	if err != nil {
		return ctx.Err()
	}
	report.CID = cid
	o.config.Record.Write(record.Record{Seats: []record.Seats{holders(report, when, o.settings.Code.N)}})
	return nil
}

// holders returns who has each of n slots, by what stat said.
func holders(report api.FileReport, when record.Span, n int) record.Seats {
	seats := record.Seats{Span: when, CID: record.CID(report.CID.String(), report.Term.Duration()), Hosts: make([]string, n)}
	for _, s := range report.Slots {
		if s.Index < 0 || s.Index >= n {
			continue
		}
		if s.Host != (identity.ID{}) {
			seats.Hosts[s.Index] = record.Name(s.Host[:])
		}
		if s.State != "held" {
			seats.Doubted = append(seats.Doubted, s.Index)
		}
	}
	return seats
}

// SeatsOf returns all that a storm records of what stat said.
func SeatsOf(report api.FileReport, when record.Span) record.Seats {
	seats := holders(report, when, report.N)
	for i, s := range report.Slots {
		if s.Index != i {
			break
		}
		seats.Proved = append(seats.Proved, record.TimeOf(s.ProvedSince()))
	}
	if len(seats.Proved) == report.N && len(report.Slots) == report.N {
		seats.K, seats.Files, seats.Size = report.K, 1, report.Size
	}
	return seats
}

// Status records and returns what a keeper says of the swarm, if one answers.
func (o *Operators) Status(ctx context.Context) (_ record.Report, ok bool) {
	status, when, err := ask(ctx, o, api.Status, rpc.None{})
	if err != nil {
		return record.Report{}, false
	}
	report := ReportOf(status, when, o.settings.Deadline, o.settings.Code.N)
	o.config.Record.Write(record.Record{Reports: []record.Report{report}})
	return report, true
}

// ReportOf returns what the record keeps of a status, in a swarm whose files have n slots.
func ReportOf(status api.SwarmReport, when record.Span, deadline settings.Deadline, n int) record.Report {
	report := record.Report{
		Span: when, BannedShare: status.BannedShare, Proofs: status.ProofsChecked, Unlisted: status.SlotsUnlisted,
		Lost: status.SlotsLost, Retired: status.CopiesRetired, GivenUp: (status.CopiesRetired + status.FilesUnprotected) * int64(n),
		Moving: status.Moving, Strays: status.Strays, Warnings: status.Warnings,
		Stalled: status.HostsOverdue > 0 || status.VerdictsWithheld > 0 || status.OldestLoss > deadline.LossLimit().Seconds(),
		Untried: status.ComplaintsOverdue > 0, Untimed: status.ShelvesUntimed, Incomplete: !status.Complete, AwaitsHosts: status.AwaitsHosts, AwaitsAdmin: status.AwaitsAdmin,
		Files: status.Files, Groups: status.Groups, Holes: status.Holes, Keepers: status.Keepers,
		ProofLag: time.Duration(status.ProofLag * float64(time.Second)),
	}
	for _, host := range status.Hosts {
		if host.Standing == api.Silent || host.Standing == api.Gone {
			report.Silent = append(report.Silent, record.Name(host.ID[:]))
		}
		if host.Standing == api.Banned {
			report.Banned = append(report.Banned, record.Name(host.ID[:]))
		} else if host.BanWaits && status.BansWaiting > 0 {
			report.BanWaits = append(report.BanWaits, record.Name(host.ID[:]))
		}
	}
	return report
}
