package operator

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Follow has the survey ask about a file from now on. It follows one file of
// each group anyway.
func (o *Operators) Follow(cid slot.ContentID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !slices.Contains(o.followed, cid) {
		o.followed = append(o.followed, cid)
	}
}

// survey writes down what the keepers say of hosts and slots, until ctx ends.
// A question that fails is asked again in the next round.
func (o *Operators) survey(ctx context.Context) {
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
func ask[Req, Reply any](ctx context.Context, o *Operators, call wire.Call[Req, Reply], req Req) (Reply, record.Span, error) {
	ctx, cancel := context.WithTimeout(ctx, o.settings.Deadline.Grace())
	defer cancel()
	began := record.Now()
	reply, err := wire.Ask(ctx, o.keepers, call, req)
	return reply, record.Since(began), err
}

// followGroups follows those files that are the first seen in their groups,
// and returns how many of the files it got through.
func (o *Operators) followGroups(ctx context.Context, files []load.File, seen map[group.ID]bool) int {
	var cids []slot.ContentID
	for _, file := range files[:min(len(files), wire.MaxLookup)] {
		cid, _ := slot.ParseContentID(file.CID) // A file has been acknowledged under it.
		cids = append(cids, cid)
	}
	found, _, err := ask(ctx, o, wire.Lookup, wire.LookupRequest{CIDs: cids})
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
func (o *Operators) Stat(ctx context.Context, cid slot.ContentID) (wire.FileReport, error) {
	report, _, err := ask(ctx, o, wire.Stat, cid)
	return report, err
}

func (o *Operators) askSeats(ctx context.Context, cid slot.ContentID) error {
	report, when, err := ask(ctx, o, wire.Stat, cid)
	if err != nil {
		return ctx.Err()
	}
	seats := record.Seats{Span: when, CID: cid.String(), Hosts: make([]string, o.settings.Code.N)}
	for _, s := range report.Slots {
		if s.Index < 0 || s.Index >= len(seats.Hosts) {
			continue
		}
		if s.Host != (identity.ID{}) {
			seats.Hosts[s.Index] = record.Name(s.Host[:])
		}
		if s.State != "held" {
			seats.Doubted = append(seats.Doubted, s.Index)
		}
	}
	o.config.Record.Write(record.Record{Seats: []record.Seats{seats}})
	return nil
}

// Status records and returns what a keeper says of the swarm, if one answers.
func (o *Operators) Status(ctx context.Context) (_ record.Report, ok bool) {
	status, when, err := ask(ctx, o, wire.Status, wire.None{})
	if err != nil {
		return record.Report{}, false
	}
	report := record.Report{
		Span: when, Proofs: status.ProofsChecked, Unlisted: status.SlotsUnlisted,
		Lost: status.SlotsLost, GivenUp: (status.CopiesRetired + status.FilesUnprotected) * int64(o.settings.Code.N),
		Moving: status.Moving, Leftovers: status.Leftovers, Warnings: status.Warnings,
		Stalled: status.HostsOverdue > 0 || status.VerdictsWithheld > 0 || status.ChargesOverdue > 0 || status.OldestLoss > o.settings.Deadline.LossLimit().Seconds(),
		Unsure:  !status.Sure, AwaitsHosts: awaitsHosts(status),
	}
	for _, host := range status.Hosts {
		if host.Standing == wire.Banned {
			report.Banned = append(report.Banned, record.Name(host.ID[:]))
		} else if host.BanWaits && status.BansWaiting > 0 {
			report.BanWaits = append(report.BanWaits, record.Name(host.ID[:]))
		}
	}
	o.config.Record.Write(record.Record{Reports: []record.Report{report}})
	return report, true
}

// awaitsHosts goes by the warning too, since a catalog that has heard no host has no
// count of the seats that it waits for.
func awaitsHosts(status wire.SwarmReport) bool {
	return status.SeatsAwaited > 0 || slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, "holdfast end-wait") })
}
