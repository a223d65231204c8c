package gather

import (
	"math"
	"slices"
	"time"
)

// A race asks a spare source for every request that is late. These are all the rules that
// make one late. Each has a case in TestHedgingFigures or another test that is worse without
// it, and journal/hedging-rules.md has the figures.
//
//	rule       for        the request is                                     without the rule
//	pace       all        on course for three times its due, by the other    any slow host sets the pace
//	                      requests of its race or by our link's rate
//	overtaken  fetches    the same, by later requests of other fetches       many hung requests excuse each other
//	unanswered fetches    without a sign for two round trips, unlike most    a silent host is noticed only once the rest are done
//	straggler  fetches    silent, though most of its peers are done          a late or frozen host costs a second
//	idle link  all        silent for a second, and so is every other         a new reader waits long for silent hosts
//	dead copy  rebuilds   a copy, and unanswered for a second                rebuilds wait for the host that left
//	cut off    rebuilds   silent, far beyond its longest pause so far        a helper that dies doubles a rebuild's time
//	watchdog   rebuilds   what a stalled rebuild waits for; see [watchdog]   one dead helper has every other asked
//	crawling   rebuilds   doubtful, and slower than k whole blocks           the last of d helpers sets the pace
//	withholds  rebuilds   a helper's, silent for six times what others take  those that withhold cost 20 s, or more if "queued"
//
// A helper that is waiting for a turn or for its disk is spared some of this; see [race.silences].
const (
	// A request is late once it is on course for lateBy times its due. On a full
	// link of our own, the last of k equal replies takes twice the median.
	lateBy = 3
	// A request has stalled at stalledBy times its due. Doing without it is then quicker,
	// even where that takes k blocks instead of d shares (4.3 times the bytes).
	stalledBy = 12

	minDue = 0.001 // seconds
	// maxLatency is the most latency that a fetch allows for. Hosts that answer late
	// could otherwise teach it to wait for any time.
	maxLatency = 2 * time.Second

	jitter      = 25 * time.Millisecond // what any host may lose to scheduling or a seek
	burst       = 64 << 10              // bytes that a host that paces itself sends at once
	longSilence = time.Second           // in which even a poor link brings a burst
	signOfLife  = 512                   // bytes that break a silence; a byte now and then does not

	// With no other source to ask, a request times out only once it has been silent for
	// silenceTimeout, or has averaged less than minRate.
	silenceTimeout = 20 * time.Second
	minRate        = 512 // bytes a second
	// maxQueueWait is how much of a wait for a turn at a crowded host does not count towards that. It is the time
	// in which a host with 1 Mbit/s serves a read of 256 KiB on each of its connections. A queued request is late as any other is.
	maxQueueWait = 30 * time.Minute
)

// lateness returns how many times its due a request is on course for.
func (c *race) lateness(q *request, now time.Time, link linkEstimate) float64 {
	p, peers := q.progress(now), c.peersOf(q, now)
	due := p.due(peers, link)
	if c.forReader() {
		link.latency = min(link.latency, maxLatency)
		due = min(due, p.dueByPeers(c.inflow.startedAfter(q.started)))
	}
	waited, silence, sending := c.silences(q, p, peers, link)
	times := waited + sending.projected(link)/due

	long := link.longSilence(p.wave)
	straggler := c.forReader() && p.straggling(peers, link)
	idleLink := p.quiet > long && link.quiet > long && !c.reachedHelper(q)
	deadCopy := p.quiet > long && q.candidate.Index == c.target && !q.answered.Load()
	cutOff := !c.reader && p.cutOff(long, due)
	switch {
	case c.hasFallback && q.candidate.Doubtful && p.crawling(peers), c.withholds(q, p, silence, link):
		return max(times, stalledBy)
	case straggler, c.forReader() && c.unanswered(q, now, link), idleLink, deadCopy, cutOff, c.watchdog.waitsFor(p, c.paused):
		return max(times, lateBy)
	}
	return times
}

// unanswered reports whether a request's host has let two round trips pass without taking the next step, be that
// to connect, to shake hands or to begin its reply, though most of its peers have taken one. No queue on our
// own link may explain it: either the link is idle, or something that was asked later has been answered.
// A long fetch does without this rule, as it fills the link, and reads ahead while it waits.
func (c *race) unanswered(q *request, now time.Time, link linkEstimate) bool {
	if q.answered.Load() || q.queued.Load() > 0 || c.sourceOrder != nil {
		return false
	}
	since := q.started
	if sign := c.peers.LastSign(q.candidate.Peer.ID); sign.After(since) {
		since = sign
	}
	var ahead []time.Duration
	behind := 0
	for _, other := range c.requests {
		switch host := other.candidate.Peer.ID; {
		case other == q || other.candidate.failed || other.lateness >= lateBy:
		case other.answered.Load() || c.peers.LastSign(host).After(since):
			ahead = append(ahead, c.peers.RoundTripTo(host))
		default:
			behind++
		}
	}
	if len(ahead) <= behind {
		return false
	}
	slices.Sort(ahead)
	trip := max(c.peers.RoundTrip(), ahead[len(ahead)*3/4])
	idle := link.quiet > trip/2 && c.inflow.arriving.Load() == 0
	return now.Sub(since) > 2*trip+jitter && (idle || c.peers.Overtaken(since.Add(trip/2)))
}

// peersOf returns the progress of the race's other requests that are on time.
func (c *race) peersOf(q *request, now time.Time) (peers []progress) {
	for _, other := range c.requests {
		if other != q && !other.held && !other.candidate.failed && other.lateness < lateBy {
			peers = append(peers, other.progress(now))
		}
	}
	return peers
}

// progress is how far one request has come.
type progress struct {
	size, got int64
	age       time.Duration // up to its end, if it has ended
	quiet     time.Duration // since its last signOfLife bytes
	pause     time.Duration // the longest that it had been quiet before those
	// wave is 0 for a race's first requests, 1 for their spares, and so on. If spares are
	// late too then our own link is the likely cause, so each wave gets more time.
	wave int
}

// projected returns the seconds that a request will take at its pace so far. It allows
// for a new connection's three round trips, and for a burst that is about to arrive.
func (p progress) projected(link linkEstimate) float64 {
	age := max(p.age-link.startUp(), 0)
	return age.Seconds() * float64(p.size) / float64(min(p.got+burst, p.size))
}

// due returns the seconds that a request should take. Its peers are the better guide, but
// most of them may be slow together, so our link's rate sets a limit. That rate may be
// stale, so the limit is twice what it gives. A reply that fits one burst is no guide for one that
// does not: trimmed blocks differ in length, and the shortest may be done before the rest have had a turn on our link.
func (p progress) due(peers []progress, link linkEstimate) float64 {
	if p.size > burst {
		peers = slices.DeleteFunc(slices.Clone(peers), func(q progress) bool { return q.size <= burst })
	}
	return min(p.dueByPeers(peers), math.Ldexp(2*float64(p.size)/link.rate, p.wave))
}

// dueByPeers returns the seconds that p would take at the pace of the peers whose
// replies have begun. It is infinite if none has.
func (p progress) dueByPeers(peers []progress) float64 {
	var times []float64
	for _, q := range peers {
		if q.got > 0 {
			times = append(times, q.age.Seconds()*float64(max(p.size, q.size))/float64(min(q.got, q.size)))
		}
	}
	return max(typical(times, len(peers)), minDue)
}

// straggling reports whether most of a request's peers are done, and it has been silent for half of their
// time. Pace would go on excusing a host that has not begun, or that died near the end. It allows for a
// round trip, and for bytes that are queued on our own link.
func (p progress) straggling(peers []progress, link linkEstimate) bool {
	queued := min(float64(min(p.size, burst))/link.rate, longSilence.Seconds())
	return (p.quiet - jitter - link.latency).Seconds() > queued+timeOfMost(peers)/2
}

// cutOff reports whether a reply has stopped. A busy helper sends in turns, so the silence must be long beside its
// earlier pauses, and beside the seconds that a spare would need.
func (p progress) cutOff(long time.Duration, due float64) bool {
	return p.pause > 0 && p.quiet > long+4*p.pause && p.quiet.Seconds() > due/3
}

// crawling reports whether a request that has outlasted most of its peers is worse than
// doing without it. A doubtful helper was asked for want of a better, so no spare will
// overtake it. The allowance is smaller than a burst, which may be more than its whole share.
func (p progress) crawling(peers []progress) bool {
	const allowance = 8 << 10
	projected := (p.age - 2*longSilence).Seconds() * float64(p.size) / float64(min(p.got+allowance, p.size))
	return projected > stalledBy/2*timeOfMost(peers)
}

// timedOut reports whether a request is not worth waiting for even as a last resort.
func (p progress) timedOut(timeout time.Duration, link linkEstimate) bool {
	// On a crowded link of our own, each request waits for a burst of every other.
	timeout += 4*link.latency + time.Duration(2*burst/link.rate*float64(time.Second))
	return p.quiet > timeout || trickle(p.got, p.age-timeout)
}

// after returns the progress of a request as if it had been sent only once a wait was over.
func (p progress) after(wait time.Duration) progress {
	p.age = max(p.age-wait, 0)
	p.quiet = min(p.quiet, p.age)
	return p
}

// crowdedOut reports whether our own link can explain a request's slowness: the link has been at work, and
// of all that it has brought to a crowd of requests, this one has had half a share, less a burst.
func (p progress) crowdedOut(crowd, all int64) bool {
	const slowestLink = 8 << 10 // bytes a second
	return float64(all) >= slowestLink*p.age.Seconds() && 2*(p.got+burst)*crowd >= all
}

// startUp returns how long a sound host may take to begin a reply, on a new connection.
func (l linkEstimate) startUp() time.Duration { return jitter + 3*l.latency }

// longSilence returns how long a sound host would never be silent on an idle link. That
// takes no knowledge of speeds, which a new gatherer lacks.
func (l linkEstimate) longSilence(wave int) time.Duration {
	return longSilence*time.Duration(1+wave) + 3*l.latency
}

// timeOfMost returns the seconds that some requests typically took. It is infinite
// until most of them are done.
func timeOfMost(peers []progress) float64 {
	var done []float64
	for _, q := range peers {
		if q.got >= q.size {
			done = append(done, q.age.Seconds())
		}
	}
	if 2*len(done) <= len(peers) {
		return math.Inf(1)
	}
	return typical(done, len(peers))
}

// typical returns the median of the times of some out of all peers, stretched
// because the rest may be queued behind them on our own link.
func typical(times []float64, all int) float64 {
	if len(times) == 0 {
		return math.Inf(1)
	}
	slices.Sort(times)
	return times[len(times)/2] * float64(all+1) / float64(len(times)+1)
}

// trickle reports whether some bytes are too few for the time that they took.
func trickle(bytes int64, took time.Duration) bool { return float64(bytes) < minRate*took.Seconds() }
