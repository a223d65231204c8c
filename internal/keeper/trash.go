package keeper

import (
	"context"
	"fmt"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/wire"
)

// untrash only writes the order down. Each host obeys it after its next ping, however
// long it has been away.
func (k *Keeper) untrash(ctx context.Context, _ wire.Caller, signed identity.Signed[wire.UntrashOrder]) (wire.None, error) {
	order, err := signed.Open(k.cfg.Self.Trust())
	if err != nil {
		return wire.None{}, wire.Errorf(wire.Denied, "%v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	if err := k.catalog.SetUntrash(ctx, catalog.Untrash{Number: order.Number, Signed: signed}); err != nil {
		return wire.None{}, wire.Errorf(wire.Unavailable, "cannot record the order: %v", err)
	}
	k.log.Info("the admin has ordered hosts to bring back their trash")
	return wire.None{}, nil
}

func (k *Keeper) lastUntrash(context.Context, wire.Caller, wire.None) (identity.Signed[wire.UntrashOrder], error) {
	return k.catalog.Untrash().Signed, nil
}

var untrashChore = &chore{"have a host bring back its trash", 256}

// startUntrash gives a host the admin's last order, unless it has obeyed that
// already. It waits until the host has been sent news, which may remove the key
// that would drop the shelves again. The caller holds the roster's lock.
func (k *Keeper) startUntrash(h *host, obeyed uint64) {
	order, w, record := k.catalog.Untrash(), h.watch, h.record
	if order.Number <= obeyed || w.toldAt == 0 {
		return
	}
	k.do(untrashChore, record.Num, func(ctx context.Context) error {
		restored, err := ask(ctx, k, k.deadline.Grace(), wire.RestoreTrash, record.Peer, order.Signed)
		if restored > 0 {
			// Not at once, or a host could have one after another by saying so at every ping.
			k.withWatch(record.Num, w, func(*host, judge.Time) { w.nextInventory = min(w.nextInventory, w.lastInventory+k.deadline.Grace()/2) })
		}
		return err
	})
}

// dropSurgeShare is the share of all shelves that may go to the trash in a day without a
// warning. A region that comes back drops a twentieth, and to destroy every file
// takes over two thirds.
const dropSurgeShare = 0.2

// reportTrash goes by the hosts' word, since a stolen key gives its orders to them.
// Strangers can so raise a false alarm, but cannot hide a true one.
func (k *Keeper) reportTrash(v *census.View, r *wire.SwarmReport) {
	var seats int64
	for h := range v.All() {
		if seats += int64(h.Shelves); h.Reachable() {
			r.Trashed += int64(h.Pulse.Trashed)
		}
	}
	if r.DropSurge = r.Trashed > max(int64(dropSurgeShare*float64(seats)), int64(k.cfg.Settings.Code.N)); r.DropSurge {
		r.Warnings = append(r.Warnings, fmt.Sprintf("a surge of drops: hosts have moved %d shelves to the trash within a day, and the swarm has %d. Unless many hosts have just come back or are leaving, suspect a stolen keeper's key: remove it, and run `holdfast untrash`, before the day is out", r.Trashed, seats))
	}
}
