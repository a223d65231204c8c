package gather

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

// An inflow assumes a poor link until it has measured. The guess weighs as little as one short request.
const (
	guessedRate    = 250e3 // bytes a second: 2 Mbit/s
	guessedLatency = 200 * time.Millisecond
	decay          = 0.9 // the weight of the past, at each new sample

	// If we are reading only from one slow host, its speed must not pass for our link's.
	minLinkRate = guessedRate / 2
	worstJump   = 4 // times the latency so far
)

// inflow measures what all of a gatherer's requests receive together. That tells a slow source from a slow
// link of our own.
type inflow struct {
	received atomic.Int64 // bytes, ever
	requests atomic.Int64 // under way
	arriving atomic.Int64 // those of them whose replies have begun
	born     time.Time
	heard    atomic.Int64 // nanoseconds from born to the last progressBytes, or end, of any reply
	// Every request reads this, so it has no lock. On a busy machine a lock's holder may wait seconds for a
	// core, and all fetches would wait with it.
	measured atomic.Pointer[measures]
}

// measures never change once they are published.
type measures struct {
	bytes, seconds float64 // decaying sums, whose ratio is the rate
	latency        time.Duration
	full           float64 // the part of recent replies that came from a full link
	hostByteTime   float64 // as in [linkEstimate]
	latest         *recentRequests
	waits          [16]time.Duration // of the latest replies, until they began
	distance       time.Duration
}

// recentRequests are the latest requests to have had all their replies, oldest first.
type recentRequests struct {
	started  [16]time.Time
	progress [16]progress
}

func newInflow() *inflow {
	f, seconds := &inflow{born: time.Now()}, guessedLatency.Seconds()
	f.measured.Store(&measures{bytes: guessedRate * seconds, seconds: seconds, latency: guessedLatency, latest: new(recentRequests),
		waits: [16]time.Duration(slices.Repeat([]time.Duration{guessedLatency}, 16)), distance: guessedLatency})
	return f
}

func (f *inflow) update(change func(*measures)) {
	for {
		old := f.measured.Load()
		m := *old
		if change(&m); f.measured.CompareAndSwap(old, &m) {
			return
		}
	}
}

func (f *inflow) hear() { f.heard.Store(int64(time.Since(f.born))) }

// answered records how long a request waited for its first byte, and what
// its host said of its link.
func (f *inflow) answered(after time.Duration, load api.Load) {
	f.update(func(m *measures) {
		if m.full *= decay; load.Full() {
			m.full += 1 - decay
		}
		if m.hostByteTime *= decay; load.LogUp() > 0 {
			m.hostByteTime += (1 - decay) / max(math.Exp2(load.LogUp()), minLinkRate)
		}
		m.noteWait(after)
		sample := min(after, worstJump*m.latency+jitter)
		m.latency = time.Duration(decay*float64(m.latency) + (1-decay)*float64(sample))
	})
}

// noteWait keeps the distance at the least time in which a quarter of the latest replies have begun. So neither a queue
// of our own making nor one host next door moves it. It creeps up, in case the route has changed.
func (m *measures) noteWait(wait time.Duration) {
	m.waits[copy(m.waits[:], m.waits[1:])] = wait
	if m.distance = min(m.distance+m.distance/1024, guessedLatency); wait < m.distance {
		sorted := m.waits
		slices.Sort(sorted[:])
		m.distance = min(m.distance, sorted[len(sorted)/4])
	}
}

// distance returns the round trip to the hosts over an idle link, up to guessedLatency.
func (f *inflow) distance() time.Duration { return f.measured.Load().distance }

// finished records what arrived, from all sources, in the life of one request.
func (f *inflow) finished(d *delivery) {
	f.hear()
	took, got, all := time.Since(d.started), d.got.Load(), f.received.Load()-d.before
	latest := new(recentRequests)
	f.update(func(m *measures) {
		m.bytes = decay*m.bytes + float64(all)
		m.seconds = decay*m.seconds + took.Seconds()
		last := copy(latest.started[:], m.latest.started[1:])
		copy(latest.progress[:], m.latest.progress[1:])
		latest.started[last], latest.progress[last] = d.started, progress{size: got, got: got, age: took}
		m.latest = latest
	})
}

// startedAfter returns the latest requests to finish, in any race, if most of them began after a given
// time. Otherwise it returns nil.
func (f *inflow) startedAfter(began time.Time) []progress {
	latest, later := f.measured.Load().latest, 0
	for _, started := range latest.started {
		if started.After(began) {
			later++
		}
	}
	if 2*later <= len(latest.started) {
		return nil
	}
	return latest.progress[:]
}

// rate returns the bytes a second that have lately come from all sources together.
func (f *inflow) rate() float64 {
	m := f.measured.Load()
	return m.bytes / m.seconds
}

// linkEstimate is what a request may expect of our link.
type linkEstimate struct {
	latency      time.Duration
	rate         float64       // bytes a second, with the link shared evenly
	quiet        time.Duration // since anyone sent us anything
	hostByteTime float64       // seconds that a byte takes of a typical host's upload; zero if they do not know
	congested    bool          // many hosts have full links
}

func (f *inflow) estimate() linkEstimate {
	m := f.measured.Load()
	return linkEstimate{
		latency:      m.latency,
		hostByteTime: m.hostByteTime,
		congested:    m.full > 0.3,
		rate:         max(m.bytes/m.seconds, minLinkRate) / float64(max(f.requests.Load(), 1)),
		quiet:        time.Since(f.born) - time.Duration(f.heard.Load()),
	}
}
