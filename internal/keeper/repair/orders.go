package repair

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var ordersTask = &task.Kind{Name: "check a host's orders", Limit: 256}

// followOrders checks the signed orders for the rebuilds that a host says it is running. The planner sees
// only checked orders, so a false claim cannot make a repair wait.
func (s *Service) followOrders(h members.OwnHost) {
	record, standing := h.Record, amongBuilding(h.Status.Orders, h.Status.Building)
	if len(standing) < len(h.Status.Orders) {
		h.Monitor.Publish(func(p *view.Status) { p.Orders = amongBuilding(p.Orders, p.Building) })
	}
	if len(standing) == len(h.Status.Building) {
		return
	}
	s.Tasks.Start(ordersTask, record.Num, func(ctx context.Context) error {
		orders, err := s.checkOrders(ctx, record)
		if err == nil {
			h.Monitor.Publish(func(p *view.Status) { p.Orders = amongBuilding(orders, p.Building) })
		}
		return err
	})
}

// amongBuilding returns a copy of orders with only those for the shelves in building.
func amongBuilding(orders []planner.Order, building []group.ShelfID) []planner.Order {
	return slices.DeleteFunc(slices.Clone(orders), func(o planner.Order) bool { return !slices.Contains(building, o.Shelf) })
}

// checkOrders asks a host for its orders, and returns them up to the first that no keeper signed for that
// host.
func (s *Service) checkOrders(ctx context.Context, h catalog.Host) (orders []planner.Order, _ error) {
	labels, err := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), api.ShowOrders, h.Peer, rpc.None{})
	for _, signed := range labels[:min(len(labels), members.MaxClaims)] {
		label, err := signed.Open(s.Self.Trust())
		if err != nil || label.Host != h.Peer.ID || slices.ContainsFunc(orders, func(o planner.Order) bool { return o.Shelf == label.Shelf }) {
			break
		}
		orders = append(orders, planner.Order{Shelf: label.Shelf, Version: label.Order})
	}
	return orders, err
}

// wasOvertaken reports whether a move's host shows a later order for its shelf than the move's own. That order must name
// a version that the group's record has reached, so the next order is as late, and no host has the same excuse twice.
func (s *Service) wasOvertaken(ctx context.Context, mv *move) bool {
	orders, _ := s.checkOrders(ctx, mv.to)
	rec, known := s.Catalog.Group(mv.Shelf.Group)
	return known && slices.ContainsFunc(orders, func(o planner.Order) bool {
		return o.Shelf == mv.Shelf && mv.labelOrder < o.Version && o.Version <= rec.Version
	})
}
