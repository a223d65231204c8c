// Package judge decides what a host's answers and silences mean, and what its offences cost it.
// It does no I/O and reads no clock.
//
// Moving a host's shelves is no accusation. Silence and lateness move shelves, and only after
// the grace. Only wrong bytes ban a host.
package judge

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Time is a moment, by two clocks.
type Time struct {
	// Real is steady time since 1970. It paces pings and challenges.
	Real time.Duration
	// Fair counts only the time in which the keeper was fit to judge. Hosts are
	// held to it, so a keeper's own problem counts against nobody.
	Fair time.Duration
}

// instant is for offences that only this keeper's memory counts.
func (t Time) instant() group.Instant { return group.Instant(0).Add(t.Real) }

// Clock keeps a keeper's [Time].
type Clock struct {
	deadline settings.Deadline
	now      Time
	unfit    time.Duration // for how long the keeper has now been unfit
}

// NewClock returns a clock that starts at the given real time.
func NewClock(d settings.Deadline, real time.Duration) *Clock {
	return &Clock{deadline: d, now: Time{Real: real}}
}

// Now returns the time of the last tick.
func (c *Clock) Now() Time { return c.now }

// Unfit returns for how long the keeper has now been unfit to judge.
func (c *Clock) Unfit() time.Duration { return c.unfit }

// Tick moves the clock on, and should be called at least once a beat. A tick that comes much
// later shows that the keeper was paused or overloaded.
//
// It reports true at the end of a break so long that hosts could have come and gone unseen. The
// caller must then call [Host.Excuse] for every host.
func (c *Clock) Tick(real time.Duration, fit bool) (excuse bool) {
	gap := real - c.now.Real
	c.now.Real = real
	if !fit || gap > c.deadline.LateTick() {
		c.unfit += gap
		return false
	}
	c.now.Fair += gap
	excuse = c.unfit > c.deadline.Unobserved()
	c.unfit = 0
	return excuse
}

// Reach tallies which of a keeper's hosts it misses. It goes by their seats, since
// keys and addresses are cheap, and a host that holds nothing must not put off a verdict.
type Reach struct {
	seats       int
	silent      int // seats on hosts that the keeper misses
	unconfirmed int // and on those of them whose silence no prober has confirmed
	doubtful    int // the number of those hosts
	down        int // seats on hosts that probers miss too
}

// Count adds a host, with the result of its latest ping probe.
func (r *Reach) Count(seats int, silent bool, t ProbeResult) {
	if r.seats += seats; silent {
		r.silent += seats
	}
	if seats > 0 && (t == Reached || t == NoProber) {
		r.unconfirmed, r.doubtful = r.unconfirmed+seats, r.doubtful+1
	} else if t == Missed {
		r.down += seats
	}
}

// Wide reports whether so many hosts are silent that all the keepers together may be the ones
// cut off. It takes less than [Reach.Blind] does, so that hosts are asked to probe every silence
// that could make the keeper blind.
func (r *Reach) Wide() bool { return 4*r.silent > r.seats }

// Blind reports whether the keeper should suspect its own network: hosts with over a third of
// the seats are silent, and probers have not confirmed that.
func (r *Reach) Blind() bool { return r.doubtful >= 2 && 3*r.unconfirmed > r.seats }

// NearlyBlind reports whether the keeper will be [Reach.Blind] once the hosts that are really down have been given up.
func (r *Reach) NearlyBlind() bool { return r.doubtful >= 2 && 3*r.unconfirmed > r.seats-r.down }
