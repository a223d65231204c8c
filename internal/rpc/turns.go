package rpc

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Queue names the downloads that share a number of turns. A download holds buffers only in its turn. Until
// then the server sends "102 Processing", which tells the caller that it is queued, and that the server is alive.
type Queue struct {
	Class Class
	Short bool // only ever of a [Read]; see [Sized]
}

// Sized is a download's request that knows whether its reply is short. Short reads do not wait behind long ones.
type Sized interface{ Short() bool }

func queueOf(class Class, request any) Queue {
	sized, ok := request.(Sized)
	return Queue{class, class == Read && ok && sized.Short()}
}

const (
	// queuedInterval is how often a caller is told that it is still queued.
	queuedInterval = 10 * time.Second
	// heldPerFree is how many turns one caller may hold for each that is free. So a caller
	// that is alone takes four fifths of them, and the next finds a turn at once.
	heldPerFree = 4
	// maxHeld is the total age of a caller's turns at which it may lose the oldest. One who
	// stalls eighty turns gets there in 1.5 s, and one with a single turn in two minutes.
	maxHeld = stallTimeout
	// evictInterval is how often a queued call looks for such a caller.
	evictInterval = time.Second
)

// turns is the server's side of a [Queue]. A free turn goes to the caller that holds fewest,
// and among equals to the call that came first. The number of connections bounds those that wait.
type turns struct {
	mu      sync.Mutex
	free    int
	held    usages
	waiting []*turn // oldest first
}

type turn struct {
	usage
	begun chan struct{}
}

func newTurns(sizes map[Queue]int) map[Queue]*turns {
	all := map[Queue]*turns{}
	for queue, size := range sizes {
		all[queue] = &turns{free: size, held: usages{}}
	}
	return all
}

// Waiting returns how many downloads are waiting for a turn in a queue.
func (s *Server) Waiting(queue Queue) int {
	q := s.turns[queue]
	if q == nil {
		return 0
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting)
}

// awaitTurn returns once a download may be served. Keepers do not wait, since they judge a host by its reads.
func (x *exchange) awaitTurn(request any) (end func(), _ error) {
	q := x.server.turns[queueOf(x.caller.Class, request)]
	if q == nil || x.caller.Role == identity.Keeper {
		return func() {}, nil
	}
	_, name := x.budget()
	t := &turn{usage{payer: name, amount: 1, end: func(error) { x.accepted.Conn.Close() }}, make(chan struct{})}
	q.join(t)
	if err := q.await(x.ctx, t, x.sayQueued); err != nil {
		q.leave(t)
		return nil, err
	}
	recount := x.accepted.limiter.exempt(x.accepted)
	x.accepted.setState(calling)
	return func() { recount(); q.leave(t) }, nil
}

func (x *exchange) sayQueued() {
	x.accepted.SetWriteDeadline(time.Now().Add(stallTimeout))
	x.out.WriteHeader(http.StatusProcessing)
	x.accepted.setState(queued)
}

func (q *turns) await(ctx context.Context, t *turn, sayQueued func()) error {
	select {
	case <-t.begun:
		return nil
	default:
	}
	for waited := time.Duration(0); ; waited += evictInterval {
		if waited%queuedInterval == 0 {
			sayQueued()
		}
		select {
		case <-t.begun:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(evictInterval):
			q.evictFor(t)
		}
	}
}

func (q *turns) join(t *turn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, t)
	q.admit()
}

// leave ends a turn, or the wait for it.
func (q *turns) leave(t *turn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if at := slices.Index(q.waiting, t); at >= 0 {
		q.waiting = slices.Delete(q.waiting, at, at+1)
		return
	}
	q.held.forget(&t.usage)
	q.free++
	q.admit()
}

func (q *turns) admit() {
	for q.free > 0 && len(q.waiting) > 0 {
		next := slices.MinFunc(q.waiting, func(a, b *turn) int { return len(q.held[a.payer]) - len(q.held[b.payer]) })
		if len(q.held[next.payer]) >= heldPerFree*q.free {
			return
		}
		q.waiting = slices.DeleteFunc(q.waiting, func(t *turn) bool { return t == next })
		q.held.add(&next.usage)
		q.free--
		close(next.begun)
	}
}

// evictFor applies the rule of a [Budget], so that slow readers cannot keep every turn. It spares a caller
// that holds no more than twice what t's does, or a crowd of equals on a slow link would end one another's calls.
func (q *turns) evictFor(t *turn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	victim, seconds := q.held.heaviest(time.Now(), evictInterval)
	if seconds > maxHeld.Seconds() && len(q.held[victim.payer]) > 2*len(q.held[t.payer]) {
		q.held.evict(victim)
	}
}
