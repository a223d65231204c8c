package gather

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
)

// What a source costs for being what it is, on the scale of costFailed.
const (
	costParity   = 1 // it must be decoded: outweighed by a queue of four reads
	costDoubtful = 4
	costChance   = 0.4 // at most, at random, so that readers spread over equals
	costOfCopy   = -6  // copying moves the fewest bytes, even from a doubtful source
)

// reviewEvery is the longest between two reviews of a race.
const reviewEvery = time.Second

// race reads one batch. Only the goroutine in [run.race] touches it.
type race struct {
	*run
	query
	rows     []*row
	runners  []*runner // the most promising first
	requests []*request
	events   chan event
	over     chan struct{}
	spared   bool // it has asked for its spares
	wave     int  // of the next request
	reviewed time.Time
	paused   time.Duration // in all: time in which we ourselves were not running
}

// runner is a source in a race.
type runner struct {
	wire.Source
	cost  float64
	out   bool       // it failed, and is asked no more
	asked []*request // by row; nil where it has not been asked
}

// race returns a row for each stripe, as full as the sources could make it. It
// returns when every row has enough pieces or no hope of them, or ctx ends.
func (r *run) race(ctx context.Context, q query, stripes []stripe) []*row {
	c := &race{run: r, query: q, events: make(chan event, 64), over: make(chan struct{})}
	for _, s := range stripes {
		c.rows = append(c.rows, newRow(s, r.code.N))
	}
	sources := r.usable(q)
	costs := r.memory.costs(sources, time.Now())
	for i, source := range sources {
		c.runners = append(c.runners, &runner{Source: source, cost: c.costOf(source, costs[i]), asked: make([]*request, len(stripes))})
	}
	defer c.finish(ctx)

	started := time.Now()
	c.reviewed = started
	review := time.NewTimer(jitter)
	defer review.Stop()
	for open := ctx.Err() == nil && c.recruit(ctx); open; {
		select {
		case e := <-c.events:
			if c.apply(e) {
				open = c.recruit(ctx)
			} else {
				open = slices.ContainsFunc(c.rows, func(w *row) bool { return !w.hopeless && !q.satisfies(w) })
			}
		case <-review.C:
			now := time.Now()
			c.review(now)
			open = c.recruit(ctx)
			review.Reset(min(jitter/2+now.Sub(started)/8, reviewEvery))
		case <-ctx.Done():
			open = false
		}
	}
	return c.rows
}

func (c *race) costOf(s wire.Source, remembered float64) float64 {
	chance, spread := rand.Float64(), c.draw != nil && c.inflow.rate() < sprintRate
	if spread {
		chance = float64(c.draw[s.Index]) / float64(c.code.N)
	}
	cost := remembered + costChance*chance
	if s.Silent {
		cost += costFailed
	} else if s.Doubtful {
		cost += costDoubtful
	}
	switch {
	case s.Index == c.target && cost+costOfCopy < 0:
		return math.Inf(-1)
	case s.Index == c.target:
		return math.Inf(1) // never in between, where it would make those before it needless
	case s.Index >= c.code.K && c.plainRead() && !spread:
		return cost + costParity
	}
	return cost
}

// forReader reports whether a race is for a fetch, where time matters more than
// bytes. A suspect that is asked for its proof keeps the benefit of every doubt.
func (c *race) forReader() bool { return c.reader && !c.hasty }

// plainRead reports whether a race is a fetch's first try. A rebuild asks for
// unproved blocks too, but its bytes matter more than its time.
func (c *race) plainRead() bool { return c.reader && c.form == wire.Blocks }

// recruit asks more sources wherever those that are on time cannot fill a row.
// It reports whether any row is still worth waiting for.
func (c *race) recruit(ctx context.Context) (open bool) {
	slices.SortStableFunc(c.runners, func(a, b *runner) int { return cmp.Compare(a.cost, b.cost) })
	wanted, spares := make([][]int, len(c.runners)), c.spares()+c.letDown()
	desperate := c.vigil.desperate(c.paused)
	for i, w := range c.rows {
		if c.satisfies(w) {
			continue
		}
		sure, possible := c.prospects(i)
		if w.hopeless = !c.enough(&possible); w.hopeless {
			continue
		}
		open = true
		for j, runner := range c.runners {
			short := desperate || !c.enough(&sure) || spares > 0 && sure.count() < c.need+spares
			if short && !runner.out && runner.asked[i] == nil && c.suits(w.file, runner.Index) && sure.add(runner.Index) {
				wanted[j] = append(wanted[j], i)
			}
		}
	}
	for j, rows := range wanted {
		if len(rows) > 0 {
			c.ask(ctx, c.runners[j], rows)
		}
	}
	return open
}

// spares returns, once, how many sources to ask beyond the need. Behind full links
// one of any k hosts is late, and a spare that is asked only then is as slow
// again. So in a storm a short read does not wait to see which, unless it is one
// of so many that their bytes matter more than its time.
func (c *race) spares() int {
	const crowd = 96 // requests
	if c.spared || !c.plainRead() || len(c.rows) != 1 || c.inflow.requests.Load() > crowd || !c.inflow.outlook().stormy {
		return 0
	}
	c.spared = true
	return c.need
}

// letDown returns how many of a reader's spare sources are late too. It asks as
// many more, so that it gets past n-k bad hosts in a few rounds and not in n-k.
func (c *race) letDown() (spares int) {
	if !c.forReader() {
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
	for _, runner := range c.runners {
		switch q := runner.asked[row]; {
		case runner.out || !c.suits(c.rows[row].file, runner.Index):
		case q == nil:
			possible.add(runner.Index)
		case !q.owes(row):
		case q.lateness < lateBy:
			sure.add(runner.Index)
			possible.add(runner.Index)
		case q.lateness < stalledBy || !c.hasty:
			possible.add(runner.Index)
		}
	}
	return sure, possible
}

// apply records an event, and reports whether it was a setback.
func (c *race) apply(e event) bool {
	q := e.request
	if q.runner.out {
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
		c.progress(c.worth(c.rows[row].stripe, q.runner.Index))
	}
	return false
}

// keep puts a piece, if there is one, in its row. Shares wait for the end of their
// reply. A liar that was overtaken would never have to sign for its first ones,
// and they would spoil the slot.
func (c *race) keep(q *request, row int, piece []byte) {
	rows, pieces := []int{row}, [][]byte{piece}
	if c.form == wire.Shares {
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

// review marks requests as late, and ends those that have exhausted our patience.
func (c *race) review(now time.Time) {
	gap := now.Sub(c.reviewed)
	if c.reviewed = now; gap > 2*reviewEvery {
		c.paused += gap // The hosts are not to blame, and their bytes may be waiting.
		return
	}
	link := c.inflow.outlook()
	for _, q := range c.requests {
		if !q.running() {
			continue
		}
		if p := q.progress(now); p.exhausts(c.patience+c.paused, link) || c.vigil.outwaited(p, c.paused) {
			c.giveUpOn(q.runner.Peer.ID)
			c.fail(q, context.DeadlineExceeded)
			continue
		}
		lateness, byPeers := c.lateness(q, now, link)
		if lateness >= lateBy && q.lateness < lateBy {
			q.runner.cost += costSlowest
			if !byPeers {
				c.wave = max(c.wave, q.wave+1)
			}
		}
		q.lateness = max(q.lateness, lateness)
	}
}

// lateness returns how many times its due a request is heading for, and whether
// it was other requests that said so.
func (c *race) lateness(q *request, now time.Time, link outlook) (times float64, byPeers bool) {
	p := q.progress(now)
	due, byPeers := c.due(q, now, link)
	if c.forReader() {
		link.latency = min(link.latency, worstLatency)
		// Requests that hang count as sharing our link, and so excuse each other.
		if overtaken := p.dueByPeers(c.inflow.overtakers(q.started)); overtaken < due {
			due, byPeers = max(overtaken, leastDue), true
		}
	}
	times = p.heading(link) / due
	// A copy has no peers to be late beside, and its host is often the one that left.
	lostCopy := q.runner.Index == c.target && !q.answered.Load() && p.hushed(link)
	if times < lateBy && (lostCopy || p.hushed(link) && link.idle(p.wave)) {
		times, byPeers = lateBy, false
	}
	if times < lateBy && c.vigil.heldUp(p, c.paused) {
		times, byPeers = lateBy, true
	}
	// A doubtful helper was asked for want of a better, so no spare will overtake it.
	if c.hasty && q.runner.Doubtful && p.crawls(c.peersOf(q, now), c.patience+c.paused) {
		times, byPeers = max(times, stalledBy), true
	}
	if c.plainRead() && times < lateBy && p.brokeOff(c.peersOf(q, now), link) {
		times, byPeers = lateBy, true
	}
	if c.forReader() && times < lateBy && p.straggles(c.peersOf(q, now)) {
		times, byPeers = lateBy, true
	}
	return times, byPeers
}

// due returns the seconds that a request should take, and whether it was its
// peers that said so. They are the better witness, but most may be in league.
func (c *race) due(q *request, now time.Time, link outlook) (seconds float64, byPeers bool) {
	p := q.progress(now)
	byLink := p.dueByLink(link)
	if due := p.dueByPeers(c.peersOf(q, now)); due < byLink {
		return max(due, leastDue), true
	}
	return byLink, false
}

// peersOf returns the progress of the other requests that are on time.
func (c *race) peersOf(q *request, now time.Time) (peers []progress) {
	for _, other := range c.requests {
		if other != q && !other.runner.out && other.lateness < lateBy {
			peers = append(peers, other.progress(now))
		}
	}
	return peers
}
