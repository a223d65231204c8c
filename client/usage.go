package client

import (
	"context"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// QuotaUsage is how much an operator has stored, and may store. Its JSON is what `holdfast usage` prints.
type QuotaUsage struct {
	Bytes int64 `json:"bytes"` // as a quota counts them: before redundancy, and with each file's padding
	Quota int64 `json:"quota"` // zero for no limit
	// Today is what it has stored with a term in its present day, and Allowance the most that it may, or zero for no limit.
	Today     int64 `json:"temporary_today,omitempty"`
	Allowance int64 `json:"temporary_allowance,omitempty"`
}

// Usage returns what this config's operator has been charged for, which includes every store that was acknowledged before the call.
func (c *Client) Usage(ctx context.Context) (QuotaUsage, error) {
	if !c.parts().Core.IsOperator() {
		return QuotaUsage{}, rpc.Errorf(Denied, "this config has no operator's key, and so no quota")
	}
	usage, err := c.parts().Names.Usage(ctx)
	return QuotaUsage{usage.Bytes, usage.Quota, usage.Today, usage.Allowance}, err
}
