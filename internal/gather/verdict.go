package gather

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
)

// probation is how long a request that was overtaken has to show its next piece,
// before we complain of its host. A race is often over much too soon to tell a
// host that stalls from one that blinked.
const probation = 3 * time.Second

// fail takes a request's source out of the race.
func (c *race) fail(q *request, err error) {
	host, row := q.runner.Peer.ID, c.rows[q.rows[q.next]]
	q.runner.out = true
	q.cancel()
	c.memory.charge(host, costFailed, time.Now())
	if errors.Is(err, errWrong) {
		c.caught(host, row.stripe, nil)
		c.strike(q)
	} else if _, refused := errors.AsType[*wire.Error](err); refused || q.answered.Load() {
		q.withheld = row
	}
}

// strike takes back the pieces of a reply that ended in a lie, unless they were
// checked. One more helper now is far cheaper than a spoiled slot later.
func (c *race) strike(q *request) {
	if c.checked() {
		return
	}
	for _, row := range q.rows[:q.next] {
		c.rows[row].take(q.delivery)
	}
}

// finish ends a race's requests, and draws what lessons it can from them.
func (c *race) finish(ctx context.Context) {
	close(c.over)
	now, link := time.Now(), c.inflow.outlook()
	if c.plainRead() {
		// Those that have ended shared our link too. Otherwise all would seem slow,
		// and a reader would leave hosts that it has met for others that it must dial.
		link.rate = min(link.rate, max(c.inflow.rate(), worstRate)/float64(max(len(c.requests), 1)))
	}
	won := !slices.ContainsFunc(c.rows, func(w *row) bool { return !c.satisfies(w) })
	for _, q := range c.requests {
		if !q.runner.out {
			c.remember(q, now, link)
		}
		if won && !q.runner.Silent && ctx.Err() == nil {
			c.blame(q)
		} else {
			q.cancel()
		}
	}
}

// remember records how a request did beside its peers.
func (c *race) remember(q *request, now time.Time, link outlook) {
	host := q.runner.Peer.ID
	// In a storm a helper's time is mostly its queue's, of which it will tell us afresh.
	queued := c.form == wire.Shares && link.stormy && q.lateness < lateBy
	if q.running() && q.lateness >= lateBy {
		c.memory.timed(host, max(q.lateness, c.slowness(q, now, link)), now)
	} else if !q.running() && !queued {
		c.memory.timed(host, c.slowness(q, now, link), now)
	}
	if q.withheld != nil {
		c.memory.charge(host, costLacking, now)
	}
}

// slowness returns how many times its due a request took, or would have taken.
func (c *race) slowness(q *request, now time.Time, link outlook) float64 {
	p := q.progress(now)
	due, _ := c.due(q, now, link)
	took := p.age.Seconds() * float64(p.size) / float64(min(max(p.got, 1), p.size))
	slack := (jitter + link.latency).Seconds()
	return (took + slack) / (due + slack)
}

// blame ends a request, and complains if its host held back what others served.
func (c *race) blame(q *request) {
	if q.withheld != nil && !c.isLiar(q.runner.Peer.ID) {
		c.complain(q.runner.Peer.ID, q.withheld.stripe, wire.Withheld, nil)
	} else if q.running() && q.lateness >= lateBy {
		go c.run.watch(q, c.rows[q.rows[q.next]].stripe)
		return
	} else if q.running() && len(q.rows) == 1 && q.size <= burst {
		time.AfterFunc(probation, q.cancel) // To hang up would cost the next read a handshake.
		return
	}
	q.cancel()
}

// watch gives an overtaken request its probation. A host that is only slow draws
// no complaint, as a trial would load it further. Nor does one that is not there
// at all: its keeper sees that better than we can.
func (r *run) watch(q *request, at stripe) {
	defer q.cancel()
	before := q.got.Load()
	select {
	case <-q.gone:
		return
	case <-time.After(probation):
	}
	ctx, cancel := context.WithTimeout(context.Background(), probation)
	defer cancel()
	if trickle(q.got.Load()-before, probation) && r.network.answers(ctx, q.runner.Peer) {
		r.complain(q.runner.Peer.ID, at, wire.Withheld, nil)
	}
}
