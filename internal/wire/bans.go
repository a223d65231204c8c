package wire

import "github.com/ferrowood/holdfast/internal/identity"

// What the admin may do about bans. Each returns the hosts that it changed. A host
// that is named and unknown is NotFound, and then nothing changes.
var (
	// Unban lifts bans, waiting bans and dismissals, and wipes those hosts' strikes
	// and convictions.
	Unban = Call[HostChoice, []identity.ID]{Path: "/v1/unban", From: identity.Admin, Class: Control, Limit: 16 << 20}
	// ConfirmBans lets bans that are waiting go ahead.
	ConfirmBans = Call[HostChoice, []identity.ID]{Path: "/v1/bans/confirm", From: identity.Admin, Class: Control, Limit: 16 << 20}
)

// HostChoice names some hosts, or all those to which a call applies.
type HostChoice struct {
	All   bool          `cbor:",omitempty"`
	Hosts []identity.ID `cbor:",omitempty"`
}
