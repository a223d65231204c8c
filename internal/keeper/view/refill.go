package view

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

// Refill tells whether a lost catalog is still getting its seats back fast. A large swarm needs more than a grace
// for that, and repairs would begin on millions of seats that are only unrecorded.
//
// Strangers cannot make it last. A seat comes back only by an assignment that a keeper has signed. Only each group's
// first k seats count, which a closed network gives to invited hosts. And every fifth of a grace must bring a
// twentieth more seats, so hosts that hold back a tenth of all seats gain two fifths of a grace.
//
// The last seats come more slowly, from slow hosts and from claims that had to be made again. While they do, only
// endangered groups have their vacant seats rebuilt. That goes by the seats that are still missing, so hosts could
// make it last for the whole scan. But they can do that to the swaps anyway, and it puts no file at risk.
type Refill struct{ bulk, tail steps }

const (
	refillStep    = 20 // the inverse of the share of all seats that makes a step
	tailStep      = 8  // the same, of the seats that are missing
	minRefillStep = 64 // so that one slow host of a small swarm holds up no repair
)

// Update takes in the catalog's totals, and reports whether the last step of each kind was recent. The
// catalog must have been loaded, or its loading would count as a step.
func (r *Refill) Update(t catalog.Totals, codes catalog.Codes, now time.Duration, d settings.Deadline) (bulk, tail bool) {
	k, n, within := codes.Sum(func(code erasure.Code) int { return code.K }), max(1, codes.Seats()), d.Grace()/5
	missing := codes.Seats() - t.Seats
	if now-r.tail.at > within { // A slower trickle must not add up to a step.
		r.tail.begun = false
	}
	return r.bulk.update(t.RecoveredSeats, t.Seats*k/n/refillStep, now, within), r.tail.update(t.RecoveredSeats, missing*k/n/tailStep, now, within)
}

// steps follows a count that rises.
type steps struct {
	begun bool
	seats int64         // at the last step
	at    time.Duration // likewise
	until time.Duration
}

// update reports whether the count has lately risen by a step.
func (s *steps) update(seats, step int64, now, lately time.Duration) bool {
	switch gained := seats - s.seats; {
	case !s.begun || gained < 0:
		s.begun, s.seats, s.at = true, seats, now
	case gained >= max(minRefillStep, step):
		s.seats, s.at, s.until = seats, now, now+lately
	}
	return now < s.until
}
