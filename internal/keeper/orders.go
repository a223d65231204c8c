package keeper

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

var ordersChore = &chore{"check a host's orders", 256}

// followOrders keeps the checked orders of a host in step with what it says that it
// is building. Only those reach the planner, so no repair waits on a false claim.
// The caller holds the roster's lock.
func (k *Keeper) followOrders(h *host) {
	p, record := &h.pulse, h.record
	p.Orders = amongBuilding(p.Orders, p.Building)
	if len(p.Orders) == len(p.Building) {
		return
	}
	k.do(ordersChore, record.Num, func(ctx context.Context) error {
		orders, err := k.checkOrders(ctx, record)
		if err == nil {
			k.withWatch(record.Num, nil, func(h *host, _ judge.Time) { h.pulse.Orders = amongBuilding(orders, h.pulse.Building) })
		}
		return err
	})
}

// amongBuilding returns the orders for some shelves, and leaves those given as they are.
func amongBuilding(orders []repair.Order, building []group.ShelfID) []repair.Order {
	return slices.DeleteFunc(slices.Clone(orders), func(o repair.Order) bool { return !slices.Contains(building, o.Shelf) })
}

// checkOrders returns the orders of a host's rebuilds, up to the first that no keeper gave it.
func (k *Keeper) checkOrders(ctx context.Context, h catalog.Host) (orders []repair.Order, _ error) {
	labels, err := ask(ctx, k, k.patience()/2, wire.ShowOrders, h.Peer, wire.None{})
	for _, signed := range labels[:min(len(labels), maxClaims)] {
		label, err := signed.Open(k.cfg.Self.Trust())
		if err != nil || label.Host != h.Peer.ID || slices.ContainsFunc(orders, func(o repair.Order) bool { return o.Shelf == label.Shelf }) {
			break
		}
		orders = append(orders, repair.Order{Shelf: label.Shelf, Version: label.Order})
	}
	return orders, err
}

// countMoves returns how many shelves are on their way to a seat. A rebuild is a move
// only while its host answers, its order stands and its seat needs it. So one that no
// keeper is left to end stops counting as soon as it no longer matters.
func (k *Keeper) countMoves(v *census.View) (moves int64) {
	for h := range v.All() {
		for _, o := range h.Pulse.Orders {
			if rec, ok := k.catalog.Group(o.Shelf.Group); ok && h.Reachable() && o.StandsIn(rec) {
				if _, needed := v.NeedOf(rec, o.Shelf.Index, v.Holder); needed {
					moves++
				}
			}
		}
	}
	return moves
}
