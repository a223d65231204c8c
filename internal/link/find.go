package link

import (
	"context"
	"time"
)

const (
	// soundEvery is how often a link in use is sounded, and soundIdle how often
	// an idle one is, to know what it is like with no queue.
	soundEvery = 500 * time.Millisecond
	soundIdle  = time.Minute
	// soundAgain is the wait after a sounding that failed on an idle link.
	soundAgain = 2 * time.Second
)

// Gauges are what a link's limits are found by.
type Gauges struct {
	// Queues measures the queue each way, as [Sounder.Queues] does.
	Queues func(context.Context) (up, down time.Duration, err error)
	// Totals returns the bytes that have left the machine and reached it, ever.
	// [Link.Moved] will do, but it cannot see what waits in the sockets.
	Totals func() (up, down int64)
}

// FindLimits finds and follows the limits that were not given, until ctx ends.
// A direction that never has a queue is never paced.
func (l *Link) FindLimits(ctx context.Context, g Gauges) {
	if l.up.fixed && l.down.fixed {
		return
	}
	up, down := &search{way: l.up, queueAhead: true}, &search{way: l.down}
	tuned := l.window(dialWindow)
	var due time.Time
	for {
		now, next := time.Now(), time.After(soundEvery)
		up.look(now)
		down.look(now)
		if max(up.rate, down.rate) >= leastLimit || now.After(due) {
			due = now.Add(soundAgain)
			sent, received := g.Totals()
			if upQueue, downQueue, err := g.Queues(ctx); err == nil {
				due = now.Add(soundIdle)
				up.sounded(sent, upQueue)
				down.sounded(received, downQueue)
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

// search ties a finder to its direction.
type search struct {
	finder
	way        *direction
	queueAhead bool // its bytes are counted before they queue

	// As of the last look.
	at    time.Time
	moved int64
	waits int
	rate  float64 // let through since the one before
	bound bool

	// As of the last sounding.
	soundedAt time.Time
	total     int64
}

// look sees what the pacer has let through.
func (s *search) look(now time.Time) {
	s.way.mu.Lock()
	moved, waits := s.way.moved.Load(), s.way.waits
	s.way.mu.Unlock()
	s.rate = float64(moved-s.moved) / now.Sub(s.at).Seconds()
	s.bound = waits > s.waits && s.rate > 0.8*s.limit
	s.at, s.moved, s.waits = now, moved, waits
}

// sounded takes the total and the queue as they were at the last look.
func (s *search) sounded(total int64, queue time.Duration) {
	span := s.at.Sub(s.soundedAt)
	if s.queueAhead { // then they came through in as much longer as the queue grew
		span = max(span+queue-s.queue, span/2)
	}
	s.note(s.at, sounding{carried: float64(total-s.total) / span.Seconds(), queue: queue, bound: s.bound})
	s.soundedAt, s.total = s.at, total
}

func (s *search) apply() {
	if s.soundedAt != s.at {
		s.unwatched()
	}
	if !s.way.fixed {
		s.way.limit.Store(int64(s.limit))
		s.way.capacity.Store(int64(s.capacity))
	}
}
