package client

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// AwaitRepair waits while keepers repair some files, which a store would otherwise send and be charged for again. It promises
// nothing of them: it returns after the network's deadline at the latest, or after half of the time that ctx has left.
func (c *Client) AwaitRepair(ctx context.Context, cids []ContentID) {
	longest := time.Duration(c.trust().Set().Deadline)
	if deadline, ok := ctx.Deadline(); ok {
		longest = min(longest, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(WithoutRetries(ctx), longest)
	defer cancel()
	noticed := time.Now().Add(c.timing().limit) // Until then the keepers may not know what the caller has found.
	for _, cid := range cids {
		for damaged := false; ctx.Err() == nil; pause.For(ctx, c.timing().brief) {
			if report, err := c.QuickStat(ctx, cid); err == nil && report.State == api.FileRepairing {
				damaged = true
			} else if damaged || time.Now().After(noticed) {
				break
			}
		}
	}
}
