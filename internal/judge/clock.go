// Package judge decides what a host's answers and silences mean. It does no
// I/O and reads no clock.
//
// Covering for a host is not accusing it. Silence and lateness move shelves,
// and only after the grace. Only evidence bans.
package judge

import (
	"time"

	"github.com/ferrowood/holdfast/internal/settings"
)

// Time is a moment, told two ways.
type Time struct {
	// Real is steady time since 1970. It paces pings and challenges.
	Real time.Duration
	// Fair counts only the time in which the keeper was fit to judge. Hosts are
	// held to it, so a keeper's own trouble counts against nobody.
	Fair time.Duration
}

// Clock keeps fair time.
type Clock struct {
	deadline settings.Deadline
	now      Time
	unfit    time.Duration // length of the present break
}

// NewClock returns a clock that starts at the given real time.
func NewClock(d settings.Deadline, real time.Duration) *Clock {
	return &Clock{deadline: d, now: Time{Real: real}}
}

// Now returns the time of the last tick.
func (c *Clock) Now() Time { return c.now }

// Tick moves the clock on, and should be called at least once a beat. A tick
// that comes much later shows that the keeper was paused or starved.
//
// It reports the end of a break so long that hosts could have come and gone
// unseen. Every host must then be excused.
func (c *Clock) Tick(real time.Duration, fit bool) (excuse bool) {
	gap := real - c.now.Real
	c.now.Real = real
	if !fit || gap > 3*c.deadline.Beat() {
		c.unfit += gap
		return false
	}
	c.now.Fair += gap
	excuse = c.unfit > c.deadline.Grace()/4
	c.unfit = 0
	return excuse
}

// Reach tallies which of a keeper's hosts it misses. It goes by their seats, since
// keys and addresses are cheap, and a host that holds nothing must not stop the clock.
type Reach struct {
	seats       int
	silent      int // seats on hosts that the keeper misses
	unconfirmed int // and on those of them whose silence no witness has confirmed
	doubtful    int // the number of those hosts
}

// Count adds a host, with the latest testimony on it.
func (r *Reach) Count(seats int, silent bool, t Testimony) {
	if r.seats += seats; silent {
		r.silent += seats
	}
	if seats > 0 && (t == Reached || t == NoWitness) {
		r.unconfirmed, r.doubtful = r.unconfirmed+seats, r.doubtful+1
	}
}

// Wide reports whether the silence is so wide that it may be the keepers who are
// cut off, all of them together. It is less than it takes to be [Reach.Blind], so
// that hosts are asked about every silence that could come to that.
func (r *Reach) Wide() bool { return 4*r.silent > r.seats }

// Blind reports whether the keeper should suspect itself: it misses more than a third.
func (r *Reach) Blind() bool { return r.doubtful >= 2 && 3*r.unconfirmed > r.seats }
