package api

import (
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// What the admin may do about bans. Each returns the hosts that it changed. A host
// that is named and unknown is NotFound, and then nothing changes.
var (
	// Unban lifts bans, waiting bans and dismissals, and wipes those hosts' offences.
	Unban = rpc.Call[HostChoice, []identity.ID]{Path: "/v1/unban", From: identity.Admin, Class: rpc.Control, Limit: 16 << 20}
	// ConfirmBans lets bans that are waiting go ahead.
	ConfirmBans = rpc.Call[HostChoice, []identity.ID]{Path: "/v1/bans/confirm", From: identity.Admin, Class: rpc.Control, Limit: 16 << 20}
)

// HostChoice names some hosts, or all those to which a call applies.
type HostChoice struct {
	All   bool          `cbor:"1,keyasint,omitempty"`
	Hosts []identity.ID `cbor:"2,keyasint,omitempty"`
}
