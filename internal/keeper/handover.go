package keeper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// leftover is a shelf that has no seat. Only its host can decide that it is safe to
// drop, by challenging the seat's holder. A keeper decides when to ask.
type leftover struct {
	host  catalog.Host
	label group.Label
	// ordered means that a current keeper signed the label. If none did, the
	// host may have invented the shelf, and no successor is made to copy from it.
	ordered bool
}

// order returns the order that must never take the seat again. A label that no
// keeper would believe can take none.
func (l leftover) order() uint32 {
	if l.ordered {
		return l.label.Order
	}
	return 0
}

// leftoverOn asks a host for the label of a shelf that has no seat.
func (k *Keeper) leftoverOn(ctx context.Context, h catalog.Host, rec *group.Record, shelf group.ShelfID) (leftover, error) {
	reply, err := ask(ctx, k, k.deadline.Grace(), wire.Describe, h.Peer, shelf)
	if wire.CodeOf(err) == wire.NotFound {
		// It has gone, or has lost its head. This label was never given, so it can hit no shelf that has one.
		return leftover{host: h, label: group.Label{Shelf: shelf, Code: rec.Code, Host: h.Peer.ID}}, nil
	} else if err != nil {
		return leftover{}, err
	}
	label, err := reply.Label.Peek()
	if err != nil || label.Shelf != shelf || label.Host != h.Peer.ID {
		return leftover{}, errUnsound
	}
	_, err = reply.Label.Open(k.cfg.Self.Trust())
	return leftover{host: h, label: label, ordered: err == nil}, nil
}

// dropLeftover has a leftover shelf handed over, once its group is whole. One that
// has slots that no successor can take is settled too: it stays until a purge.
func (k *Keeper) dropLeftover(ctx context.Context, l leftover, rec *group.Record) error {
	if err := k.checkWhole(rec); err != nil {
		return err
	}
	_, err := k.handOverShelf(ctx, l, rec)
	return err
}

func (k *Keeper) checkWhole(rec *group.Record) error {
	if rec.Contents.Files > 0 && !repair.Whole(rec, k.view.Load().Seeming) {
		return errors.New("its group is not whole")
	}
	return nil
}

// dropUnlabelled is [Keeper.dropLeftover] for a shelf that has lost its head, or
// whose label was signed by a key that is no longer trusted.
func (k *Keeper) dropUnlabelled(ctx context.Context, num group.HostNum, rec *group.Record, shelf group.ShelfID) error {
	if time.Since(k.headless.get(num)) < k.deadline.Grace() {
		return nil // it costs another host a proof, on this one's word
	}
	k.headless.set(num)
	h, _ := k.catalog.Host(num)
	l, err := k.leftoverOn(ctx, h, rec, shelf)
	if err != nil {
		return err
	} else if l.ordered {
		return errors.New("it is for an inventory to settle")
	}
	return k.dropLeftover(ctx, l, rec)
}

// makeRoom has a move's host hand over the shelf that keeps the new one out. The
// group is not whole, but no other host is free to make it so.
func (k *Keeper) makeRoom(ctx context.Context, mv *move, rec *group.Record) error {
	l, err := k.leftoverOn(ctx, mv.to, rec, *mv.Leftover)
	var lacking group.List
	if err == nil {
		lacking, err = k.handOverShelf(ctx, l, rec)
	}
	if err == nil && len(lacking) > 0 {
		err = fmt.Errorf("no successor can take %d of its slots", len(lacking))
	}
	if err != nil {
		k.log.Warn("a repair waits for a handover", "group", rec.ID, "index", mv.Leftover.Index, "host", mv.to.Peer.ID.Short(), "error", err)
		return wire.HoldsOtherShelf(mv.Leftover.Index)
	}
	k.mover.mu.Lock()
	defer k.mover.mu.Unlock()
	k.mover.planner.NoteHandover(mv.Move)
	return nil
}

// handOverShelf orders a drop. If the successor lacks some slots, it has it copy
// them and orders the drop again. It returns those that are lacking even then.
func (k *Keeper) handOverShelf(ctx context.Context, l leftover, rec *group.Record) (lacking group.List, _ error) {
	drop, err := k.prepareDrop(ctx, l, rec)
	if err != nil {
		return nil, err
	}
	signed, shelf := identity.Sign(k.cfg.Self, drop), l.label.Shelf
	reply, err := ask(ctx, k, k.deadline.Grace(), wire.DropShelf, l.host.Peer, signed)
	if places := k.worthCopying(l, rec, reply.Lacking); err == nil && drop.Successor != nil && len(places) > 0 {
		_, err = ask(ctx, k, k.deadline.Grace(), wire.CopySlots, *drop.Successor, wire.CopyOrder{Shelf: shelf, Places: places, From: l.host.Peer})
		if err == nil || wire.CodeOf(err) == wire.Conflict { // it keeps another slot at one of those places
			// The catalog knows of unlisted files by their host, and must hear of the new one first.
			if successor, ok := k.catalog.HostByID(drop.Successor.ID); ok {
				if _, _, err := k.takeInventory(ctx, successor); err != nil {
					return nil, err
				}
			}
			reply, err = ask(ctx, k, k.deadline.Grace(), wire.DropShelf, l.host.Peer, signed)
		}
	}
	if err == nil {
		k.noteDrop(l, reply)
	}
	return reply.Lacking, err
}

func (k *Keeper) noteDrop(l leftover, reply wire.DropReply) {
	shelf := l.label.Shelf
	log := k.log.With("group", shelf.Group, "index", shelf.Index, "host", l.host.Peer.ID.Short())
	if len(reply.Lacking) == 0 {
		k.leftovers.forget(l.host.Peer.ID, shelf)
		log.Info("shelf dropped")
	} else if k.leftovers.markStuck(l.host.Peer.ID, l.label, len(reply.Lacking), time.Now()) {
		log.Warn("a leftover shelf has slots that no successor can take; it stays until a purge", "slots", len(reply.Lacking))
	}
}

// worthCopying bounds what a host that once had an order for a shelf can make its
// successor keep, since unlisted slots are only that host's word.
func (k *Keeper) worthCopying(l leftover, rec *group.Record, lacking group.List) group.List {
	if !l.ordered || lacking.Validate() != nil {
		return nil
	}
	end := rec.Contents.End + 2*k.shelfSize(k.view.Load())
	return slices.DeleteFunc(slices.Clone(lacking), func(p group.Place) bool { return p.End() > end || p.Entry.Code != rec.Code })
}

// prepareDrop names a shelf's successor, once that has proved its own shelf and the
// leftover one can never take the seat. A seat that owes nothing has no successor.
func (k *Keeper) prepareDrop(ctx context.Context, l leftover, rec *group.Record) (wire.Drop, error) {
	index := l.label.Shelf.Index
	hasSeat := func(rec *group.Record) bool {
		return repair.OwesAny(rec, index) && index >= 0 && index < len(rec.Seats)
	}
	if hasSeat(rec) {
		if err := k.confirmSeat(ctx, rec, index, l.order()); err != nil {
			return wire.Drop{}, err
		}
	}
	if err := k.catalog.Sync(ctx); err != nil {
		return wire.Drop{}, err
	}
	rec, ok := k.catalog.Group(rec.ID)
	if !ok || rec.Stage == group.Open {
		return wire.Drop{}, catalog.ErrConflict
	} else if !hasSeat(rec) {
		return wire.Drop{Label: l.label}, nil
	}
	seat := rec.Seats[index]
	successor, ok := k.catalog.Host(seat.Host)
	if !ok || seat.Host == l.host.Num || seat.Since <= l.order() || repair.InDoubt(rec, index) {
		return wire.Drop{}, fmt.Errorf("shelf %v may still be needed", l.label.Shelf)
	}
	return wire.Drop{Label: l.label, Successor: &successor.Peer}, nil
}

// confirmSeat has a seat's holder prove its shelf, and then fences the seat
// against the given order.
func (k *Keeper) confirmSeat(ctx context.Context, rec *group.Record, index int, order uint32) error {
	v := k.view.Load()
	holder, _ := k.catalog.Host(rec.Seats[index].Host)
	held, _ := holdingOf(rec, holder.Num)
	q, ok := k.questionFor(rec, index, holder.Peer)
	if !ok || holder.Standing != wire.Good || !v.Host(holder.Num).Reachable() || repair.InDoubt(rec, index) {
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
