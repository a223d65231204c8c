package cli

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

// limitGarbage has a large heap collected sooner than Go would, until ctx ends. A keeper's is mostly the catalog, and
// that of a command is mostly its paths and its windows of bytes, which are never garbage.
func limitGarbage(ctx context.Context, percentFor func(live uint64) int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent, going := 0, true; going; going = pause.For(ctx, time.Second/4) {
		metrics.Read(live)
		if next := percentFor(live[0].Value.Uint64()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// clientGarbage keeps a command whose windows are full, at about 180 MiB, under the 291 of docs/performance.md. Those are
// reused, so collections are few. A larger heap is a name's paths, and is treated as a keeper's.
func clientGarbage(live uint64) int {
	if live > 256<<20 {
		return garbagePercent(live)
	}
	return int(max(25, min(100, 100*(48<<20)/max(1, live))))
}

// garbagePercent allows half as much again as is live, but only 600 MiB once that is over a gigabyte. That keeps a member under
// 4 GiB in the target's storm. It never goes under a quarter, or collecting would take a larger keeper's processor.
// A small heap may have 64 MiB, up to four times itself: each collection also empties the pools of buffers.
func garbagePercent(live uint64) int {
	percentFor := func(garbage uint64) uint64 { return 100 * garbage / max(1, live) }
	return int(max(25, min(50, percentFor(600<<20)), min(400, percentFor(64<<20))))
}
