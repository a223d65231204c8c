package link

import (
	"slices"
	"time"
)

const (
	// A queue shows a link to be full if it is longer than jitter and a few
	// packets. BBR alone keeps one of about 40 ms, which must count.
	jitter     = 20 * time.Millisecond
	fewPackets = 4 * payload
	// leastLimit is 160 kbit/s. Less traffic than that is not the cause of a queue.
	leastLimit = 20_000

	// maxShown is how many of a link's rates its capacity is drawn from.
	maxShown = 16
	// drainTime is how long a queue that stands is given to go.
	drainTime = 2 * time.Second
	// deepestCut is the part of its rate that a host keeps, whatever the queue
	// does. The queue may be somebody else's.
	deepestCut = 0.5
	// lull is how long a queue must stay away to be over. It is less than a rest.
	lull = 10 * time.Second
	// A trial offers a link trialGain times its capacity, which shows as a queue at
	// the very next sounding. The next trial then waits for a rest.
	trialGain = 1.25
	rest      = 15 * time.Second
	// guessLife is how long a capacity lasts that is neither confirmed nor felt.
	guessLife = 5 * time.Minute
)

// sounding is what one direction did since the last, and the queue that it left.
type sounding struct {
	carried float64 // bytes a second that came through
	queue   time.Duration
	bound   bool // it was the limit that held the traffic back
}

// finder learns the capacity of one direction from what it carries while a queue
// stands, since then it is carrying all that it can. It does no I/O.
type finder struct {
	capacity float64 // zero until a queue has stood
	limit    float64 // the capacity, but under it to drain a queue, and over it in a trial

	shown     []float64 // the latest last
	free      float64   // the capacity, before any queue that has outlasted our cuts
	queue     time.Duration
	stood     time.Time // when a queue last did
	confirmed bool      // a trial has brought a queue to a calm link, so those are of our making
	rests     time.Time // no trial before then
	felt      time.Time // when the capacity last mattered
}

func (f *finder) note(now time.Time, s sounding) {
	tooLong := jitter + time.Duration(fewPackets/max(f.capacity, s.carried, leastLimit)*float64(time.Second))
	// Bursts come and go. Only a queue that stands means a full link.
	standing, onTrial := min(s.queue, f.queue), f.limit > f.capacity
	full := standing > tooLong && s.carried >= leastLimit
	if f.queue = s.queue; full || onTrial && s.carried > f.capacity {
		f.learn(s)
	}
	if standing > tooLong {
		f.stood = now
	}
	f.followCapacity(now)
	if full || s.bound {
		f.felt = now
	} else if !f.confirmed && now.Sub(f.felt) > guessLife {
		*f = finder{queue: s.queue}
	}
	if onTrial && s.queue > tooLong {
		f.confirmed, f.rests = f.confirmed || f.calm(now), now.Add(rest)
	}

	if s.bound && s.queue <= tooLong && now.After(f.rests) {
		f.limit = trialGain * f.capacity
	} else {
		f.limit = max(f.capacity*(1-standing.Seconds()/drainTime.Seconds()), min(deepestCut*f.free, f.capacity))
	}
}

// learn takes the upper quartile of the latest rates. A queue may have lapsed
// between two soundings, so more of them are too low than too high.
func (f *finder) learn(s sounding) {
	if s.bound {
		s.carried = max(s.carried, deepestCut*f.free)
	}
	f.shown = append(f.shown[max(0, len(f.shown)+1-maxShown):], s.carried)
	f.capacity = slices.Sorted(slices.Values(f.shown))[(len(f.shown)-1)*3/4]
}

// followCapacity keeps free up while queues come and go, or each would halve the last one's half.
func (f *finder) followCapacity(now time.Time) {
	switch {
	case f.capacity < deepestCut*f.free:
		// No cut goes so deep. The link has shrunk, or we had little to send.
		f.free, f.confirmed = f.capacity, false
	case f.capacity > f.free || f.calm(now):
		f.free = f.capacity
	}
}

func (f *finder) calm(now time.Time) bool { return now.Sub(f.stood) > lull }

// unwatched ends a trial or a cut whose outcome cannot be seen.
func (f *finder) unwatched() { f.limit = f.capacity }
