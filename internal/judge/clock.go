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

// Reach tallies how many of a keeper's hosts it misses although no witness has
// confirmed their silence.
type Reach struct {
	machines    map[string][2]int // hosts in all, and those so missed
	unconfirmed int
}

// Count adds a host, with the latest testimony on it.
func (r *Reach) Count(machine string, t Testimony) {
	if r.machines == nil {
		r.machines = map[string][2]int{}
	}
	tally := r.machines[machine]
	if tally[0]++; t == Reached || t == NoWitness {
		tally[1]++
		r.unconfirmed++
	}
	r.machines[machine] = tally
}

// Blind reports whether the keeper should suspect itself: it misses more than a
// third. Each machine counts once, or one with many keys could stop the clock.
func (r *Reach) Blind() bool {
	missed := 0.0
	for _, tally := range r.machines {
		missed += float64(tally[1]) / float64(tally[0])
	}
	return r.unconfirmed >= 2 && 3*missed > float64(len(r.machines))
}
