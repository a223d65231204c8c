package keeper

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// cachedReport lets any number of callers share one report for each view.
type cachedReport struct {
	mu     sync.Mutex
	view   *census.View
	report wire.SwarmReport
	keep   time.Time // in a great storm a report is slow to make, and outlives its view
}

// status refuses without a session, so that the caller tries a keeper that knows more.
func (k *Keeper) status(ctx context.Context, from wire.Caller, _ wire.None) (wire.SwarmReport, error) {
	if k.view.Load().Session == 0 {
		return wire.SwarmReport{}, errNoQuorum
	}
	return k.lastStatus(ctx, from, wire.None{})
}

func (k *Keeper) lastStatus(ctx context.Context, _ wire.Caller, _ wire.None) (wire.SwarmReport, error) {
	v, c := k.view.Load(), &k.report
	if v.Counted == 0 {
		return wire.SwarmReport{}, errNoQuorum
	}
	sure := k.knowsAll(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	// A view that is never replaced means that the keeper is stuck, and the ages must show that.
	if began := time.Now(); began.After(c.keep) && (c.view != v || began.Sub(c.keep) > k.deadline.Beat()) {
		c.view, c.report = v, k.reportOn(v)
		c.keep = time.Now().Add(k.restAfter(time.Since(began)))
	}
	r, totals := c.report, k.catalog.Totals()
	r.Sure, r.Files, r.Bytes, r.Groups = sure, totals.Files, totals.Bytes, totals.Groups
	return r, nil
}

func (k *Keeper) reportOn(v *census.View) wire.SwarmReport {
	code := k.cfg.Settings.Code
	r := wire.SwarmReport{Keepers: len(v.Keepers), Hosts: []wire.HostReport{}}
	for _, total := range k.proofTotals(v) {
		r.ProofsChecked += total
	}
	for h := range v.All() {
		r.Hosts = append(r.Hosts, k.hostReport(h))
	}
	k.reportKeepers(v, &r)
	r.Storing = k.enoughHosts(v)
	if !r.Storing {
		r.Warnings = append(r.Warnings, k.tooFewHosts(v).Error())
	}
	k.countLosses(v, &r)
	k.reportLeftovers(v, &r)
	reportDisputed(v, &r)
	k.reportCharges(v, &r)
	k.reportBans(v, &r)
	k.reportGone(v, &r)
	k.countWriteOffs(&r)
	k.reportTrash(v, &r)
	k.reportWithheld(v, &r)
	r.Deadline, r.StormHeal = time.Duration(k.deadline).Seconds(), repair.Forecast(k.cfg.Settings, v.Holdings).Seconds()
	if r.ProofLag = v.ProofLag.Seconds(); k.behind(v.ProofLag) {
		r.Storing, r.Warnings = false, append(r.Warnings, lagWarning(v.ProofLag))
	} else if err := k.admit(v, slot.Align); err != nil && r.Storing {
		r.Storing, r.Warnings = false, append(r.Warnings, "the swarm holds all that it could heal in time; it needs more hosts or faster links")
	}

	r.Storing = r.Storing && k.canWrite(v)
	k.reportAges(v, &r)
	reportWait(v, &r)
	k.reportUnprotected(&r)
	if r.Holes > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d slots could not be rebuilt; they stay queued. Bring back any hosts that can be", r.Holes))
	}
	if ideal := placement.Ideal(code); v.Limits.PerMachine > ideal.PerMachine || v.Limits.LargestRegion() > ideal.PerRegion {
		r.Warnings = append(r.Warnings, fmt.Sprintf("too few machines or regions: a file may have %d slots on one machine and %d in one region, not %d and %d",
			v.Limits.PerMachine, v.Limits.LargestRegion(), ideal.PerMachine, ideal.PerRegion))
	}
	return r
}

func (k *Keeper) countLosses(v *census.View, r *wire.SwarmReport) {
	undated := false
	for _, need := range k.needs(v) {
		rec, ok := k.catalog.Group(need.Shelf.Group)
		if !ok {
			continue
		}
		holes, files := int64(len(repair.TroubleOf(rec, need.Shelf.Index).Holes)), int64(k.contentsOf(rec).Files)
		if r.Holes += holes; need.Reason == repair.Lost {
			r.SlotsLost += files - int64(rec.WriteOffs.OnShelf(need.Shelf.Index))
		} else if !v.Host(need.Holder).Pulse.Unrecorded.Gone { // else all its slots are counted later
			r.SlotsLost += holes
		}
		if need.Reason != repair.Departing && files > 0 {
			noteLoss(r, need.SinceMS)
			undated = undated || need.SinceMS == 0
		}
	}
	if since := k.undated.since(undated, time.Now()); v.Surveyed { // Until then their holders may be heard.
		noteLoss(r, since)
	}
	for h := range v.All() {
		k.countUnwritten(h, r)
	}
	r.Moving = k.countMoves(v)
}
