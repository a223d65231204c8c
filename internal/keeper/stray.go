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
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// settleStray deals with a shelf that has no seat: the old shelf of a move, the
// new shelf of one that was called off, or that of one that the catalog forgot.
// It is dropped only if the seat's own shelf is whole and proves it now.
func (k *Keeper) settleStray(ctx context.Context, h catalog.Host, rec *group.Record, stray wire.Holding) error {
	index := stray.Shelf.Index
	empty := rec.Stage != group.Open && rec.Contents.Files == 0
	building := slices.Contains(k.view.Load().Host(h.Num).Pulse.Building, stray.Shelf)
	switch {
	case !empty && (index < 0 || index >= len(rec.Seats)):
		return nil
	case !empty && building && !stray.Sealed:
		return errBuilding
	}
	// The inventory is only the host's word. From here on, its label is.
	d, err := k.describe(ctx, h.Peer, stray.Shelf)
	if err != nil {
		return err
	} else if empty {
		return k.drop(ctx, h, d)
	}
	// Even while it is being built: a keeper that died may have been mending it in its seat.
	if reclaimed, err := k.reclaim(ctx, h, rec, d); reclaimed || err != nil {
		return err
	}
	v := k.view.Load()
	holderGone := v.Holder(rec.Seats[index].Host).Presence == repair.Gone
	switch {
	case building:
		return errBuilding
	case rec.Stage == group.Open || !v.Sure:
		return errTooSoon
	case repair.MayFill(rec, d, holderGone && h.Standing != wire.Banned) && !repair.IsSource(rec, index, h.Num):
		// A catalog that was lost has forgotten who held the seat before.
		return cmp.Or(k.dispute(ctx, h, rec, index), errTooSoon)
	}
	if err := k.confirmSeat(ctx, rec, index, d.Label.Order); err != nil {
		// One that was ordered for a move has nothing unlisted, and must not seem to have had the seat.
		list, _ := k.catalog.Places(rec.ID)
		if !d.Sealed && d.Label.Order < rec.Seats[index].Since && (d.Unproved || hasUnlisted(d, list)) {
			k.sealShelf(ctx, rec, index, h.Peer) // it may be kept for long, so have it free what the list omits
		}
		return err
	}
	return k.drop(ctx, h, d)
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
	_, err := k.catalog.UpdateGroup(ctx, seen.ID, func(rec *group.Record) error {
		if !repair.MayReclaim(rec, h.Num, d.Label) || rec.Seats[index] != seen.Seats[index] {
			return catalog.ErrConflict
		}
		repair.Reclaim(rec, h.Num, d)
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
	if wins, err := k.contest(ctx, rec, stray); !wins {
		return false, err
	}
	if rec.Stage == group.Open { // it has no list to prove, until it is salvaged from its seats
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
	return err == nil && stray.Supersedes(seated, v.Sure), err
}

// confirmSeat has a seat's holder prove its shelf, and then fences the seat
// against the given order.
func (k *Keeper) confirmSeat(ctx context.Context, rec *group.Record, index int, order uint32) error {
	v := k.view.Load()
	holder, _ := k.catalog.Host(rec.Seats[index].Host)
	held, _ := holdingOf(rec, holder.Num)
	q, ok := k.questionFor(rec, index, holder.Peer)
	if !ok || holder.Standing != wire.Good || !v.Host(holder.Num).Reachable() || repair.TroubleOf(rec, index).Kind != 0 {
		return errors.New("the seat's own shelf is in doubt")
	}
	proving, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	switch a := k.attempt(proving, held, q); {
	case a.Slots.Loss():
		return errors.Join(errors.New("the seat's own shelf is lost"), k.recordLoss(ctx, held, a.Slots))
	case a.Slots != judge.Passed:
		return errors.New("the seat's own shelf did not answer")
	case a.List.Loss():
		return errors.New("the seat's own shelf has yet to get its packing list")
	case order < held.seat.Since:
		return nil
	}
	return k.amend(ctx, held, func(rec *group.Record) { repair.Fence(rec, index, order) }, holder)
}

// drop signs away a shelf whose label can never take the seat.
func (k *Keeper) drop(ctx context.Context, h catalog.Host, d repair.Shown) error {
	shelf := d.Label.Shelf
	if err := k.catalog.Sync(ctx); err != nil {
		return err
	}
	rec, ok := k.catalog.Group(shelf.Group)
	if !ok || rec.Stage == group.Open {
		return catalog.ErrConflict
	}
	if list, _ := k.catalog.Places(rec.ID); (d.Sealed || len(list) == 0 && forgotten(k.catalog.Generation(), d.Label.Mark)) && hasUnlisted(d, list) {
		return fmt.Errorf("shelf %v has files that the catalog may have forgotten", shelf)
	}
	if rec.Contents.Files > 0 {
		if seat := rec.Seats[shelf.Index]; seat.Host == h.Num || seat.Since <= d.Label.Order || repair.TroubleOf(rec, shelf.Index).Kind != 0 {
			return fmt.Errorf("shelf %v may still be needed", shelf)
		}
	}
	return k.sendDrop(ctx, h, d.Label)
}

func hasUnlisted(shelf repair.Shown, list group.List) bool {
	return slices.ContainsFunc(shelf.Places, func(p group.Place) bool { return !slices.Contains(list, p) })
}

// dropHeadless drops a stray that has lost its label, and so is in no
// inventory. The drop names a label that was never given, so it can hit no
// shelf that has one.
func (k *Keeper) dropHeadless(ctx context.Context, num group.HostNum, rec *group.Record, shelf group.ShelfID) error {
	if time.Since(k.headless.get(num)) < k.deadline.Grace() {
		return nil // it costs another host a proof, on this one's word
	}
	k.headless.set(num)
	h, _ := k.catalog.Host(num)
	if _, err := k.describe(ctx, h.Peer, shelf); wire.CodeOf(err) != wire.NotFound {
		return errors.New("it is for an inventory to settle")
	}
	if shelf.Index >= 0 && shelf.Index < len(rec.Seats) {
		if err := k.confirmSeat(ctx, rec, shelf.Index, 0); err != nil {
			return err
		}
	}
	return k.sendDrop(ctx, h, group.Label{Shelf: shelf, Code: rec.Code, Host: h.Peer.ID})
}

func (k *Keeper) sendDrop(ctx context.Context, h catalog.Host, label group.Label) error {
	_, err := ask(ctx, k, k.deadline.Grace(), wire.DropShelf, h.Peer, identity.Sign(k.cfg.Self, wire.Drop{Label: label}))
	if err == nil {
		k.log.Info("shelf dropped", "group", label.Shelf.Group, "index", label.Shelf.Index, "host", h.Peer.ID.Short())
	}
	return err
}
