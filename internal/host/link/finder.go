package link

import (
	"slices"
	"time"
)

const (
	// A queue delay shows that a link is full if it is over jitter and the time of a few packets. BBR alone
	// keeps a queue of about 40 ms, which must count.
	jitter     = 20 * time.Millisecond
	fewPackets = 4 * payload
	// leastLimit is 160 kbit/s. Less traffic than that is not the cause of a queue.
	leastLimit = 20_000

	// maxRates is how many recent rates the capacity is estimated from.
	maxRates = 16
	// drainTime is the time in which a cut of the limit aims to empty a standing queue.
	drainTime = 2 * time.Second
	// deepestCut is the least part of its capacity that a host keeps, since the queue may be caused by another
	// machine on the link.
	deepestCut = 0.5
	// calmAfter is how long a link must have no standing queue to count as calm. It is less than probePause.
	calmAfter = 10 * time.Second
	// To probe for more capacity, the limit is raised to probeGain times the capacity. If there is no more, a
	// queue shows at the next sample, and the next probe waits for probePause.
	probeGain  = 1.25
	probePause = 15 * time.Second
	// A probe that carries clearGain times the capacity, with no queue, shows that the capacity is too low. After
	// maxClear of those in a row it is forgotten: it was a trickle behind somebody else's queue, or the link has grown.
	clearGain = 1.1
	maxClear  = 4
	// guessLife is how long an unconfirmed capacity is kept while no traffic reaches it.
	guessLife = 5 * time.Minute
)

// sample is what one direction carried since the last sample, and its queue delay now.
type sample struct {
	carried float64 // bytes a second that came through
	queue   time.Duration
	limited bool // our limit held the traffic back
}

// finder learns the capacity of one direction, much as LEDBAT and BBR do. While a queue stands the link is
// carrying all that it can, so that rate is its capacity. The finder does no I/O.
type finder struct {
	capacity float64 // zero until a queue has stood
	limit    float64 // the capacity, but under it to drain a queue, and over it to probe

	rates     []float64 // carried while a queue stood, the latest last
	uncut     float64   // the capacity, before any queue that has outlasted our cuts
	queue     time.Duration
	queuedAt  time.Time // when a queue last stood
	confirmed bool      // a probe has caused a queue on a calm link, so the queues are our own
	clear     int       // probes in a row with a clearGain
	probeAt   time.Time // no probe before then
	usedAt    time.Time // when traffic last reached the capacity
}

// note takes a sample, and sets the limit: above the capacity to probe, or below it to drain a queue.
func (f *finder) note(now time.Time, s sample) {
	tooLong := jitter + time.Duration(fewPackets/max(f.capacity, s.carried, leastLimit)*float64(time.Second))
	// Bursts come and go. Only a queue that stands means a full link.
	standing, probing := min(s.queue, f.queue), f.limit > f.capacity
	full := standing > tooLong && s.carried >= leastLimit
	if f.clear++; !probing || s.queue > tooLong || s.carried < clearGain*f.capacity {
		f.clear = 0
	} else if f.clear > 1 {
		f.rates = nil
	}
	if f.queue = s.queue; full || probing && s.carried > f.capacity {
		f.learn(s)
	}
	if standing > tooLong {
		f.queuedAt = now
	}
	f.followCapacity(now)
	if full || s.limited {
		f.usedAt = now
	}
	if f.clear == maxClear || !f.confirmed && now.Sub(f.usedAt) > guessLife {
		*f = finder{queue: s.queue}
	}
	if probing && s.queue > tooLong {
		f.confirmed, f.probeAt = f.confirmed || f.calm(now), now.Add(probePause)
	}

	if s.limited && s.queue <= tooLong && now.After(f.probeAt) {
		f.limit = probeGain * f.capacity
	} else {
		f.limit = max(f.capacity*(1-standing.Seconds()/drainTime.Seconds()), min(deepestCut*f.uncut, f.capacity))
	}
}

// learn sets the capacity to the upper quartile of the latest rates. A queue may have emptied between two
// samples, so more of the rates are too low than too high.
func (f *finder) learn(s sample) {
	if s.limited {
		s.carried = max(s.carried, deepestCut*f.uncut)
	}
	f.rates = append(f.rates[max(0, len(f.rates)+1-maxRates):], s.carried)
	f.capacity = slices.Sorted(slices.Values(f.rates))[(len(f.rates)-1)*3/4]
}

// followCapacity updates uncut, but not downwards while queues come and go. Otherwise each cut would halve
// what the last one had left.
func (f *finder) followCapacity(now time.Time) {
	switch {
	case f.capacity < deepestCut*f.uncut:
		// No cut goes so deep. The link has shrunk, or we had little to send.
		f.uncut, f.confirmed = f.capacity, false
	case f.capacity > f.uncut || f.calm(now):
		f.uncut = f.capacity
	}
}

func (f *finder) calm(now time.Time) bool { return now.Sub(f.queuedAt) > calmAfter }

// unwatched ends a probe or a cut when there is no sample to show its effect.
func (f *finder) unwatched() { f.limit = f.capacity }
