package api

import "github.com/ferrowood/holdfast/internal/rpc"

// MaxScreened is the most files in a call of [ScreenForLoss]. Each takes under 100 bytes of a small message.
const MaxScreened = 512

// ScreenForLoss says which of some files may be lost, in the same order. It goes by the keeper's memory and asks no host, so [StatRoot] may find one better.
var ScreenForLoss = rpc.Call[[]RootRequest, []Screening]{Path: "/v1/lost", Class: rpc.Control, RequestLimit: rpc.SmallMessage}

// Screening is a keeper's word on the copies of a file that have its term and its root, unless that is zero.
type Screening struct {
	MayBeLost bool `cbor:"1,keyasint,omitempty"`
	InParts   bool `cbor:"2,keyasint,omitempty"` // what is left is a list of parts, each of which may be lost by itself
}
