package gather

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Costs of a source that do not depend on its score. See costLacking for the scale.
const (
	costParity   = 1 // it must be decoded: outweighed by a queue of four reads, or by full links
	costDoubtful = 4
	costSpare    = 1   // a seat's holder is named first, and however doubtful is a better bet than each of dozens of strays
	costDial     = 0.5 // a short read first spends two round trips on connecting
	costChance   = 0.4 // at most, at random, so that readers spread over equals
	costOfCopy   = -6  // copying moves the fewest bytes, even from a doubtful source
)

// reviewEvery is the longest between two reviews of a race.
const reviewEvery = time.Second

// race reads one batch. Only the goroutine in [run.race] touches it.
type race struct {
	*run
	query
	rows             []*row
	candidates       []*candidate // the most promising first
	requests         []*request
	events           chan event
	over             chan struct{}
	askedEarlySpares bool // it has asked for its spares
	wave             int  // of the next request; see [progress]
	reviewed         time.Time
	paused           time.Duration // total time in which our own process was not running, or our link had no room for a request
}

// candidate is a source in a race.
type candidate struct {
	api.Source
	cost    float64
	failed  bool       // it failed, and is asked no more
	unheard bool       // and not by a wrong reply, so it may yet have the pieces
	asked   []*request // by row; nil where it has not been asked
}

// race returns a row for each stripe, as full as the sources could make it. It
// returns when every row has enough pieces or no hope of them, or ctx ends.
func (r *run) race(ctx context.Context, q query, stripes []stripe) []*row {
	rows := make([]*row, len(stripes))
	for i, s := range stripes {
		rows[i] = newRow(s, r.code.N)
	}
	r.fill(ctx, q, rows)
	return rows
}

// fill is [run.race] for rows that may have some pieces already.
func (r *run) fill(ctx context.Context, q query, rows []*row) {
	c := &race{run: r, query: q, rows: rows, events: make(chan event, 64), over: make(chan struct{})}
	sources := r.usable(q)
	costs := r.scores.costs(sources, time.Now())
	var named indexes
	for i, source := range sources {
		cost := c.costOf(source, costs[i])
		if first := named.add(source.Index); !first && source.Doubtful {
			cost += costSpare
		}
		c.candidates = append(c.candidates, &candidate{Source: source, cost: cost, asked: make([]*request, len(rows))})
	}
	c.favourLanes()
	defer c.finish(ctx)

	started := time.Now()
	c.reviewed = started
	review := time.NewTimer(jitter)
	defer review.Stop()
	for open := ctx.Err() == nil && c.askMore(ctx); open; {
		select {
		case e := <-c.events:
			if c.apply(e) {
				open = c.askMore(ctx)
			} else {
				open = slices.ContainsFunc(c.rows, func(w *row) bool { return !w.hopeless && !q.satisfies(w) })
			}
		case <-review.C:
			now := time.Now()
			c.review(now)
			open = c.askMore(ctx)
			review.Reset(min(jitter/2+now.Sub(started)/8, reviewEvery))
		case <-ctx.Done():
			open = false
		}
	}
}

func (c *race) costOf(s api.Source, remembered float64) float64 {
	chance, spread := rand.Float64(), c.sourceOrder != nil && !c.inflow.processorBound()
	if spread {
		chance = float64(c.sourceOrder[s.Index]) / float64(c.code.N)
	}
	cost := remembered + costChance*chance
	if s.Silent {
		cost += costFailed
	} else if s.Doubtful {
		cost += costDoubtful
	}
	if c.plainRead() && len(c.rows) == 1 && !spread && !c.peers.AnsweredSince(s.Peer.ID, time.Now().Add(-rpc.IdleTimeout)) {
		cost += costDial
	}
	_, hasLane := c.code.Lane(s.Index, c.target)
	switch {
	case s.Index == c.target && cost+costOfCopy < 0:
		return math.Inf(-1)
	case s.Index == c.target:
		return math.Inf(1) // A copy is first or last: asked in between, it would waste the requests before it.
	case s.Index >= c.code.K && c.plainRead() && !spread && !c.inflow.estimate().congested:
		return cost + costParity
	case c.form == api.Shares && hasLane:
		return cost - costChance*chance // All who have a lane are wanted, so there is nothing to spread.
	}
	return cost
}

// forReader reports whether a race is for a fetch, where time matters more than bytes. It is false when a
// suspect is asked for its proof, since being late would condemn the suspect.
func (c *race) forReader() bool { return c.reader && !c.hasFallback }

// plainRead reports whether a race is a fetch's first try. A rebuild asks for
// unproved blocks too, but its bytes matter more than its time.
func (c *race) plainRead() bool { return c.reader && c.form == api.Blocks }

// askMore asks more sources wherever those that are on time cannot fill a row.
// It reports whether any row is still worth waiting for.
func (c *race) askMore(ctx context.Context) (open bool) {
	slices.SortStableFunc(c.candidates, func(a, b *candidate) int { return cmp.Compare(a.cost, b.cost) })
	wanted, spares := make([][]int, len(c.candidates)), c.earlySpares()+c.lateSpares()
	desperate := c.watchdog.askAll(c.paused)
	for i, w := range c.rows {
		if c.satisfies(w) {
			continue
		}
		sure, possible := c.prospects(i)
		if w.hopeless = !c.worthWaiting(w, &possible); w.hopeless {
			w.lacking = !c.enough(c.withUnheard(possible))
			continue
		}
		open = true
		for j, candidate := range c.candidates {
			short := desperate || !c.enough(&sure) || spares > 0 && sure.count() < c.need+spares
			if short && !candidate.failed && candidate.asked[i] == nil && c.suits(w.file, candidate.Source) && sure.add(candidate.Index) {
				wanted[j] = append(wanted[j], i)
			}
		}
	}
	for j, rows := range wanted {
		if len(rows) > 0 {
			c.ask(ctx, c.candidates[j], rows)
		}
	}
	return open
}

// earlySpares returns, once, how many sources to ask beyond the need from the start. When hosts' links are
// full, one of any k replies is late, and a spare that is asked only then is as slow again. So a read of
// one stripe asks 2k, unless so many reads are running that their bytes matter more. It asks half as many spares if a
// block takes a host longer than half a round trip, as they then hold up the next read of those hosts.
func (c *race) earlySpares() int {
	const crowd = 96 // requests
	link := c.inflow.estimate()
	if c.askedEarlySpares || !c.plainRead() || c.data || len(c.rows) != 1 || c.inflow.requests.Load() > crowd {
		return 0
	} else if !link.congested {
		return c.sparesIfWary()
	}
	c.askedEarlySpares = true
	if float64(c.rows[0].blockLen())*link.hostByteTime > c.peers.RoundTrip().Seconds()/2 {
		return c.need / 2
	}
	return c.need
}

// lateSpares returns how many of a reader's spare requests are late too. The race asks that many more
// sources, so it gets past n-k bad hosts in a few rounds and not in n-k. A rebuild does so for heads, which are short.
func (c *race) lateSpares() (spares int) {
	if !c.forReader() && c.form != api.Heads {
		return 0
	}
	for _, q := range c.requests[min(c.need, len(c.requests)):] {
		if q.running() && q.lateness >= lateBy {
			spares++
		}
	}
	return spares
}

// prospects returns the indexes that a row should soon have, and those that it
// could have at best.
func (c *race) prospects(row int) (sure, possible indexes) {
	sure, possible = c.rows[row].has, c.rows[row].has
	for _, candidate := range c.candidates {
		switch q := candidate.asked[row]; {
		case candidate.failed || !c.suits(c.rows[row].file, candidate.Source):
		case q == nil:
			possible.add(candidate.Index)
		case !q.owes(row):
		case q.lateness < lateBy:
			sure.add(candidate.Index)
			possible.add(candidate.Index)
		case q.lateness < stalledBy || !c.hasFallback:
			possible.add(candidate.Index)
		}
	}
	return sure, possible
}

// withUnheard adds to some indexes those of the sources that failed without showing what they have.
func (c *race) withUnheard(have indexes) *indexes {
	for _, candidate := range c.candidates {
		if candidate.unheard {
			have.add(candidate.Index)
		}
	}
	return &have
}

// apply records an event, and reports whether the rows' prospects must be judged again: after a setback,
// or when a row that cannot be filled may have all that it will get.
func (c *race) apply(e event) bool {
	q := e.request
	if q.candidate.failed {
		return false
	}
	if e.sent != nil {
		q.delivery, q.held = e.sent, false
		return false
	}
	if e.err != nil {
		c.fail(q, e.err)
		return true
	}
	row := q.rows[q.next]
	if q.next++; q.next == len(q.rows) {
		q.ended = time.Now()
	}
	if c.keep(q, row, e.piece); e.piece == nil {
		q.withheld = cmp.Or(q.withheld, c.rows[row])
		return true
	}
	if c.progress != nil {
		c.progress(c.worth(c.rows[row].stripe, q.candidate.Index))
	}
	return c.least > 0 && !q.running()
}

// keep puts a piece, if there is one, in its row. Shares are held back until the host has signed for them
// at the end of its reply. Otherwise a slow liar's first shares could spoil the slot, and leave no
// evidence.
func (c *race) keep(q *request, row int, piece []byte) {
	rows, pieces := []int{row}, [][]byte{piece}
	if c.form == api.Shares {
		if q.unsigned = append(q.unsigned, piece); q.running() {
			return
		}
		rows, pieces, q.unsigned = q.rows, q.unsigned, nil
	}
	for i, piece := range pieces {
		if piece != nil {
			c.rows[rows[i]].put(q.delivery, piece)
		}
	}
}

// review marks requests as late, and ends those that have timed out.
func (c *race) review(now time.Time) {
	gap := now.Sub(c.reviewed)
	if c.reviewed = now; gap > 2*reviewEvery {
		c.paused += gap // The hosts are not to blame, and their bytes may be waiting.
		return
	} else if slices.ContainsFunc(c.requests, func(q *request) bool { return q.held && q.running() }) {
		c.paused += gap
	}
	link := c.inflow.estimate()
	for _, q := range c.requests {
		if !q.running() || q.held {
			continue
		}
		p := q.progress(now)
		q.crowd = max(q.crowd, c.inflow.requests.Load())
		crowdedOut := c.reader && link.quiet < c.silenceTimeout && p.crowdedOut(q.crowd, c.inflow.received.Load()-q.before)
		served := p.after(time.Duration(q.queued.Load()))
		if served.timedOut(c.silenceTimeout+c.paused, link) && !crowdedOut || c.watchdog.givesUpOn(p, c.paused) {
			c.giveUpOn(q.candidate.Peer.ID)
			c.fail(q, context.DeadlineExceeded)
			continue
		}
		lateness := c.lateness(q, now, link)
		if lateness >= lateBy && q.lateness < lateBy {
			// Rank it last for the rest of this race, or a rebuild among silent hosts can outlast the grace.
			q.candidate.cost += costSlowest
			c.wave = max(c.wave, q.wave+1)
			if c.forReader() && c.unanswered(q, now, link) {
				c.noteUnanswered(q, now)
				c.lastUnanswered.Store(&now)
			}
		}
		q.lateness = max(q.lateness, lateness)
	}
}
