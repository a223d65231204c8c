package keeper

import (
	"context"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/wire"
)

var visitChore = &chore{"send a host a reader", 64}

// startVisit has another host read from this one, a few times in a deadline. A
// host that proves its shelves and serves nobody is found by complaints, and
// nobody complains of a shelf that nobody reads until the day it is needed.
func (k *Keeper) startVisit(h *host, now judge.Time) {
	w, record, period := h.watch, h.record, time.Duration(k.deadline)/3
	if w.nextVisit == 0 {
		w.nextVisit = now.Real + time.Duration(secret.Int64N(int64(period)))
	}
	if now.Real < w.nextVisit || record.Standing != wire.Good || k.storming() { // a storm has readers enough
		return
	}
	if k.do(visitChore, record.Num, func(ctx context.Context) error { k.visit(ctx, record); return nil }) {
		w.nextVisit = now.Real + period
	}
}

// visit proves nothing against a host. If it goes badly, a trial follows. The reader
// is drawn by seats, or keys that hold nothing could report every liar as good.
func (k *Keeper) visit(ctx context.Context, visited catalog.Host) {
	readers := k.view.Load().SampleBySeats(secret, 1, func(h *census.Host) bool { return h.Num != visited.Num })
	if len(readers) == 0 {
		return
	}
	for c, trial := range k.randomCharges(visited) {
		finding, err := ask(ctx, k, k.visitTime(visited), wire.Try, readers[0].Record.Peer, trial)
		served := err == nil && finding == wire.Served
		k.withWatch(visited.Num, nil, func(h *host, _ judge.Time) {
			if h.pulse.BadVisits++; served {
				h.pulse.BadVisits = 0
			}
		})
		if !served {
			k.startTrial(chargeChore, visited, c, nil)
		}
		return
	}
}

// visitTime is how long a visit may take before it counts as going badly. On a
// slow link it needs more than beats, or each would bring a trial after it.
func (k *Keeper) visitTime(visited catalog.Host) time.Duration {
	const bytes = 3 << 20 // its three reads, on a link that is shared four ways
	wait := 2 * k.deadline.Beat()
	if up := k.view.Load().Host(visited.Num).Pulse.Up; up > 0 {
		wait += min(time.Duration(bytes*int64(time.Second)/up), k.deadline.Grace())
	}
	return wait
}

// disputedAt is how many visits in a row must go badly for a warning: those of two
// deadlines. Liars with a tenth of the seats would fake that once in a million times.
const disputedAt = 6

// reportDisputed counts the hosts that fail other hosts, and keep their seats
// because no trial has borne that out. Such a host may be serving the keepers'
// addresses alone, which a keeper cannot check for itself.
func reportDisputed(v *census.View, r *wire.SwarmReport) {
	var example *census.Host
	for h := range v.All() {
		if h.Pulse.BadVisits >= disputedAt && h.Answering() && h.Shelves > 0 {
			r.HostsDisputed, example = r.HostsDisputed+1, h
		}
	}
	if example != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts, such as %v, have failed the last %d hosts sent to read from them, and keep their seats because no keeper can confirm that; try them from another address",
			r.HostsDisputed, example.Record.Peer.ID, disputedAt))
	}
}
