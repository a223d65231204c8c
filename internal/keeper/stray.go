package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/examine"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// settleStray deals with a shelf that has no seat: the old shelf of a move, the
// new shelf of one that was called off, or that of one that the catalog forgot.
// If it has no claim to the seat, it is handed over to the shelf that has.
func (k *Keeper) settleStray(ctx context.Context, h catalog.Host, rec *group.Record, stray wire.Holding) error {
	index := stray.Shelf.Index
	empty := !repair.OwesAny(rec, index)
	building := slices.Contains(k.view.Load().Host(h.Num).Pulse.Building, stray.Shelf)
	switch {
	case !empty && (index < 0 || index >= len(rec.Seats)):
		return nil
	case !empty && building && !stray.Sealed:
		return errBuilding
	}
	// The inventory is only the host's word. From here on, its label is.
	d, err := k.describe(ctx, h.Peer, stray.Shelf)
	left := leftover{host: h, label: d.Label, ordered: !d.SignerRemoved}
	switch {
	case errors.Is(err, errUnsound):
		return k.dropUnlabelled(ctx, h.Num, rec, stray.Shelf)
	case err != nil:
		return err
	case empty:
		return k.dropLeftover(ctx, left, rec)
	}
	// Even while it is being built: a keeper that died may have been mending it in its seat.
	reclaimed, err := k.reclaim(ctx, h, rec, d)
	if reclaimed {
		return err
	}
	v := k.view.Load()
	holderGone := v.Holder(rec.Seats[index].Host).Presence == repair.Gone
	switch {
	case building:
		return errBuilding
	case rec.Stage == group.Open || !v.Surveyed:
		return errTooSoon
	case repair.MayFill(rec, d, holderGone && h.Standing != wire.Banned) && !repair.IsSource(rec, index, h.Num):
		// A catalog that was lost has forgotten who held the seat before.
		return cmp.Or(k.dispute(ctx, h, rec, index), errTooSoon)
	case err != nil: // Its claim is undecided, so it stays.
		return err
	}
	if err := k.dropLeftover(ctx, left, rec); err != nil {
		// One that was ordered for a move has nothing unlisted, and must not seem to have had the seat.
		list, _ := k.catalog.Places(rec.ID)
		if !d.Sealed && d.Label.Order < rec.Seats[index].Since && (d.Unproved || len(d.Places.Without(list)) > 0) {
			k.sealShelf(ctx, rec, index, h.Peer) // it may be kept for long, so have it free what the list omits
		}
		return err
	}
	return nil
}

var errBuilding = errors.New("it is being built")

// hasClaim reports whether a shelf may have had its seat in a stretch of history
// that the catalog has lost. One whose order it remembers was never given it.
func (k *Keeper) hasClaim(h catalog.Host, rec *group.Record, d repair.Shown) bool {
	return forgotten(k.catalog.Generation(), d.Label.Mark) && repair.MayReclaim(rec, h.Num, d.Label)
}

// restoreSeat gives a shelf the seat that it claims, if that is still as it was seen.
func (k *Keeper) restoreSeat(ctx context.Context, h catalog.Host, seen *group.Record, d repair.Shown) error {
	index := d.Label.Shelf.Index
	if d.Sealed {
		k.catalog.AddList(seen.ID, d.Places) // if it is the group's, that saves fetching it
	}
	k.fetchList(ctx, seen.ID)
	_, err := k.catalog.UpdateGroup(ctx, seen.ID, func(rec *group.Record) error {
		if !repair.MayReclaim(rec, h.Num, d.Label) || rec.Seats[index] != seen.Seats[index] {
			return catalog.ErrConflict
		}
		list, _ := k.catalog.Places(rec.ID) // without it, a challenge finds what the shelf lacks
		repair.Reclaim(rec, h.Num, d, d.Lacking(list).Offsets(), time.Now().UnixMilli())
		return nil
	})
	if err == nil { // or its first challenge could be a period away
		k.withWatch(h.Num, nil, func(h *host, _ judge.Time) { h.watch.dossier.Hurry() })
	}
	return err
}

var claimChore = &chore{"have a stray prove its claim", 256}

// reclaim takes up a stray's claim, if it is better than that of the shelf in the
// seat. A label and a seal make it a source, as it may be one of its group's last
// k and yet be slow, or have holes. Only a proof gives it the seat.
func (k *Keeper) reclaim(ctx context.Context, h catalog.Host, rec *group.Record, stray repair.Shown) (bool, error) {
	if h.Standing == wire.Banned || !k.hasClaim(h, rec, stray) {
		return false, nil
	}
	// Or a removed key could sign labels that move every seat to hosts of its own.
	if stray.SignerRemoved && k.view.Load().Surveyed {
		return false, nil
	}
	if wins, err := k.contest(ctx, rec, stray); !wins {
		return false, err
	}
	if rec.Stage == group.Open { // it has no list to prove, until it is sealed
		return true, k.restoreSeat(ctx, h, rec, stray)
	}
	err := k.dispute(ctx, h, rec, stray.Label.Shelf.Index)
	// Apart from the inventory, or a staller would hold up the survey. But a claim
	// that is not heard in the survey may lose to the shelf that it had replaced.
	prove := func(ctx context.Context) error { return k.proveClaim(ctx, h, rec, stray) }
	if k.begin(claimChore, seatOf{rec.ID, h.Num}, prove) == crowdedOut {
		err = prove(ctx)
	}
	return true, cmp.Or(err, errTooSoon)
}

// dispute makes a stray a source for its seat, unless it is one or the seat has changed.
func (k *Keeper) dispute(ctx context.Context, h catalog.Host, rec *group.Record, index int) error {
	if repair.IsSource(rec, index, h.Num) {
		return nil
	}
	seen := rec.Seats[index]
	_, err := k.catalog.UpdateGroup(ctx, rec.ID, func(rec *group.Record) error {
		if rec.Seats[index] != seen {
			return catalog.ErrConflict
		}
		repair.Dispute(rec, index, h.Num, time.Now().UnixMilli())
		return nil
	})
	return err
}

// proveClaim gives a stray its seat, if it proves every slot.
func (k *Keeper) proveClaim(ctx context.Context, h catalog.Host, rec *group.Record, stray repair.Shown) error {
	k.fetchList(ctx, rec.ID)
	list, ok := k.catalog.Places(rec.ID)
	if !ok {
		return errNoList
	} else if len(stray.Lacking(list)) > 0 {
		return errors.New("the list has files that it does not claim")
	}
	proving, cancel := context.WithTimeout(ctx, k.deadline.Grace())
	defer cancel()
	if a, err := k.examiner.Ask(proving, k.client, examine.NewQuestion(h.Peer, stray.Label.Shelf, list)); err != nil || a.Slots != judge.Passed {
		// Strikes count shelves, and a claim is heard again and again.
		if first := !repair.IsSource(rec, stray.Label.Shelf.Index, h.Num); first && a.Slots == judge.Lied {
			err = k.strike(ctx, h)
		}
		return fmt.Errorf("its proof was %v (%v)", a.Slots, err)
	}
	err := k.restoreSeat(ctx, h, rec, stray)
	if err == nil {
		k.log.Info("move recovered from its shelf", "group", rec.ID, "index", stray.Label.Shelf.Index, "host", h.Peer.ID.Short())
	}
	return err
}

// contest reports whether a stray has a better claim to a seat than its holder.
func (k *Keeper) contest(ctx context.Context, rec *group.Record, stray repair.Shown) (bool, error) {
	v, shelf := k.view.Load(), stray.Label.Shelf
	holder := v.Host(rec.Seats[shelf.Index].Host)
	seated, err := repair.Shown{}, errors.New("the seat's own shelf is out of reach")
	if holder.Reachable() {
		seated, err = k.describe(ctx, holder.Record.Peer, shelf)
	}
	lost := repair.TroubleOf(rec, shelf.Index).Kind == group.Lost
	if wire.CodeOf(err) == wire.NotFound || stray.Sealed && (err != nil || lost) {
		return true, nil
	}
	return err == nil && stray.Supersedes(seated, v.Surveyed), err
}
