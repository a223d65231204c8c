package keeper

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
)

// holding is a shelf in its seat, at one time. A verdict on it says nothing of
// a shelf that has taken the seat, or been mended, since.
type holding struct {
	shelf group.ShelfID
	seat  group.Seat
}

// holdingOf returns the shelf that a host holds in a group, unless it holds
// none or that one is already given up for lost.
func holdingOf(rec *group.Record, host group.HostNum) (holding, bool) {
	index := rec.IndexOf(host)
	if index < 0 || repair.TroubleOf(rec, index).Kind == group.Lost {
		return holding{}, false
	}
	return holding{group.ShelfID{Group: rec.ID, Index: index}, rec.Seats[index]}, true
}

// standsIn reports whether a record has the holding as it was.
func (h holding) standsIn(rec *group.Record) bool {
	now, ok := holdingOf(rec, h.seat.Host)
	return ok && now == h
}

// amend changes the record of a holding, if it still stands.
func (k *Keeper) amend(ctx context.Context, h holding, change func(*group.Record), unchanged ...catalog.Host) error {
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	_, err := k.catalog.UpdateGroup(ctx, h.shelf.Group, func(rec *group.Record) error {
		if !h.standsIn(rec) {
			return catalog.ErrConflict
		}
		change(rec)
		return nil
	}, unchanged...)
	return err
}

// doubt has a shelf mended by its holder.
func (k *Keeper) doubt(ctx context.Context, held holding) error {
	if rec, ok := k.catalog.Group(held.shelf.Group); ok && repair.TroubleOf(rec, held.shelf.Index).Kind == group.Holed {
		return nil
	}
	return k.amend(ctx, held, func(rec *group.Record) { repair.Doubt(rec, held.shelf.Index, nil, time.Now().UnixMilli()) })
}

// recordLoss gives a shelf up for lost, as of the last time that it passed.
func (k *Keeper) recordLoss(ctx context.Context, held holding, why judge.Outcome) error {
	since := k.steady() - k.cfg.Settings.ProofPeriod()
	k.withWatch(held.seat.Host, nil, func(h *host, _ judge.Time) {
		since = cmp.Or(h.watch.dossier.LastSound(held.shelf.Group), since)
	})
	holder, _ := k.catalog.Host(held.seat.Host)
	// The stall goes first, as no later keeper would ask about a shelf that is lost
	// already. But it is none if the host has meanwhile reported the loss itself.
	if rec, ok := k.catalog.Group(held.shelf.Group); ok && why == judge.Stalled && held.standsIn(rec) {
		k.noteStall(ctx, holder)
	}
	if err := k.amend(ctx, held, func(rec *group.Record) { repair.Lose(rec, held.shelf.Index, since.Milliseconds()) }); err != nil {
		k.withWatch(held.seat.Host, nil, func(h *host, _ judge.Time) { h.watch.unrecorded[held] = since.Milliseconds() })
		return err
	}
	k.withWatch(held.seat.Host, nil, func(h *host, _ judge.Time) { delete(h.watch.unanswered, held) })
	k.log.Info("shelf lost", "group", held.shelf.Group, "index", held.shelf.Index, "host", k.name(held.seat.Host), "why", why)
	k.mover.wake()
	if why == judge.Lied {
		return k.strike(ctx, holder)
	}
	return nil
}

// countUnrecorded sums up, in a host's pulse, the losses that could not be written
// to the catalog. It forgets those that have been since, or that a proof has disproved.
func (k *Keeper) countUnrecorded(h *host) {
	sum := &h.pulse.Unrecorded
	sum.Slots, sum.SinceMS = 0, 0
	for held, sinceMS := range h.watch.unrecorded {
		rec, ok := k.catalog.Group(held.shelf.Group)
		if !ok || !held.standsIn(rec) || h.watch.dossier.LastProof(rec.ID).Milliseconds() > sinceMS {
			delete(h.watch.unrecorded, held)
			continue
		}
		sum.Slots, sum.SinceMS = sum.Slots+int64(k.contentsOf(rec).Files), min(cmp.Or(sum.SinceMS, sinceMS), sinceMS)
	}
}

// recordDamage acts on a host's own word, given no earlier than asked, that a
// shelf is damaged.
func (k *Keeper) recordDamage(ctx context.Context, num group.HostNum, shelf group.ShelfID, asked time.Time) error {
	rec, ok := k.catalog.Group(shelf.Group)
	if !ok || k.movedProofs.get(seatOf{shelf.Group, num}).After(asked) {
		return nil
	}
	held, ok := holdingOf(rec, num)
	switch {
	case slices.Contains(k.view.Load().Host(num).Pulse.Building, shelf):
		return nil
	case rec.IndexOf(num) != shelf.Index:
		return k.dropUnlabelled(ctx, num, rec, shelf)
	case !ok || repair.TroubleOf(rec, shelf.Index).Kind == group.Holed:
		return nil // it is being replaced or mended already
	}
	if harmless, err := k.onlyWrittenOff(ctx, rec, held); harmless || err != nil {
		return err
	}
	if err := k.recordLoss(ctx, held, judge.Admitted); err != nil {
		return err
	}
	k.withWatch(num, nil, func(h *host, now judge.Time) { h.watch.dossier.Lost(now) })
	return nil
}

// name returns a host's ID as logs show it.
func (k *Keeper) name(num group.HostNum) string {
	h, _ := k.catalog.Host(num)
	return h.Peer.ID.Short()
}
