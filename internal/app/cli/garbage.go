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
func garbagePercent(live uint64) int { return int(min(50, max(25, 100*(600<<20)/max(1, live)))) }
