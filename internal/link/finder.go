package link

import (
	"cmp"
	"time"
)

const (
	// A queue shows a link to be full if it is longer than jitter and a few
	// packets. BBR alone keeps one of about 40 ms, which must count.
	jitter     = 20 * time.Millisecond
	fewPackets = 4 * payload
	// leastLimit is 160 kbit/s. Less traffic than that is not the cause of a queue.
	leastLimit = 20_000

	// cutTo is the part of what gets through that a full link is held to.
	cutTo = 0.9
	// deepestCut is the part of its rate that a host keeps, whatever the queue
	// does. The queue may be somebody else's.
	deepestCut = 0.5
	// A raise begins gently, and doubles with each one that brings no queue.
	firstRaise = 0.03
	mostRaise  = 0.24
	// leastTrial is how long a change is watched. At 3% over, the queue grows by 30 ms.
	leastTrial = time.Second
	// rest is the time between a small raise that failed and the next.
	rest = 15 * time.Second
	// guessLife is how long a limit lasts that is neither confirmed nor felt.
	guessLife = 5 * time.Minute
)

// use is what one direction did in the last moments.
type use struct {
	rate float64 // bytes a second
	held bool    // something waited for its turn
}

// finder looks for the highest limit of one direction at which no queue stands.
// It sets none until one does. It does no I/O.
type finder struct {
	limit   float64 // zero for none
	proved  float64 // the limit, less any raise that is still on trial
	ceiling float64 // the last small raise to bring the queue back, which confirms the limit

	rate   float64          // smoothed
	free   float64          // what it seemed to carry when last unhindered; falls only slowly
	step   float64          // of the next raise
	queues [2]time.Duration // the latest first

	changed time.Time
	rests   time.Time // no raise before then
	felt    time.Time // when the limit last held traffic back
}

func (f *finder) noteUse(now time.Time, u use) {
	f.rate += (u.rate - f.rate) / 2
	if u.held && u.rate > 0.8*f.limit {
		f.felt = now
	} else if f.ceiling == 0 && now.Sub(f.felt) > guessLife {
		f.limit, f.proved = 0, 0
	}
}

func (f *finder) noteQueue(now time.Time, queue time.Duration) {
	f.queues = [2]time.Duration{queue, f.queues[0]}
	tooLong := jitter + time.Duration(fewPackets/max(f.limit, f.rate, leastLimit)*float64(time.Second))
	// Bursts come and go. Only a queue that stands means a full link.
	standing := min(queue, f.queues[1]) > tooLong
	draining := queue < f.queues[1]-jitter/2
	switch {
	case standing && f.limit > f.proved:
		f.retreat(now)
	case now.Sub(f.changed) < f.trial(tooLong):
	case standing && !draining:
		f.cut(now)
	case queue < tooLong/2:
		f.proved = f.limit
		f.raise(now)
	}
}

// trial returns how long to watch the last change. A slow link's queue must grow
// long before it counts, and a raise that was proved before then would be followed
// by larger ones. That is worth waiting for only near the ceiling: real links are
// often cut far below it, and must climb back quickly.
func (f *finder) trial(tooLong time.Duration) time.Duration {
	if near := cutTo*f.ceiling < f.limit && f.limit < f.ceiling/cutTo; near && f.limit > f.proved {
		return max(leastTrial, time.Duration(float64(tooLong)/firstRaise))
	}
	return leastTrial
}

// binds reports whether it is the limit that holds the traffic back.
func (f *finder) binds(now time.Time) bool { return f.limit > 0 && now.Sub(f.felt) <= soundEvery }

// cut lowers the limit to under what is getting through.
func (f *finder) cut(now time.Time) {
	if f.rate < leastLimit {
		return
	}
	if !f.binds(now) {
		f.free = max(f.rate, 0.8*f.free)
	}
	limit := cmp.Or(f.limit, f.rate)
	f.limit = max(cutTo*min(f.rate, limit), min(deepestCut*f.free, limit), leastLimit)
	f.proved, f.step = f.limit, 2*firstRaise
	f.changed, f.rests, f.felt = now, now, now
}

func (f *finder) raise(now time.Time) {
	if !f.binds(now) || now.Before(f.rests) {
		return
	}
	f.free = max(f.free, f.limit)
	f.limit *= 1 + f.step
	f.step, f.changed = min(2*f.step, mostRaise), now
}

// retreat takes back a raise that brought a queue, and a little more to drain
// it. A large one says only that the limit is somewhere within it, so then the
// search goes on at once.
func (f *finder) retreat(now time.Time) {
	if f.limit/f.proved < 1+5*firstRaise {
		f.ceiling, f.rests = f.limit, now.Add(rest)
	}
	f.proved /= 1 + firstRaise
	f.limit, f.step, f.changed = f.proved, firstRaise, now
}
