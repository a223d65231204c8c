package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A small file costs its hosts far more in calls, signatures and syncs than in
// bytes. So small files that are stored at about the same time travel as a
// convoy: the first leads, and the others ride on its ticket. A convoy has one
// try. After any setback each file goes on alone, so no file ever gets another's
// error. journal/small-files-share-a-ticket.md has the measurements.

// convoyBytes is the most that a convoy sends to one host.
const convoyBytes = 512 << 10

// convoys holds those that are still taking riders.
type convoys struct {
	mu      sync.Mutex
	forming map[identity.ID]*convoy // by the keeper that its files are offered to
	stores  int                     // small ones under way
}

type convoy struct {
	keeper identity.ID
	riders []*rider
	room   int64
	closed chan struct{} // once it takes no more
}

// rider is a store that has lent its cargo to a convoy.
type rider struct {
	cargo   *cargo
	done    chan trip
	offered atomic.Bool // its convoy has had a turn
}

// trip is how a convoy went for a rider, and what it may learn from that.
type trip struct {
	stored  bool
	refuted bool
	shunned []identity.ID
	stalls  int
}

// ship gets the file acknowledged, in a convoy if it can.
func (s *store) ship(ctx context.Context) error {
	keepers := s.client.keepers.Ranked(s.cargo.entry.CID[:])
	if s.cargo.bodies == nil || len(keepers) == 0 {
		return s.persist(ctx)
	}
	me := &rider{cargo: s.cargo, done: make(chan trip, 1)}
	led := s.client.convoys.join(keepers[0].ID, me)
	defer s.client.convoys.leave()
	defer s.endTurn()
	var stored bool
	if led != nil {
		stored = s.lead(ctx, led)
	} else {
		stored = s.ride(ctx, me)
	}
	switch {
	case stored:
		return s.options.unchanged()
	case ctx.Err() != nil:
		return ctx.Err()
	}
	return s.persist(ctx)
}

// join puts r in the convoy that is forming, or else returns a new one for it to
// lead. A store that has no others beside it does not wait for any.
func (cs *convoys) join(keeper identity.ID, r *rider) (led *convoy) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.stores++
	size := r.cargo.slotSize()
	c := cs.forming[keeper]
	if c != nil && size <= c.room {
		c.riders, c.room = append(c.riders, r), c.room-size
		if c.room < size || len(c.riders) == wire.MaxRiders {
			cs.close(c)
		}
		return nil
	} else if c != nil {
		cs.close(c)
	}
	if cs.forming == nil {
		cs.forming = map[identity.ID]*convoy{}
	}
	c = &convoy{keeper: keeper, room: convoyBytes - size, closed: make(chan struct{})}
	if cs.forming[keeper] = c; cs.stores == 1 {
		cs.close(c)
	}
	return c
}

func (cs *convoys) leave() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.stores--
}

// close ends a convoy's forming. The caller holds the lock.
func (cs *convoys) close(c *convoy) {
	if cs.forming[c.keeper] == c {
		delete(cs.forming, c.keeper)
		close(c.closed)
	}
}

// depart waits until a convoy is full or has lingered, and returns its riders.
func (cs *convoys) depart(c *convoy, linger time.Duration) []*rider {
	select {
	case <-c.closed:
	case <-time.After(linger):
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.close(c)
	return c.riders
}

// ride reports whether the convoy got the file acknowledged.
func (s *store) ride(ctx context.Context, me *rider) bool {
	select {
	case t := <-me.done:
		s.refuted, s.shunned, s.stalls = t.refuted, t.shunned, t.stalls
		return t.stored
	case <-ctx.Done():
		s.cargo.buffer = nil // The leader may still be sending it, so it must not be reused.
		s.queued = !me.offered.Load()
		return false
	}
}

// lead makes a convoy's one try, tells every rider how it went, and reports
// whether its own file was acknowledged. The convoy takes riders while it waits
// for its turn.
func (s *store) lead(ctx context.Context, c *convoy) (stored bool) {
	_ = s.takeTurn(ctx) // If ctx has ended the offer fails at once, and the riders hear of it.
	riders := s.client.convoys.depart(c, s.timing.linger)
	if len(riders) == 0 {
		return false
	}
	entries := make([]slot.Entry, len(riders))
	for i, r := range riders {
		entries[i] = r.cargo.entry
		r.offered.Store(s.hasTurn)
	}
	keeper, reply, err := s.offerToAny(ctx, entries)
	var duplicates []slot.Entry
	if err == nil && reply.Stored {
		duplicates, _ = s.confirmDuplicates(ctx, keeper, reply.Copies, entries)
	}
	ticketed := err == nil && !reply.Stored && !reply.Wait
	var aboard []*rider
	for i, r := range riders {
		if ticketed && slices.Contains(reply.Riders, i) {
			aboard, s.riders = append(aboard, r), append(s.riders, r.cargo)
		} else {
			proved := slices.Contains(duplicates, r.cargo.entry)
			r.done <- trip{stored: proved, refuted: !proved && reply.Stored && slices.Contains(reply.Riders, i)}
		}
	}
	if !ticketed {
		return slices.Contains(duplicates, s.cargo.entry)
	}
	stored = s.deliver(ctx, keeper, reply) == nil
	s.riders = nil
	for _, r := range aboard {
		r.done <- trip{stored, s.refuted, slices.Clone(s.shunned), s.stalls}
	}
	return stored
}
