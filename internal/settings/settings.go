// Package settings holds the few numbers that a whole network shares, and the
// timers that follow from them.
package settings

import (
	"cmp"
	"time"

	"github.com/ferrowood/holdfast/internal/erasure"
)

// Deadline is the repair promise: the longest that a slot may take from its
// loss to a new host. Every policy timer is a fraction of it, so shortening it
// speeds up a whole swarm.
type Deadline time.Duration

// DefaultDeadline is the promise made to the chain's operators.
const DefaultDeadline = Deadline(30 * time.Minute)

// Beat is how often a keeper pings each of its hosts. It is capped, since
// people wait on a few things that take a beat or two.
func (d Deadline) Beat() time.Duration { return min(time.Duration(d)/120, 5*time.Second) }

// Grace is how long a host may be silent, or late, before anything is taken.
func (d Deadline) Grace() time.Duration { return time.Duration(d) / 6 }

// Move is how long one shelf should take to rebuild.
func (d Deadline) Move() time.Duration { return time.Duration(d) / 20 }

// ProofLimit is how long a proof may be overdue before people are warned. It is
// more than the grace that a silent or stalling host gets. With the default period
// it comes to [Deadline.LossLimit] after the slot's last proof.
func (d Deadline) ProofLimit() time.Duration { return time.Duration(d) / 4 }

// ChargeLimit is how long a charge may wait for a verdict before people are warned.
// A trial takes little over two graces at worst, and this is three. With the wait
// for the visit that brings a charge, it is short of [Deadline.LossLimit].
func (d Deadline) ChargeLimit() time.Duration { return time.Duration(d) / 2 }

// LossLimit is how old a loss may be before people are warned. It is short of the
// deadline, so that they hear before the promise is broken.
func (d Deadline) LossLimit() time.Duration { return time.Duration(d) / 12 * 11 }

// Scrub is how long a host takes to read all of its disk: a week, by default.
func (d Deadline) Scrub() time.Duration { return 336 * time.Duration(d) }

// Day is a day at the default deadline: the time for which conduct is remembered.
func (d Deadline) Day() time.Duration { return 48 * time.Duration(d) }

// Network is fixed when a network is made, and is the same on every keeper.
type Network struct {
	Code      erasure.Code // for new groups
	Deadline  Deadline
	Period    time.Duration // between two challenges of a slot; zero for the default
	ShelfSize int64         // bytes at which a group is full; zero to let keepers choose
}

// ProofPeriod returns the time between two challenges of a slot. By default it
// leaves a third of the deadline for the grace and the rebuild of a slot that
// was deleted just after it passed.
func (n Network) ProofPeriod() time.Duration {
	return cmp.Or(n.Period, time.Duration(n.Deadline)*2/3)
}
