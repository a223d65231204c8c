package gather

import (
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

	jitter = 25 * time.Millisecond // what any host may lose to scheduling or a seek
	burst  = 64 << 10              // bytes that a host that paces itself sends at once
	hush   = time.Second           // in which even a poor link brings a burst

	// With nobody else to ask, a source is waited for until it has sent nothing
	// for a while, or less than leastRate on the whole.
	leastRate = 512 // bytes a second
)

// progress is how far one request has come.
type progress struct {
	size, got int64
	age       time.Duration // up to its end, if it has ended
	quiet     time.Duration // since its last byte
}

// heading returns the seconds that a request will take at its pace so far. It
// gives the benefit of every doubt: a new connection's three round trips, and
// a burst that is about to arrive.
func (p progress) heading(link outlook) float64 {
	age := max(p.age-jitter-3*link.latency, 0)
	return age.Seconds() * float64(p.size) / float64(min(p.got+burst, p.size))
}

// dueByPeers returns the seconds that p would take at the pace of the median of
// its peers, or false if none of them has a pace yet.
func (p progress) dueByPeers(peers []progress) (float64, bool) {
	var times []float64
	for _, q := range peers {
		if q.got > 0 {
			times = append(times, q.age.Seconds()*float64(max(p.size, q.size))/float64(min(q.got, q.size)))
		}
	}
	if len(times) == 0 {
		return 0, false
	}
	slices.Sort(times)
	// Those that have had nothing yet may be queued behind those that have.
	return times[len(times)/2] * float64(len(peers)+1) / float64(len(times)+1), true
}

// dueByLink returns the seconds that p should take on our link, as we know it,
// with room for that knowledge to be stale. Each time that it alone has made us
// ask spare sources (alarms), we believe it half as much.
func (p progress) dueByLink(link outlook, alarms int) float64 {
	return float64(int(2)<<min(alarms, 16)) * float64(p.size) / link.rate
}

// hushed reports whether a request has long had no byte, while our link had
// nothing else to do. That takes no knowledge of speeds, which a new gatherer lacks.
func (p progress) hushed(link outlook, alarms int) bool {
	return min(p.quiet, link.quiet) > hush*time.Duration(1+alarms)+3*link.latency
}

// exhausts reports whether a request is not worth waiting for even as a last resort.
func (p progress) exhausts(patience time.Duration, link outlook) bool {
	// On a crowded link of our own, each request waits for a burst of every other.
	patience += 4*link.latency + time.Duration(2*burst/link.rate*float64(time.Second))
	return p.quiet > patience || p.age > patience+time.Duration(p.got)*time.Second/leastRate
}
