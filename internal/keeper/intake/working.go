package intake

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// When processors are short, more tickets at once store no more files. They only make reads, proofs and repair wait behind them.
// So the keeper then keeps few tickets at work, and refuses the offers that would wait long for a turn. Each node measures its own
// wait for a processor: a round trip cannot show where it waited. journal/stores-give-way-to-processors.md has the measurements.

const (
	// While processors are short, the window shrinks to shrinkTo of the tickets at work in each shrinkEvery. It doubles in each doubling
	// all along, so it opens by itself, even if no ticket ends.
	shrinkTo, shrinkEvery, doubling = 0.7, 100 * time.Millisecond, time.Second
	// A ticket counts as at work for leastWork, and as long as its slots take at workRate bytes a second, but for mostWork at most. One that
	// takes longer is waiting for a link, or was never sent. The window is never under one, so nobody's word can stop stores.
	leastWork, mostWork, workRate = 500 * time.Millisecond, 4 * time.Second, 200 << 20
)

// workQueue is the tickets that are at work, and those that wait to join them. The zero value has no limit yet. It is safe for concurrent use.
type workQueue struct {
	mu       sync.Mutex
	shrunkTo float64
	shrunkAt time.Time
	working  map[*ticket]time.Time // until when each counts
	waiting  []queued
	served   recent.Times[identity.ID] // when each operator last had a turn
	timer    *time.Timer
}

// window returns how many tickets may be at work.
func (q *workQueue) window() float64 {
	if q.shrunkAt.IsZero() {
		return math.Inf(1)
	}
	return q.shrunkTo * math.Exp2(time.Since(q.shrunkAt).Seconds()/doubling.Seconds())
}

// noteShortage shrinks the window.
func (q *workQueue) noteShortage() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Since(q.shrunkAt) >= shrinkEvery {
		q.shrunkTo, q.shrunkAt = max(1, shrinkTo*min(q.window(), float64(len(q.working)+1))), time.Now()
	}
}

// join returns a channel that is closed when a ticket's turn has come.
func (q *workQueue) join(t *ticket) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	entry := queued{ticket: t, span: t.places.Span() * int64(t.places[0].Entry.Code.N), turn: make(chan struct{})}
	q.waiting = append(q.waiting, entry)
	q.admit()
	return entry.turn
}

// leave ends a ticket's turn, or its wait for one.
func (q *workQueue) leave(t *ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.working, t)
	q.waiting = slices.DeleteFunc(q.waiting, func(w queued) bool { return w.ticket == t })
	q.admit()
}

// admit gives each turn to the operator that has been without one for longest. A refusal therefore costs no operator its place.
func (q *workQueue) admit() {
	if q.working == nil {
		q.working = map[*ticket]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(q.working, func(_ *ticket, until time.Time) bool { return !now.Before(until) })
	for len(q.waiting) > 0 && float64(len(q.working)+1) <= q.window() {
		e := slices.MinFunc(q.waiting, func(a, b queued) int { return q.served.Get(a.ticket.operator).Compare(q.served.Get(b.ticket.operator)) })
		q.served.Set(e.ticket.operator)
		q.working[e.ticket] = now.Add(min(leastWork+time.Duration(float64(e.span)/workRate*float64(time.Second)), mostWork))
		q.waiting = slices.DeleteFunc(q.waiting, func(w queued) bool { return w.ticket == e.ticket })
		close(e.turn)
	}
	if q.timer != nil {
		q.timer.Stop()
	}
	if len(q.waiting) > 0 {
		q.timer = time.AfterFunc(shrinkEvery, func() { q.leave(nil) })
	}
}

// awaitProcessors returns once a ticket may be given out, and reports whether it had to wait. If it fails, the caller must release the ticket.
func (s *Service) awaitProcessors(ctx context.Context, t *ticket) (waited bool, _ error) {
	turn := s.table.joinIfLive(t, s.table.working.join)
	select {
	case <-turn:
		return false, nil
	default:
	}
	select {
	case <-turn:
		return true, nil
	case <-t.done:
	case <-ctx.Done():
	case <-time.After(s.Deadline.Retry()):
	}
	return true, api.ErrOverloaded
}

// joinIfLive has a ticket join a queue, unless another store of its file has ended it. Its turn then never comes.
func (tt *ticketTable) joinIfLive(t *ticket, join func(*ticket) <-chan struct{}) <-chan struct{} {
	tt.mu.Lock()
	defer tt.mu.Unlock()
	if !tt.tickets[t] {
		return nil
	}
	return join(t)
}

// noteProcessors takes which of a group's hosts have just said that they are short of processor.
func (s *Service) noteProcessors(rec *group.Record, short []bool) {
	v := s.View()
	if s.processor.Short() || mostAreShort(short, func(seat int) bool { return v.Host(rec.Seats[seat].Host).Guest }) {
		s.table.working.noteShortage()
	}
}

// mostAreShort takes over half of the seats. Guests do not count, since anyone could bring enough of those.
func mostAreShort(short []bool, isGuest func(seat int) bool) bool {
	count := 0
	for seat := range short {
		if short[seat] && !isGuest(seat) {
			count++
		}
	}
	return 2*count > len(short)
}
