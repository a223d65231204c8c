package cli

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

// The most garbage, as a percentage of what is live. Go's own is 100.
const keeperGarbage, clientGarbage = 400, 100

// limitGarbage has a large heap collected sooner than Go would, until ctx ends. A keeper's is mostly the catalog, and
// that of a command is mostly its paths and its windows of bytes, which are never garbage.
func limitGarbage(ctx context.Context, mostPercent int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent, going := 0, true; going; going = pause.For(ctx, time.Second) {
		metrics.Read(live)
		if next := min(garbagePercent(live[0].Value.Uint64()), mostPercent); next != percent {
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
