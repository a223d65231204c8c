package intake

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// A host cannot turn an upload away before its first packets have crossed the link, and a store needs all n hosts to take
// it at once. So in a flood, hosts' queues overflow, readers' requests are lost, and hardly a store ends. The keeper
// therefore gives out tickets no faster than the hosts' links can take them, and the other offers wait.
// journal/a-flood-of-stores.md has the measurements.

const (
	// storeShare is how much of a link stores may take. The rest keeps its queue short for readers.
	storeShare = 0.75
	// maxGap is the longest that one ticket keeps the next waiting, since its operator may never send it.
	maxGap = time.Second
	// backlog is how much of a link's time the tickets that are on their way may add up to.
	backlog = 1500 * time.Millisecond
	// In that, a ticket counts for its slot's bytes, but for no less than a handshake and a first window. A long upload
	// counts for little more than a short one, as TCP paces it.
	leastWeight, mostWeight = 16 << 10, 512 << 10
	// heldPerFree is how much of the backlog an operator may have for each byte that is free. No ticket counts
	// for over a quarter of it, so one operator always leaves room for the next, even if it sends nothing.
	heldPerFree = 3
)

// seatRate returns the bytes a second that one seat of all this keeper's groups can take, or zero if links are not
// known. In a small swarm, some hosts are in every keeper's group.
func seatRate(v *view.View, code erasure.Code, relayed bool) float64 {
	groupsApart, link := max(1, float64(v.Pool.Len())/float64(2*code.N)), float64(v.DownLink)
	if relayed {
		link = relayedRate(code, float64(v.Link), link)
	}
	return link * min(groupsApart/float64(max(1, len(v.Working))), maxShared)
}

// sendQueue is the tickets whose slots may be on their way to hosts, and those that wait to join them. It is safe for concurrent use.
type sendQueue struct {
	countFor time.Duration // a ticket that takes longer is held back by its operator's link, not by the hosts'

	mu      sync.Mutex
	rate    float64 // the latest [seatRate]
	next    time.Time
	timer   *time.Timer // for next
	started map[*ticket]queued
	waiting []queued // in the order of their turns, among operators that are sending as much
}

type queued struct {
	ticket *ticket
	span   int64
	rate   float64       // its own [seatRate]
	since  time.Time     // when it started
	turn   chan struct{} // closed then
}

// join returns a channel that is closed when a ticket's turn has come.
func (q *sendQueue) join(t *ticket, rate float64) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	entry := queued{ticket: t, span: t.places.Span(), rate: rate, turn: make(chan struct{})}
	q.rate, q.waiting = rate, append(q.waiting, entry)
	q.admit()
	return entry.turn
}

// leave ends a ticket's turn, or its wait for one.
func (q *sendQueue) leave(t *ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.started, t)
	q.waiting = slices.DeleteFunc(q.waiting, func(w queued) bool { return w.ticket == t })
	q.admit()
}

// admit gives turns while there is room: first to the operator that is sending least, and otherwise to each in turn.
func (q *sendQueue) admit() {
	if len(q.waiting) == 0 {
		return
	}
	room, now := max(int64(q.rate*backlog.Seconds()), leastWeight), time.Now()
	held, free := map[identity.ID]int64{}, room
	count := func(e queued) {
		weight := min(max(e.span, leastWeight), mostWeight, room/(heldPerFree+1))
		held[e.ticket.operator] += weight
		free -= weight
	}
	for _, e := range q.started {
		if now.Sub(e.since) < q.countFor {
			count(e)
		}
	}
	for len(q.waiting) > 0 {
		e := slices.MinFunc(q.waiting, func(a, b queued) int { return cmp.Compare(held[a.ticket.operator], held[b.ticket.operator]) })
		if q.next.After(now) {
			q.admitAgainIn(q.next.Sub(now))
			return
		} else if held[e.ticket.operator] >= heldPerFree*free {
			q.admitAgainIn(maxGap) // Some may have ceased to count by then.
			return
		}
		// Time in which no ticket was wanted is made up for, a little, so that a few which come together need not wait.
		gap := time.Duration(float64(e.span) / (storeShare * e.rate) * float64(time.Second))
		q.next = now.Add(max(q.next.Sub(now), -maxGap/4) + min(gap, maxGap))
		e.since = now
		count(e)
		q.started[e.ticket] = e
		q.waiting = slices.DeleteFunc(q.waiting, func(w queued) bool { return w.ticket == e.ticket })
		q.sendToBack(e.ticket.operator)
		close(e.turn)
	}
}

// sendToBack puts an operator's offers behind all others. One whose tickets end quickly is never sending when
// the next turn comes, and its whole queue would otherwise go first.
func (q *sendQueue) sendToBack(operator identity.ID) {
	var own, others []queued
	for _, w := range q.waiting {
		if w.ticket.operator == operator {
			own = append(own, w)
		} else {
			others = append(others, w)
		}
	}
	q.waiting = append(others, own...)
}

func (q *sendQueue) admitAgainIn(wait time.Duration) {
	if q.timer != nil {
		q.timer.Stop()
	}
	q.timer = time.AfterFunc(wait, func() { q.leave(nil) })
}

// awaitRoomOnLinks returns once a ticket may be given out. If that fails, the caller must release it.
func (s *Service) awaitRoomOnLinks(ctx context.Context, t *ticket) error {
	rate := seatRate(s.View(), t.places[0].Entry.Code, t.relayed)
	if rate == 0 {
		return nil
	}
	select {
	case <-s.table.joinIfLive(t, func(t *ticket) <-chan struct{} { return s.table.sending.join(t, rate) }):
		return nil
	case <-t.done:
	case <-ctx.Done():
	case <-time.After(s.Deadline.ShortCallTimeout()):
	}
	return s.busy("the hosts' links are full of other stores")
}
