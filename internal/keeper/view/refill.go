package view

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

// Refill tells whether a lost catalog is still getting its seats back fast. A large swarm needs more than a grace
// for that, and repairs would begin on millions of seats that are only unrecorded.
//
// Strangers cannot make it last. A seat comes back only by an assignment that a keeper has signed. Only each group's
// first k seats count, which a closed network gives to invited hosts. And every fifth of a grace must bring a
// twentieth more seats, so hosts that hold back a tenth of all seats gain two fifths of a grace.
type Refill struct {
	begun bool
	seats int64 // that had been recovered, at the last step
	until time.Duration
}

const (
	refillStep    = 20 // the inverse of the share of all seats that makes a step
	minRefillStep = 64 // so that one slow host of a small swarm holds up no repair
)

// Update takes in the catalog's totals, and reports whether the last step was recent. The
// catalog must have been loaded, or its loading would count as a step.
func (r *Refill) Update(t catalog.Totals, now time.Duration, network settings.Network) bool {
	step := max(minRefillStep, t.Seats*int64(network.Code.K)/int64(network.Code.N)/refillStep)
	switch gained := t.RecoveredSeats - r.seats; {
	case !r.begun || gained < 0:
		r.begun, r.seats = true, t.RecoveredSeats
	case gained >= step:
		r.seats, r.until = t.RecoveredSeats, now+network.Deadline.Grace()/5
	}
	return now < r.until
}
