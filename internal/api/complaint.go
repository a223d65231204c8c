package api

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Complaint is a reader's word against a host. It only makes a keeper read for itself.
type Complaint struct {
	Host    identity.ID `cbor:"1,keyasint"`
	Group   group.ID    `cbor:"2,keyasint"`
	Offset  int64       `cbor:"3,keyasint"`
	Stripe  int64       `cbor:"4,keyasint"`
	Finding Finding     `cbor:"5,keyasint"`
	// Evidence, if a rebuilder has it, is the host's own word for the wrong share.
	Evidence *Evidence `cbor:"6,keyasint,omitempty"`
	// By is set by a keeper that passes on the complaint of an operator, or of a
	// host with seats. From anyone else it is ignored.
	By *identity.ID `cbor:"7,keyasint,omitempty"`
}

// ReadProbeRequest names a stripe to read from a host, to see how it serves its readers.
type ReadProbeRequest struct {
	Source Source        `cbor:"1,keyasint"`
	Group  group.ID      `cbor:"2,keyasint"`
	Place  group.Place   `cbor:"3,keyasint"`
	Stripe int64         `cbor:"4,keyasint"`
	Within time.Duration `cbor:"5,keyasint"` // for each of its steps
	// Evidence is the complaint's, unchecked.
	Evidence *Evidence `cbor:"6,keyasint,omitempty"`
	// Brief has only that stripe read, and not the batch around it.
	Brief bool `cbor:"7,keyasint,omitempty"`
	// Permit is the prober's. If the code asks for one and there is none, no shares are read.
	Permit *SignedPermit `cbor:"30,keyasint,omitempty"`
}

// Finding is what a reader made of a host.
type Finding uint8

// The values of a Finding, from best to worst.
const (
	Served      Finding = iota // right bytes, in good time
	Unreachable                // no connection, or the reader's own fault: says nothing
	SharesLate                 // served to a reader, but too slowly to a rebuilder
	Withheld                   // refused, missing, or a trickle
	Wrong                      // bytes that fail the root
)
