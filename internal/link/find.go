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

// FindLimits finds and follows the limits that were not given, until ctx ends.
// queues measures the queue each way, as [Sounder.Queues] does. A direction that
// never has one is never paced.
func (l *Link) FindLimits(ctx context.Context, queues func(context.Context) (up, down time.Duration, err error)) {
	if l.up.fixed && l.down.fixed {
		return
	}
	up, down := &search{way: l.up}, &search{way: l.down}
	tuned := l.window(dialWindow)
	var due time.Time
	for tick := time.Tick(soundEvery); ; {
		if rate := max(up.measure(), down.measure()); rate >= leastLimit || time.Now().After(due) {
			due = time.Now().Add(soundAgain)
			if upQueue, downQueue, err := queues(ctx); err == nil {
				due = time.Now().Add(soundIdle)
				up.noteQueue(time.Now(), upQueue)
				down.noteQueue(time.Now(), downQueue)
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
		case <-tick:
		}
	}
}

// search ties a finder to its direction.
type search struct {
	finder
	way *direction

	// As last measured.
	at    time.Time
	moved int64
	waits int
}

// measure tells the finder what has happened since it last did, and returns the rate.
func (s *search) measure() float64 {
	s.way.mu.Lock()
	now, moved, waits := time.Now(), s.way.moved.Load(), s.way.waits
	s.way.mu.Unlock()
	rate := float64(moved-s.moved) / max(now.Sub(s.at), soundEvery/2).Seconds()
	s.noteUse(now, use{rate: rate, held: waits > s.waits})
	s.at, s.moved, s.waits = now, moved, waits
	return rate
}

func (s *search) apply() {
	if !s.way.fixed {
		s.way.limit.Store(int64(s.limit))
		s.way.known.Store(int64(s.proved))
	}
}
