package api

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// ListFailedJoins returns the hosts that one keeper has turned away within a day, and that have not got in since.
var ListFailedJoins = rpc.Call[rpc.None, []FailedJoin]{Path: "/v1/joins/failed", From: identity.Observer, Class: rpc.Control, Limit: 4 << 20}

// FailedJoin is a host's last try to join.
type FailedJoin struct {
	Host   identity.ID `json:"host" cbor:"1,keyasint"`
	From   string      `json:"from" cbor:"2,keyasint"` // the IP address that it called from
	Addr   string      `json:"addr" cbor:"3,keyasint"` // where it asked to be called
	Reason string      `json:"reason" cbor:"4,keyasint"`
	Tries  int         `json:"tries" cbor:"5,keyasint"`
	Last   time.Time   `json:"last" cbor:"6,keyasint"`
}
