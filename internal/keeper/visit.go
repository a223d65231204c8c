package keeper

import (
	"context"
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

// visit proves nothing against a host. If it goes badly, a trial follows.
func (k *Keeper) visit(ctx context.Context, visited catalog.Host) {
	readers := k.view.Load().Sample(secret, 1, func(h *census.Host) bool { return h.Num != visited.Num && !h.Feeble })
	if len(readers) == 0 {
		return
	}
	for c, trial := range k.randomCharges(visited) {
		if f, err := ask(ctx, k, k.visitTime(visited), wire.Try, readers[0].Record.Peer, trial); err != nil || f != wire.Served {
			k.startTrial(chargeChore, visited, c, nil)
		}
		return
	}
}

// visitTime is how long a visit may take before it counts as going badly. On a
// slow link it needs more than beats, or each would bring five triers after it.
func (k *Keeper) visitTime(visited catalog.Host) time.Duration {
	const bytes = 3 << 20 // its three reads, on a link that is shared four ways
	wait := 2 * k.deadline.Beat()
	if up := k.view.Load().Host(visited.Num).Pulse.Up; up > 0 {
		wait += min(time.Duration(bytes*int64(time.Second)/up), k.deadline.Grace())
	}
	return wait
}
