package link

import "time"

const (
	// A given limit is wrong if a queue of over doubtQueue has stood for doubtSamples in a row, though the
	// link has not carried nearlyGiven of the limit for proofLife.
	doubtQueue   = 80 * time.Millisecond
	doubtSamples = 4
	nearlyGiven  = 0.7
	proofLife    = 10 * time.Second
	// A queue that outlasts our cuts for foreignSamples is somebody else's, such as the keeper's. Whatever
	// the delay to a keeper, the host keeps leastGiven of its limit.
	foreignSamples = 60
	leastGiven     = 0.05
	// trustedEvery is how often the delay is sampled while nothing speaks against the given limits.
	trustedEvery = 3 * time.Second
	// longQueue is drained even if the limit is right. TCP would take its packets for lost, and send them again.
	longQueue = 200 * time.Millisecond
)

// ceiling decides between a limit that the owner gave and what a [finder] has measured. A right limit is more exact than any
// measurement, and bursts can look like a full link. So the limit stands until it is clearly wrong. A ceiling does no I/O.
type ceiling struct {
	given     float64 // zero if none was
	wrong     bool
	reachedAt time.Time // when the link last carried nearly that much
	queued    int       // samples in a row with a doubtQueue
	long      int       // and with a longQueue
}

func (c *ceiling) note(now time.Time, s sample) {
	if c.queued++; s.queue <= doubtQueue {
		c.queued = 0
	}
	if c.long++; s.queue <= longQueue {
		c.long = 0
	}
	if s.carried >= nearlyGiven*c.given && c.queued != 1 { // Bytes that have only just filled a queue may not have left it.
		c.reachedAt, c.wrong = now, false
	} else if c.queued >= doubtSamples && now.Sub(c.reachedAt) > proofLife {
		c.wrong = c.queued < foreignSamples
	}
}

// trusted reports whether there is a given limit, and no sign that it is wrong.
func (c *ceiling) trusted() bool { return c.given > 0 && !c.wrong && c.queued == 0 }

// bound returns the limit and the capacity to use, given the finder's.
func (c *ceiling) bound(limit, capacity float64) (float64, float64) {
	switch {
	case c.given == 0:
		return limit, capacity
	case capacity > 0 && c.wrong:
		least := leastGiven * c.given
		return min(max(limit, least), c.given), min(max(capacity, least), c.given)
	case capacity > 0 && c.long > 1 && c.long < foreignSamples:
		return min(limit/capacity, 1) * c.given, c.given
	}
	return c.given, c.given
}
