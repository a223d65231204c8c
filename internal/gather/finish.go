package gather

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// complaintDelay is how long a late request may go on after its race, to show that its host is still
// sending. A race often ends too soon to tell a host that withholds from one that only paused.
const complaintDelay = 3 * time.Second

// worthFinishing is the rest of a reply that costs less than the handshake for a new connection.
const worthFinishing = 8 << 10

// fail takes a request's source out of the race.
func (c *race) fail(q *request, err error) {
	host, row := q.candidate.Peer.ID, c.rows[q.rows[q.next]]
	q.candidate.failed, q.candidate.unheard = true, !errors.Is(err, errWrong)
	q.cancel()
	if !c.data {
		c.scores.penalize(host, costFailed, time.Now())
	}
	if errors.Is(err, errWrong) {
		c.caught(host, row.stripe, nil)
		c.retract(q)
	} else if _, refused := errors.AsType[*rpc.Error](err); refused || q.answered.Load() {
		q.withheld = row
	}
}

// retract removes the unchecked pieces of a reply that ended in a lie. One more helper now is far cheaper
// than a spoiled slot later.
func (c *race) retract(q *request) {
	if c.checked() {
		return
	}
	for _, row := range q.rows[:q.next] {
		c.rows[row].take(q.delivery)
	}
}

// finish ends a race's requests and scores their hosts. If every row was filled, it also complains of the
// hosts that held back. A read of data lanes that has failed counts against nobody: the race for whole blocks that follows judges its hosts.
func (c *race) finish(ctx context.Context) {
	close(c.over)
	now, link := time.Now(), c.inflow.estimate()
	if c.plainRead() {
		// The requests that have ended shared our link too. Measured against the whole link all would seem slow,
		// and the reader would leave connected hosts for others that it must dial.
		link.rate = min(link.rate, max(c.inflow.rate(), minLinkRate)/float64(max(len(c.requests), 1)))
	}
	won := !slices.ContainsFunc(c.rows, func(w *row) bool { return !c.satisfies(w) })
	for _, q := range c.requests {
		if !q.candidate.failed && (won || !c.data) {
			c.score(q, now, link)
		}
		if won && !q.held && !q.candidate.Silent && ctx.Err() == nil {
			c.complainOf(q)
		} else {
			q.cancel()
		}
	}
}

// score records how a request did beside its peers.
func (c *race) score(q *request, now time.Time, link linkEstimate) {
	host := q.candidate.Peer.ID
	if q.running() && q.lateness >= lateBy {
		c.scores.noteTime(host, min(max(q.lateness*c.lateBefore(host), c.slowness(q, now, link)), c.mostSlowness(host)), now)
	} else if !q.running() {
		c.scores.noteTime(host, min(c.slowness(q, now, link), c.mostSlowness(host)), now)
	}
	c.scoreHelper(q, now)
	if q.withheld != nil {
		c.scores.penalize(host, costLacking, now)
	}
}

// slowness returns how many times its due a request took, or would have taken.
func (c *race) slowness(q *request, now time.Time, link linkEstimate) float64 {
	peers := c.peersOf(q, now)
	waited, _, p := c.silences(q, q.progress(now), peers, link)
	if waited > 0 && p.got == 0 {
		return waited
	}
	took := p.age.Seconds() * float64(p.size) / float64(min(max(p.got, 1), p.size))
	slack := (jitter + link.latency).Seconds()
	return waited + (took+slack)/(p.due(peers, link)+slack)
}

// complainOf ends a request, and complains if its host held back what others served.
func (c *race) complainOf(q *request) {
	if q.withheld != nil && !c.isLiar(q.candidate.Peer.ID) {
		c.complain(q.candidate.Peer.ID, q.withheld.stripe, api.Withheld, nil)
	} else if q.running() && (q.lateness >= lateBy || len(q.rows) == 1 && q.size <= burst) {
		go c.run.windDown(q, c.rows[q.rows[q.next]].stripe)
		return
	}
	q.cancel()
}

// windDown ends a request whose bytes are no longer wanted. Once they are flowing it has a round trip more, in which a reply that was
// on its way ends and leaves its connection for the next. A slow host is thus spared the rest, and also a complaint, since
// the probe that follows one would load it further.
func (r *run) windDown(q *request, at stripe) {
	defer q.cancel()
	before := q.got.Load()
	for began := time.Now(); time.Since(began) < complaintDelay; {
		flowing := !trickle(q.got.Load()-before, complaintDelay)
		select {
		case <-q.gone:
			return
		case <-time.After(min(r.peers.RoundTrip()+jitter, complaintDelay-time.Since(began))):
		}
		if r.wary() && r.overdue(q) {
			r.noteUnanswered(q, time.Now())
		}
		if flowing && q.size-q.got.Load() > worthFinishing {
			// That closes the connection. A host that must be dialled through full links would lose the next race too, and so on.
			if q.cancel(); r.reader && q.lateness < lateBy && r.inflow.estimate().congested {
				r.ping(q.candidate.Peer)
			}
			return
		}
	}
	if q.lateness >= lateBy && trickle(q.got.Load()-before, complaintDelay) {
		r.complainIfReachable(q, at)
	}
}

// ping reports whether a host answers, and leaves a connection to it.
func (r *run) ping(host rpc.Peer) bool {
	ctx, cancel := context.WithTimeout(context.Background(), complaintDelay)
	defer cancel()
	return r.network.answers(ctx, host)
}

// complainIfReachable complains of a request that has stalled. It spares an unreachable host, which keepers notice by themselves.
func (r *run) complainIfReachable(q *request, at stripe) {
	if r.ping(q.candidate.Peer) {
		r.complain(q.candidate.Peer.ID, at, api.Withheld, nil)
	} else {
		r.peers.NoteMiss(q.candidate.Peer.ID, q.started)
	}
}
