package trash

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/recovery"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// untrash only writes the order down. Each host obeys it after its next ping, however
// long it has been away.
func (s *Service) untrash(ctx context.Context, _ rpc.Caller, signed identity.Signed[api.UntrashOrder]) (rpc.None, error) {
	order, err := signed.Open(s.Self.Trust())
	if err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Denied, "%v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	if err := s.Catalog.SetUntrash(ctx, catalog.Untrash{Number: order.Number, Signed: signed}); err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Unavailable, "cannot record the order: %v", err)
	}
	s.Log.Info("the admin has ordered hosts to bring back their trash")
	return rpc.None{}, nil
}

func (s *Service) lastUntrash(context.Context, rpc.Caller, rpc.None) (identity.Signed[api.UntrashOrder], error) {
	return s.Catalog.Untrash().Signed, nil
}

var untrashTask = &task.Kind{Name: "have a host bring back its trash", Limit: 256}

// OnHeartbeat acts on what a host says of its trash.
func (s *Service) OnHeartbeat(beat members.Heartbeat) {
	s.watchDrops(beat.Host)
	s.passOnUntrash(beat)
}

// passOnUntrash gives a host the admin's last order, unless it has obeyed that
// already. It waits until the host has been sent news, which may remove the key
// that would drop the shelves again. It waits up to a grace for an inventory, which shows what seats to draw anew.
func (s *Service) passOnUntrash(beat members.Heartbeat) {
	order, w, record := s.Catalog.Untrash(), beat.Host.Monitor, beat.Host.Record
	if order.Number <= beat.Untrashed || !beat.Host.HasNews {
		return
	}
	if g := s.Catalog.Generation(); beat.Host.Status.Scanned != g.Number || s.Catalog.Outdated(g) {
		key := awaitedInventory{order.Number, record.Num}
		if s.awaited.Get(key).IsZero() {
			s.awaited.Set(key)
		}
		if time.Since(s.awaited.Get(key)) < s.Deadline.Grace() {
			return
		}
	}
	s.Tasks.Start(untrashTask, record.Num, func(ctx context.Context) error {
		if err := s.redraw(ctx, order, record.Num); err != nil {
			return err
		}
		restored, err := node.Ask(ctx, s.Node, s.Deadline.Grace(), api.RestoreTrash, record.Peer, order.Signed)
		if restored > 0 {
			s.recovery.BringInventoryForward(w)
		}
		return err
	})
}

// awaitedInventory names a host whose order to untrash waits for its inventory.
type awaitedInventory struct {
	order uint64
	host  group.HostNum
}

// redraw has the seats drawn anew for which a host has old shelves: see [seats.Redraw]. A draw that
// only the holder could win is left out, since the old shelf would wait for it for good.
func (s *Service) redraw(ctx context.Context, order catalog.Untrash, host group.HostNum) error {
	if _, err := order.Signed.Open(s.Self.Trust()); err != nil {
		return err // A stolen key has written it.
	}
	name := order.Name() // which has voided the rows of absent shelves
	return task.EachOf(slices.SortedFunc(maps.Keys(s.Catalog.SparesOn(host)), group.ShelfID.Compare), recovery.ShelvesAtOnce, func(shelf group.ShelfID) error {
		if rec, known := s.Catalog.Group(shelf.Group); !known || !seats.WantsRedraw(rec, name, shelf.Index, host) || !s.View().Swarm.HasRival(rec, shelf.Index) {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
		defer cancel()
		_, err := s.Catalog.UpdateGroup(ctx, shelf.Group, func(rec *group.Record) error {
			if seats.WantsRedraw(rec, name, shelf.Index, host) {
				seats.Redraw(rec, name, shelf.Index)
			}
			return nil
		})
		return err
	})
}
