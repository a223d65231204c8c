package keeper

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// stat reports on the healthiest copy of a file.
func (k *Keeper) stat(ctx context.Context, _ wire.Caller, cid slot.ContentID) (wire.FileReport, error) {
	complete := len(k.catalog.Find(cid)) == 0 && k.knowsAll(ctx)
	v := k.view.Load()
	copies := k.healthiestFirst(v, k.catalog.Find(cid))
	if v.generation.Behind && !v.surveyed {
		return wire.FileReport{}, errNoQuorum // its seats may yet be shown to be others'
	} else if len(copies) == 0 && complete && k.indexed() {
		return wire.FileReport{}, wire.Errorf(wire.NotFound, "the swarm has never stored %v", cid)
	} else if len(copies) == 0 {
		return wire.FileReport{}, errNoQuorum
	}

	c := copies[0]
	code := c.record.Code
	report := wire.FileReport{CID: cid, Size: c.place.Entry.Size, K: code.K, N: code.N, State: "whole"}
	if lost := c.count(slotLost); lost > code.N-code.K {
		report.State = "lost"
	} else if lost > 0 {
		report.State = "repairing"
	}
	proved := k.gatherLastProofs(ctx, v, wire.TicketID{Group: c.record.ID, Offset: c.place.Offset}, code.N)
	for i, peer := range k.peersOf(c.record) {
		report.Slots = append(report.Slots, wire.SlotReport{Index: i, Host: peer.ID, State: c.states[i], LastProof: proved[i]})
	}
	return report, nil
}

// Passed proofs are not written down, so only the keeper that checked one knows of it.
var lastProofsCall = wire.Call[wire.TicketID, []int64]{Path: "/v1/keepers/last-proofs", From: identity.Keeper}

// lastProofs returns when each slot of a file last passed a proof here, in
// milliseconds since 1970, or zero.
func (k *Keeper) lastProofs(_ context.Context, _ wire.Caller, file wire.TicketID) ([]int64, error) {
	rec, ok := k.catalog.Group(file.Group)
	if !ok {
		return nil, nil
	}
	times := make([]int64, len(rec.Seats))
	for i, seat := range rec.Seats {
		times[i] = max(0, k.firstProofs.get(file).UnixMilli(), k.movedProofs.get(seatOf{rec.ID, seat.Host}).UnixMilli())
		k.withWatch(seat.Host, nil, func(h *host, _ judge.Time) {
			times[i] = max(times[i], h.watch.file.LastProof(rec.ID).Milliseconds())
		})
	}
	return times, nil
}

func (k *Keeper) gatherLastProofs(ctx context.Context, v *view, file wire.TicketID, n int) []time.Time {
	others := v.others()
	replies := make([][]int64, len(others)+1)
	each(len(others), func(i int) {
		replies[i], _ = ask(ctx, k, min(k.deadline.Beat(), time.Second), lastProofsCall, others[i], file)
	})
	replies[len(others)], _ = k.lastProofs(ctx, wire.Caller{}, file)
	times := make([]time.Time, n)
	for _, reply := range replies {
		for i, ms := range reply[:min(n, len(reply))] {
			if t := time.UnixMilli(ms).UTC(); ms > 0 && t.After(times[i]) {
				times[i] = t
			}
		}
	}
	return times
}

// cachedReport lets any number of callers share one report for each view.
type cachedReport struct {
	proofsOf sync.Map // each other keeper's running total, by ID
	heard    sync.Map // and its last gossip, less the pulses

	mu     sync.Mutex
	view   *view
	report wire.SwarmReport
	keep   time.Time // in a great storm a report is slow to make, and outlives its view
}

func (c *cachedReport) heardFrom(keeper identity.ID) gossip {
	last, _ := c.heard.Load(keeper)
	g, _ := last.(gossip)
	return g
}

func (k *Keeper) status(ctx context.Context, _ wire.Caller, _ wire.None) (wire.SwarmReport, error) {
	v, c := k.view.Load(), &k.report
	if v.session == 0 {
		return wire.SwarmReport{}, errNoQuorum
	}
	sure := k.knowsAll(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if began := time.Now(); c.view != v && began.After(c.keep) {
		c.view, c.report = v, k.reportOn(v)
		c.keep = time.Now().Add(10 * time.Since(began))
	}
	r, totals := c.report, k.catalog.Totals()
	r.Sure, r.Files, r.Bytes, r.Groups = sure, totals.Files, totals.Bytes, totals.Groups
	return r, nil
}

func (k *Keeper) reportOn(v *view) wire.SwarmReport {
	code := k.cfg.Settings.Code
	r := wire.SwarmReport{Keepers: len(v.keepers), ProofsChecked: k.proofsChecked.Load(), Hosts: []wire.HostReport{}}
	for _, keeper := range v.others() {
		if n, ok := k.report.proofsOf.Load(keeper.ID); ok {
			r.ProofsChecked += n.(int64)
		}
	}
	for h := range v.all() {
		r.Hosts = append(r.Hosts, wire.HostReport{
			ID: h.record.Peer.ID, Addr: h.record.Peer.Addr, Region: h.Region, Standing: h.standing(), Shelves: k.catalog.ShelfCount(h.Num),
		})
	}
	_, _, r.Storing = (&wish{room: slot.Align}).draw(v, nil, code.N, nil)
	if !r.Storing {
		r.Warnings = append(r.Warnings, k.tooFewHosts(v).Error())
	}
	k.countLosses(v, &r)
	r.Deadline, r.StormHeal = time.Duration(k.deadline).Seconds(), repair.Forecast(k.cfg.Settings, v.holdings).Seconds()
	if r.ProofLag = v.proofLag.Seconds(); k.behind(v.proofLag) {
		r.Storing, r.Warnings = false, append(r.Warnings, lagWarning(v.proofLag))
	} else if err := k.admit(v, slot.Align); err != nil && r.Storing {
		r.Storing, r.Warnings = false, append(r.Warnings, "the swarm holds all that it could heal in time; it needs more hosts or faster links")
	}

	if r.Holes > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d slots could not be rebuilt; they stay queued. Bring back any hosts that can be", r.Holes))
	}
	if ideal := placement.Ideal(code); v.limits.PerMachine > ideal.PerMachine || v.limits.PerRegion > ideal.PerRegion {
		r.Warnings = append(r.Warnings, fmt.Sprintf("too few machines or regions: a file may have %d slots on one machine and %d in one region, not %d and %d",
			v.limits.PerMachine, v.limits.PerRegion, ideal.PerMachine, ideal.PerRegion))
	}
	return r
}

func (k *Keeper) countLosses(v *view, r *wire.SwarmReport) {
	for _, need := range k.needs(v) {
		rec, ok := k.catalog.Group(need.Shelf.Group)
		if !ok {
			continue
		}
		files := rec.Contents.Files
		if rec.Stage == group.Open {
			list, _ := k.catalog.Places(rec.ID)
			files = len(list)
		}
		holes := int64(len(repair.TroubleOf(rec, need.Shelf.Index).Holes))
		if r.Holes += holes; need.Reason == repair.Lost {
			r.SlotsLost += int64(files)
		} else {
			r.SlotsLost += holes
		}
	}
	for h := range v.all() {
		r.Moving += int64(len(h.pulse.Building))
	}
}
