package cli

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

// limitGarbage has a keeper collect garbage sooner than Go would, until ctx ends. Its heap is mostly the catalog, which is never garbage.
func limitGarbage(ctx context.Context) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent, going := 0, true; going; going = pause.For(ctx, time.Second) {
		metrics.Read(live)
		if next := garbagePercent(live[0].Value.Uint64()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// garbagePercent allows half as much again as is live, but only 600 MiB once that is over a gigabyte. That keeps a member under
// 4 GiB in the target's storm. It never goes under a quarter, or collecting would take a larger keeper's processor.
// A small heap may have 64 MiB, up to four times itself: each collection also empties the pools of buffers.
func garbagePercent(live uint64) int {
	percentFor := func(garbage uint64) uint64 { return 100 * garbage / max(1, live) }
	return int(max(25, min(50, percentFor(600<<20)), min(400, percentFor(64<<20))))
}
