package api

import (
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// GiveVoucher invites a host that is running. The voucher is saved beside the host's key before the call
// returns. The host then joins again, which is how the keepers learn of it.
var GiveVoucher = rpc.Call[identity.Voucher, rpc.None]{Path: "/v1/voucher", From: identity.Admin, Class: rpc.Control}
