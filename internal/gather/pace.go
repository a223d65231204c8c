package gather

import (
	"math"
	"slices"
	"time"
)

// These rules say when a request is late. They do no I/O.
const (
	// A request is late once it is heading for lateBy times its due. On a full
	// link of our own, the last of k equal replies takes twice the median.
	lateBy = 3
	// It has stalled at stalledBy times, which is worse than doing without it
	// even where that takes k blocks instead of d shares (4.3 times the bytes).
	stalledBy = 12

	leastDue = 0.001 // seconds
	// worstLatency is the most that a reader allows for. Hosts that answer late
	// could otherwise teach it to wait for any time.
	worstLatency = 2 * time.Second

	jitter = 25 * time.Millisecond // what any host may lose to scheduling or a seek
	burst  = 64 << 10              // bytes that a host that paces itself sends at once
	hush   = time.Second           // in which even a poor link brings a burst
	morsel = 512                   // bytes that break a silence; a byte now and then does not

	// With nobody else to ask, a source is waited for until it has sent nothing
	// for a while, or less than leastRate on the whole.
	patience  = 20 * time.Second
	leastRate = 512 // bytes a second
)

// progress is how far one request has come.
type progress struct {
	size, got int64
	age       time.Duration // up to its end, if it has ended
	quiet     time.Duration // since its last morsel
	// wave counts the alarms that came before it with no peer to bear them out.
	// If spare sources are late too the trouble is likely ours, so each wave
	// gets more time.
	wave int
}

// heading returns the seconds that a request will take at its pace so far. It
// gives the benefit of every doubt: a new connection's three round trips, and
// a burst that is about to arrive.
func (p progress) heading(link outlook) float64 {
	age := max(p.age-jitter-3*link.latency, 0)
	return age.Seconds() * float64(p.size) / float64(min(p.got+burst, p.size))
}

// dueByPeers returns the seconds that p would take at the pace of its peers:
// of those that have begun, or, as they may all have stalled since, of those
// that are done. It is infinite if there are none.
func (p progress) dueByPeers(peers []progress) float64 {
	var begun, done []float64
	for _, q := range peers {
		if q.got == 0 {
			continue
		}
		seconds := q.age.Seconds() * float64(max(p.size, q.size)) / float64(min(q.got, q.size))
		if begun = append(begun, seconds); q.got >= q.size {
			done = append(done, seconds)
		}
	}
	return min(typical(begun, len(peers)), typical(done, len(peers)))
}

// crawls reports whether a request that has outlasted most of its peers is worse
// than doing without it, or so quiet that a keeper would see no progress. By then
// its pace is known, and to count on a burst would hide it: a share may be smaller.
func (p progress) crawls(peers []progress, patience time.Duration) bool {
	const piece = 8 << 10
	heading := (p.age - 2*hush).Seconds() * float64(p.size) / float64(min(p.got+piece, p.size))
	due := timeOfMost(peers)
	return heading > stalledBy/2*due || p.quiet > patience && !math.IsInf(due, 1)
}

// brokeOff reports whether a reply that had begun has been silent for half as long
// as its peers took. Its pace so far would go on excusing a host that died near the end.
func (p progress) brokeOff(peers []progress, link outlook) bool {
	return p.got > 0 && (p.quiet-jitter-link.latency).Seconds() > timeOfMost(peers)/2
}

// straggles reports whether a request has been silent for far longer than its peers
// took. Where they took seconds, the usual allowances add up to six times that.
func (p progress) straggles(peers []progress) bool {
	return (p.quiet - hush).Seconds() > 2*timeOfMost(peers)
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

// dueByLink returns the seconds that p should take on our link, as we know it,
// with room for that knowledge to be stale.
func (p progress) dueByLink(link outlook) float64 {
	return math.Ldexp(2*float64(p.size)/link.rate, p.wave)
}

// hushed reports whether a request has long had no byte. That takes no knowledge
// of speeds, which a new gatherer lacks, but means little unless the link is idle.
func (p progress) hushed(link outlook) bool { return p.quiet > link.long(p.wave) }

func (l outlook) idle(wave int) bool { return l.quiet > l.long(wave) }

func (l outlook) long(wave int) time.Duration { return hush*time.Duration(1+wave) + 3*l.latency }

// trickle reports whether some bytes are too few for the time that they took.
func trickle(bytes int64, took time.Duration) bool { return float64(bytes) < leastRate*took.Seconds() }

// exhausts reports whether a request is not worth waiting for even as a last resort.
func (p progress) exhausts(patience time.Duration, link outlook) bool {
	// On a crowded link of our own, each request waits for a burst of every other.
	patience += 4*link.latency + time.Duration(2*burst/link.rate*float64(time.Second))
	return p.quiet > patience || trickle(p.got, p.age-patience)
}
