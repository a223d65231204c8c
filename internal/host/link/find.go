package link

import (
	"context"
	"time"
)

const (
	// sampleEvery is how often the delay of a busy link is sampled. An idle link is sampled every
	// sampleIdleEvery, to learn its delay with no queue. That is before its connection would be closed as idle.
	sampleEvery     = 500 * time.Millisecond
	sampleIdleEvery = 50 * time.Second
	// sampleRetry is the wait after a sample that failed on an idle link. It doubles with each failure in a row,
	// since the next needs a handshake, and the peer may be too busy with those of other hosts.
	sampleRetry = 2 * time.Second
)

// Gauges are the measurements from which [Link.FindLimits] finds a link's limits.
type Gauges struct {
	// Queues measures the queue each way, as [DelayMeter.Queues] does.
	Queues func(context.Context) (up, down time.Duration, err error)
	// Totals returns the bytes that have left the machine and reached it, ever.
	// [Link.Moved] will do, but it cannot see what waits in the sockets.
	Totals func() (up, down int64)
}

// FindLimits finds and follows the link's limits, until ctx ends. A direction that never has a queue keeps the limit
// that it was given, or is not paced. A given limit is only a ceiling: if the link is slower, the queue would form in the
// modem, where proofs cannot go first.
func (l *Link) FindLimits(ctx context.Context, g Gauges) {
	up, down := &search{way: l.up, queueAhead: true}, &search{way: l.down}
	up.ceiling.given, down.ceiling.given = float64(l.up.given), float64(l.down.given)
	tuned := l.window(dialWindow)
	var due time.Time
	for retry := sampleRetry; ; {
		now, next := time.Now(), time.After(sampleEvery)
		up.readPacer(now)
		down.readPacer(now)
		mayWait := up.ceiling.trusted() && down.ceiling.trusted() && now.Sub(up.sampledAt) < trustedEvery
		if max(up.rate, down.rate) >= leastLimit && !mayWait || now.After(due) {
			due, retry = now.Add(retry), min(2*retry, sampleIdleEvery)
			sent, received := g.Totals()
			if upQueue, downQueue, err := g.Queues(ctx); err == nil {
				due, retry = now.Add(sampleIdleEvery), sampleRetry
				up.noteSample(sent, upQueue)
				down.noteSample(received, downQueue)
			}
		}
		up.apply()
		down.apply()
		if window := l.window(dialWindow); window > tuned*4/3 || window < tuned*3/4 {
			tuned = window
			l.retune()
		}
		select {
		case <-ctx.Done():
			return
		case <-next:
		}
	}
}

// search feeds one direction's measurements to its finder, and applies the limit that results.
type search struct {
	finder
	ceiling    ceiling
	way        *direction
	queueAhead bool // its bytes are counted before they queue

	// As of the last readPacer.
	at      time.Time
	moved   int64
	waits   int
	rate    float64 // bytes a second since the call before
	limited bool

	// As of the last sample.
	sampledAt time.Time
	total     int64
}

// readPacer measures what the pacer has let through, and whether the limit held traffic back.
func (s *search) readPacer(now time.Time) {
	s.way.mu.Lock()
	moved, waits := s.way.moved.Load(), s.way.waits
	s.way.mu.Unlock()
	s.rate = float64(moved-s.moved) / now.Sub(s.at).Seconds()
	s.limited = waits > s.waits && s.rate > 0.8*s.limit
	s.at, s.moved, s.waits = now, moved, waits
}

// noteSample gives the finder the byte total and the queue delay, as of the last readPacer.
func (s *search) noteSample(total int64, queue time.Duration) {
	span := s.at.Sub(s.sampledAt)
	if s.queueAhead { // The bytes took longer to leave, by as much as the queue grew.
		span = max(span+queue-s.queue, span/2)
	}
	latest := sample{carried: float64(total-s.total) / span.Seconds(), queue: queue, limited: s.limited}
	s.note(s.at, latest)
	s.ceiling.note(s.at, latest)
	s.sampledAt, s.total = s.at, total
}

func (s *search) apply() {
	if s.sampledAt != s.at {
		s.unwatched()
	}
	// Only samples can raise a limit again. With no keeper to give them, it would stay low for ever.
	if s.limited && s.at.Sub(s.sampledAt) > proofLife {
		s.ceiling = ceiling{given: s.ceiling.given}
	}
	limit, capacity := s.ceiling.bound(s.limit, s.capacity)
	s.way.limit.Store(int64(limit))
	s.way.capacity.Store(int64(capacity))
	s.way.confirmed.Store(s.confirmed)
}
