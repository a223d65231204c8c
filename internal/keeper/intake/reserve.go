package intake

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Those who store one file at once must meet at one keeper, the file's own, or each would make a copy. But a batch
// goes to the keeper of its first file. So that keeper reserves the other files with theirs, where each then
// has a sender like any other. A reservation only spares a copy: one that is lost, late or false
// costs a copy or a bounded wait, and never a file. journal/stores-near-the-floor.md has the options.

// maxReservations is what one keeper holds for all the others. Beyond that, their files are offered alone.
const maxReservations = 4 * maxTickets

var unreserveTask = &task.Kind{Name: "end a batch's reservations", Limit: maxTickets}

// reservationKey names a reservation that this keeper holds for another.
type reservationKey struct {
	keeper identity.ID
	id     api.ReservationID
}

// reserveElsewhere reserves a batch's new files with the keepers that they belong with, and marks those that it
// may not take. The caller must call end, which does not block, once the files are committed or given up.
func (s *Service) reserveElsewhere(ctx context.Context, v *view.View, operator identity.ID, files []*offeredFile) (end func()) {
	byKeeper := map[identity.ID][]*offeredFile{}
	for _, f := range files {
		own := v.KeeperOfFile(f.entry.RoutingID())
		if f.refused = false; len(files) > 1 && f.outcome == api.OfferAgain && own != s.ID() && time.Since(s.unanswered.Get(own)) > s.Deadline.CallTimeout() {
			byKeeper[own] = append(byKeeper[own], f)
		}
	}
	keepers := slices.DeleteFunc(v.Others(), func(k rpc.Peer) bool { return byKeeper[k.ID] == nil })
	id := api.ReservationID(rand.Uint64())
	task.Each(len(keepers), func(i int) {
		keeper, req := keepers[i], api.Reservation{ID: id, Operator: operator}
		for _, f := range byKeeper[keeper.ID] {
			req.Files = append(req.Files, f.entry)
		}
		granted, err := node.Ask(ctx, s.Node, s.Deadline.Retry()/2, api.Reserve, keeper, req)
		if err != nil && ctx.Err() == nil {
			s.unanswered.Set(keeper.ID) // Stores must not wait for it, so its files are taken unreserved for a while.
		}
		for j, f := range byKeeper[keeper.ID] {
			f.refused = j < len(granted) && !granted[j]
		}
	})
	return func() {
		for _, keeper := range keepers {
			s.Tasks.Start(unreserveTask, reservationKey{keeper.ID, id}, func(ctx context.Context) error {
				_, _ = node.Ask(ctx, s.Node, s.Deadline.QuickCallTimeout(), api.Unreserve, keeper, id) // or it lapses
				return nil
			})
		}
	}
}

// reserve makes the caller the sender of those files that have neither a sender nor a copy.
func (s *Service) reserve(_ context.Context, from rpc.Caller, req api.Reservation) ([]bool, error) {
	if len(req.Files) > api.MaxBatch {
		return nil, rpc.Errorf(rpc.Usage, "a reservation has at most %d files", api.MaxBatch)
	}
	d, now, key := &s.table, time.Now(), reservationKey{from.ID, req.ID}
	d.mu.Lock()
	defer d.mu.Unlock()
	granted := make([]bool, len(req.Files))
	if d.reservations[key] != nil || len(d.reservations) >= maxReservations {
		return granted, nil
	}
	// This keeper does not hear when the commit begins, so the turn has the time for that from the start.
	t := &ticket{operator: req.Operator, reservedBy: &from.ID, done: make(chan struct{}), claimed: now, placed: now, proving: true}
	t.expires = now.Add(s.Deadline.CommitLease())
	for i, e := range req.Files {
		if granted[i] = e.Validate() == nil && !d.senders.has(e) && len(s.CopiesOf(e, req.Operator)) == 0; granted[i] {
			d.senders.add(e, t)
			t.places = append(t.places, group.Place{Entry: e})
		}
	}
	d.reservations[key] = t
	return granted, nil
}

// unreserve catches up first, since a file must be in the catalog before it leaves the senders.
func (s *Service) unreserve(ctx context.Context, from rpc.Caller, id api.ReservationID) (rpc.None, error) {
	_ = s.Catalog.Sync(ctx) // Without a quorum no offer is taken either.
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	s.table.endReservation(reservationKey{from.ID, id})
	return rpc.None{}, nil
}

// endReservation wakes those who wait for a reservation's files. The caller holds the lock.
func (tt *ticketTable) endReservation(key reservationKey) {
	if t := tt.reservations[key]; t != nil {
		delete(tt.reservations, key)
		close(t.done)
		for _, p := range t.places {
			tt.senders.remove(p.Entry, t)
		}
	}
}

// withdraw takes some files out of an operator's reservations. Its batch has failed, and the keeper that took it may be dead.
func (tt *ticketTable) withdraw(operator identity.ID, files []slot.Entry) {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	for _, e := range files {
		for _, t := range slices.Clone(tt.senders.tickets[senderKey(e)]) {
			if t.reservedBy != nil && t.operator == operator {
				tt.senders.remove(e, t)
			}
		}
	}
}
