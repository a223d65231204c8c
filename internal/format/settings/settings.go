// Package settings holds the few numbers that a whole network shares, and the
// timers that follow from them.
package settings

import (
	"cmp"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// Deadline is the repair promise: the longest that a slot may take from its
// loss to a new host. Most timers are a fraction of it, so shortening it
// speeds up a whole swarm.
type Deadline time.Duration

// DefaultDeadline is the promise made to the chain's operators.
const DefaultDeadline = Deadline(30 * time.Minute)

// Network is fixed when a network is made, and is the same on every keeper.
type Network struct {
	Code      erasure.Code  `cbor:"1,keyasint"` // for new groups
	Deadline  Deadline      `cbor:"2,keyasint"`
	Period    time.Duration `cbor:"3,keyasint"` // between two challenges of a slot; zero for the default
	ShelfSize int64         `cbor:"4,keyasint"` // bytes at which a group is full; zero to let keepers choose

	ProbePeriod time.Duration `cbor:"130,keyasint,omitempty"` // between two routine reads of a host; zero for the default
}

// ProofPeriod returns the time between two challenges of a slot. By default it
// leaves a third of the deadline for the grace and the rebuild of a slot that
// was deleted just after it passed.
func (n Network) ProofPeriod() time.Duration {
	return cmp.Or(n.Period, time.Duration(n.Deadline)*2/3)
}

// ProbeInterval returns the longest time between two hosts that are sent to read from a host.
func (n Network) ProbeInterval() time.Duration {
	return cmp.Or(n.ProbePeriod, n.Deadline.ProbeInterval())
}
