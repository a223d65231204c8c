package keeper

import (
	"context"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

var errUnsureOfFiles = wire.Errorf(wire.Unavailable, "the keepers are not yet sure that they know of every file, so nothing can be purged")

// listPurgeable asks this keeper's hosts afresh about the shelves that had something
// to purge at their last inventory, and any host about a shelf that one of this keeper's
// repairs waits for. It tries each handover once more.
func (k *Keeper) listPurgeable(ctx context.Context, _ wire.Caller, groups []group.ID) (found wire.Purgeable, _ error) {
	if !k.knowsAll(ctx) {
		return found, errUnsureOfFiles
	}
	blocking := k.mover.blocking()
	candidates := slices.Clone(blocking)
	k.eachLeftover(func(h catalog.Host, shelf group.ShelfID, note leftoverNote) {
		if c := (repair.Leftover{Host: h.Num, Shelf: shelf}); (note.stuck || !note.seatless) && !slices.Contains(blocking, c) {
			candidates = append(candidates, c)
		}
	})
	candidates = slices.DeleteFunc(candidates, func(c repair.Leftover) bool { return len(groups) > 0 && !slices.Contains(groups, c.Shelf.Group) })
	// At random, so that shelves that cannot be asked do not keep the others out.
	secret.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	asked, slots := candidates[:min(len(candidates), wire.MaxPurgeShelves)], 0
	found.Omitted = len(candidates) - len(asked)
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	var mu sync.Mutex
	return found, eachOf(asked, shelvesAtOnce, func(c repair.Leftover) error {
		h, _ := k.catalog.Host(c.Host)
		item, err := k.purgeableOn(ctx, h, c.Shelf)
		mu.Lock()
		defer mu.Unlock()
		if err != nil || slots+len(item.Slots) > wire.MaxPurgeSlots {
			found.Omitted++
		} else if len(item.Slots) > 0 {
			found.Items, slots = append(found.Items, item), slots+len(item.Slots)
		}
		return nil
	})
}

// purgeableOn returns the slots of one shelf that nothing but a purge can free.
func (k *Keeper) purgeableOn(ctx context.Context, h catalog.Host, shelf group.ShelfID) (p wire.Purge, _ error) {
	rec, ok := k.catalog.Group(shelf.Group)
	if !ok || rec.Stage == group.Open {
		return p, catalog.ErrConflict
	}
	l, err := k.leftoverOn(ctx, h, rec, shelf)
	if err != nil {
		return p, err
	}
	if p.Label, p.Leftover = l.label, rec.IndexOf(h.Num) != shelf.Index; p.Leftover {
		if err = k.checkWholeOrBlocked(rec, h, shelf); err == nil {
			p.Slots, err = k.handOverShelf(ctx, l, rec)
		}
	} else {
		var d wire.Description
		d, err = wire.Describe.Do(ctx, k.client, h.Peer, shelf)
		p.Slots, p.Nonce = d.Unlisted, d.PurgeNonce
	}
	if err != nil {
		return p, err
	}
	return p, k.checkUnlisted(ctx, p)
}

// checkWholeOrBlocked has a leftover shelf wait for a whole group, unless that waits for it.
// Only the group's keeper knows of such a wait, so the admin asks each keeper in turn.
func (k *Keeper) checkWholeOrBlocked(rec *group.Record, h catalog.Host, shelf group.ShelfID) error {
	err := k.checkWhole(rec)
	if err != nil && slices.Contains(k.mover.blocking(), repair.Leftover{Host: h.Num, Shelf: shelf}) {
		return nil
	}
	return err
}

// checkUnlisted fails if a purge names a slot of a file that its group lists. A leftover
// shelf may take with it those that are written off, since no seat will ever have them.
func (k *Keeper) checkUnlisted(ctx context.Context, p wire.Purge) error {
	id := p.Label.Shelf.Group
	k.fetchList(ctx, id)
	rec, known := k.catalog.Group(id)
	list, ok := k.catalog.Places(id)
	isListed := func(place group.Place) bool {
		return list.Has(place) && !(p.Leftover && repair.WrittenOff(rec, p.Label.Shelf.Index, place.Offset))
	}
	switch {
	case p.Slots.Validate() != nil:
		return wire.Errorf(wire.Usage, "those slots could not be on one shelf")
	case !known || !ok:
		return errNoList
	case slices.ContainsFunc(p.Slots, isListed):
		return wire.Errorf(wire.Conflict, "one of the slots is of a file that its group lists")
	}
	return nil
}

// purge takes the admin's order to its host, unless it has become unsafe since it was
// shown. A leftover shelf must still hand over all the slots that the order omits.
func (k *Keeper) purge(ctx context.Context, _ wire.Caller, signed identity.Signed[wire.Purge]) (wire.None, error) {
	p, err := signed.Open(k.cfg.Self.Trust())
	if err != nil {
		return wire.None{}, wire.Errorf(wire.Denied, "%v", err)
	} else if !k.knowsAll(ctx) {
		return wire.None{}, errUnsureOfFiles
	}
	h, enrolled := k.catalog.HostByID(p.Label.Host)
	rec, known := k.catalog.Group(p.Label.Shelf.Group)
	if !enrolled || !known || rec.Stage == group.Open || p.Leftover == (rec.IndexOf(h.Num) == p.Label.Shelf.Index) {
		return wire.None{}, wire.Errorf(wire.Conflict, "the shelf has changed since it was shown")
	} else if err := k.checkUnlisted(ctx, p); err != nil {
		return wire.None{}, err
	}
	if p.Leftover {
		err = k.purgeLeftover(ctx, h, rec, p.Label.Shelf, signed)
	} else {
		_, err = ask(ctx, k, k.deadline.Grace(), wire.PurgeShelf, h.Peer, wire.PurgeOrder{Purge: signed})
	}
	if err == nil {
		k.log.Info("slots purged", "group", rec.ID, "index", p.Label.Shelf.Index, "host", h.Peer.ID.Short(), "slots", len(p.Slots))
		k.leftovers.forget(h.Peer.ID, p.Label.Shelf)
		k.withWatch(h.Num, nil, func(h *host, _ judge.Time) { h.watch.nextInventory = 0 })
	}
	return wire.None{}, err
}

func (k *Keeper) purgeLeftover(ctx context.Context, h catalog.Host, rec *group.Record, shelf group.ShelfID, purge identity.Signed[wire.Purge]) error {
	if err := k.checkWholeOrBlocked(rec, h, shelf); err != nil {
		return err
	}
	l, err := k.leftoverOn(ctx, h, rec, shelf)
	if err != nil {
		return err
	}
	drop, err := k.prepareDrop(ctx, l, rec)
	if err != nil {
		return err
	}
	_, err = ask(ctx, k, k.deadline.Grace(), wire.PurgeShelf, h.Peer, wire.PurgeOrder{Purge: purge, Drop: new(identity.Sign(k.cfg.Self, drop))})
	return err
}
