package gather

import (
	"sync"
	"sync/atomic"
	"time"
)

// Until it has measured, an inflow assumes a poor link. The guess weighs as
// little as one short request.
const (
	guessedRate    = 250e3 // bytes a second: 2 Mbit/s
	guessedLatency = 200 * time.Millisecond
	keep           = 0.9 // of the past, at each new sample

	// One slow host that is all we are reading from must not set the standard.
	worstRate = guessedRate / 2
	worstJump = 4 // times the latency so far
)

// inflow measures what all of a gatherer's requests receive together. It is
// how we tell a slow source from a slow link of our own.
type inflow struct {
	received atomic.Int64 // bytes, ever
	requests atomic.Int64 // under way
	born     time.Time
	heard    atomic.Int64 // nanoseconds from then to the last stride, or end, of any reply

	mu             sync.Mutex
	bytes, seconds float64 // decaying sums, whose ratio is the rate
	latency        time.Duration
	full           float64 // the part of recent replies that came from a full link
	latest         [16]finisher
}

// finisher is a request that has had all its reply.
type finisher struct {
	started time.Time
	progress
}

func newInflow() *inflow {
	seconds := guessedLatency.Seconds()
	return &inflow{born: time.Now(), bytes: guessedRate * seconds, seconds: seconds, latency: guessedLatency}
}

func (f *inflow) hear() { f.heard.Store(int64(time.Since(f.born))) }

// answered records how long a request waited for its first byte, and whether
// its host's link was full.
func (f *inflow) answered(after time.Duration, full bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.full *= keep; full {
		f.full += 1 - keep
	}
	after = min(after, worstJump*f.latency+jitter)
	f.latency = time.Duration(keep*float64(f.latency) + (1-keep)*float64(after))
}

// finished records what arrived, from all sources, in the life of one request.
func (f *inflow) finished(d *delivery) {
	f.hear()
	f.mu.Lock()
	defer f.mu.Unlock()
	took, got := time.Since(d.started), d.got.Load()
	f.bytes = keep*f.bytes + float64(f.received.Load()-d.before)
	f.seconds = keep*f.seconds + took.Seconds()
	copy(f.latest[:], f.latest[1:])
	f.latest[len(f.latest)-1] = finisher{d.started, progress{size: got, got: got, age: took}}
}

// overtakers returns the latest requests to finish, of any race, if most of them
// began after a given time.
func (f *inflow) overtakers(began time.Time) (latest []progress) {
	f.mu.Lock()
	defer f.mu.Unlock()
	later := 0
	for _, r := range f.latest {
		if latest = append(latest, r.progress); r.started.After(began) {
			later++
		}
	}
	if 2*later <= len(latest) {
		return nil
	}
	return latest
}

// rate returns the bytes a second that have lately come from all sources together.
func (f *inflow) rate() float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.bytes / f.seconds
}

// outlook is what a request may expect of our link.
type outlook struct {
	latency time.Duration
	rate    float64       // bytes a second, with the link shared evenly
	quiet   time.Duration // since anyone sent us anything
	stormy  bool          // many hosts have full links
}

func (f *inflow) outlook() outlook {
	f.mu.Lock()
	defer f.mu.Unlock()
	return outlook{
		latency: f.latency,
		stormy:  f.full > 0.3,
		rate:    max(f.bytes/f.seconds, worstRate) / float64(max(f.requests.Load(), 1)),
		quiet:   time.Since(f.born) - time.Duration(f.heard.Load()),
	}
}
