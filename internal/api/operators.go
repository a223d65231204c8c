package api

import (
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var (
	// ListOperators returns every operator that has been charged, or whose quota has been set.
	ListOperators = rpc.Call[rpc.None, []OperatorUsage]{Path: "/v1/operators", From: identity.Observer, Class: rpc.Control, Limit: 16 << 20}
	// ShowUsage returns the caller's own usage, and the quota that holds for it.
	ShowUsage = rpc.Call[rpc.None, OwnUsage]{Path: "/v1/operators/usage", From: identity.Operator, Class: rpc.Control, RequestLimit: rpc.SmallMessage}
	// SetQuota overrules the quota in an operator's key. A lost catalog forgets that, as it does the operator's usage.
	SetQuota = rpc.Call[Quota, rpc.None]{Path: "/v1/operators/quota", From: identity.Admin, Class: rpc.Control}
)

// OperatorUsage is what the catalog knows of an operator.
type OperatorUsage struct {
	ID    identity.ID `cbor:"1,keyasint"`
	Used  int64       `cbor:"2,keyasint"`
	Quota *int64      `cbor:"3,keyasint,omitempty"` // nil unless [SetQuota] has overruled the key's
	// Today is what it has stored with a term in its present day. Allowance is nil unless [SetQuota] has set one.
	Today     int64  `cbor:"75,keyasint,omitempty"`
	Allowance *int64 `cbor:"76,keyasint,omitempty"`
}

// OwnUsage is the answer to [ShowUsage].
type OwnUsage struct {
	Bytes int64 `cbor:"1,keyasint"`
	Quota int64 `cbor:"2,keyasint"` // zero for no limit
	// Today is what it has stored with a term in its present day, and Allowance the most that it may, or zero for no limit.
	Today     int64 `cbor:"75,keyasint,omitempty"`
	Allowance int64 `cbor:"76,keyasint,omitempty"`
	Removals  int64 `cbor:"77,keyasint,omitempty"` // how much of [RemovalQuota] it has used
}

// RemovalQuota is what an operator's removals may take beyond its quota: about 650 small versions under the default code, or four of the largest.
const RemovalQuota = 16 << 20

// Quota is the most bytes that an operator may store, or zero for no limit.
type Quota struct {
	Operator identity.ID `cbor:"1,keyasint"`
	Bytes    int64       `cbor:"2,keyasint"`
	// Temporary means that it is the operator's allowance: the most that it may store with a term in a day.
	Temporary bool `cbor:"75,keyasint,omitempty"`
}

// UsualAllowance is that of an operator for whom none has been set. With files of 30 days, it can then hold about its quota again.
func UsualAllowance(quota int64) int64 { return quota/30 + min(quota, 1) }
