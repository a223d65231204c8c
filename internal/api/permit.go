package api

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// SharePermit lets one key read shares of one group that is under the lane code. There a share is a part of the
// target's own slot, so a host that could ask for shares at will could keep nothing, and fetch each challenged
// cell for a few KiB. Keepers give permits with rebuild orders and with probes. A helper takes a permit
// until it has known of a later mark for a deadline, so no clocks need agree.
type SharePermit struct {
	Mark   group.Mark  `cbor:"1,keyasint"`
	Group  group.ID    `cbor:"2,keyasint"`
	Holder identity.ID `cbor:"3,keyasint"`
}

// SignedPermit is a permit with a keeper's signature.
type SignedPermit = identity.Signed[SharePermit]

// maxPermit is several times the length of a permit with its signer's certificate.
const maxPermit = 2 << 10

// Purpose implements [identity.Statement].
func (SharePermit) Purpose() string { return "holdfast share permit v1" }
