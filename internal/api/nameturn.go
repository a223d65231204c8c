package api

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// QueueForName gives a writer a place in a name's queue for [PlaceLife], and reports whether it is the first. If not, it waits up
// to a third of that time. While there is a queue, a keeper takes that operator's versions only from the first.
// The queue is only for fairness: each keeper has its own, in memory, and every commit is conditional anyway.
var QueueForName = rpc.Call[QueueRequest, bool]{Path: "/v1/name/queue", From: identity.Operator, Class: rpc.Control, Limit: rpc.SmallMessage}

// PlaceLife is how long a writer that has gone can keep others waiting.
const PlaceLife = 3 * time.Second

// QueueRequest takes, renews or gives up a place.
type QueueRequest struct {
	Name    slot.Name `cbor:"1,keyasint"`
	Writer  uint64    `cbor:"2,keyasint"` // see [Advance]
	SinceMS int64     `cbor:"3,keyasint"` // by the writer's clock, so that all keepers agree on the order
	Leaves  bool      `cbor:"4,keyasint,omitempty"`
	Seen    uint64    `cbor:"5,keyasint,omitempty"` // the latest version when the writer came. It counts before SinceMS, as clocks differ
}
