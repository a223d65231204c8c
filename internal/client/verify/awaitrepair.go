package verify

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// AwaitRepair waits while keepers repair some files, for the network's deadline or half of ctx's time at most.
func (vf *Verifier) AwaitRepair(ctx context.Context, cids []slot.ContentID) {
	longest := time.Duration(vf.core.Trust().Set().Deadline)
	if deadline, ok := ctx.Deadline(); ok {
		longest = min(longest, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(core.WithoutRetries(ctx), longest)
	defer cancel()
	noticed := time.Now().Add(vf.core.Timing().Limit) // Until then the keepers may not know what the caller has found.
	for _, cid := range cids {
		for damaged := false; ctx.Err() == nil; pause.For(ctx, vf.core.Timing().Brief) {
			if report, err := vf.QuickStat(ctx, cid); err == nil && report.State == api.FileRepairing {
				damaged = true
			} else if damaged || time.Now().After(noticed) {
				break
			}
		}
	}
}
