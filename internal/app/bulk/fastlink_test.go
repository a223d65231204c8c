package bulk

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/client/fetch"
)

func TestARestoreOfSmallFilesWidensAsFarAsItsLinkAndItsMemoryBear(t *testing.T) {
	const roundTrips = 120 * time.Millisecond
	for _, c := range []struct {
		link              float64 // bytes a second
		size, least, most int
		nearby            bool
	}{
		{125e6, 64 << 10, 128, widestRestore, false},
		{125e6, 64 << 10, restoreWidth, restoreWidth, true},
		{2.5e6, 64 << 10, narrowest, restoreWidth + narrowest, false},
		{1250e6, smallFile, 2 * restoreWidth, restoreBudget / (2 * smallFile), false},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := &memory{}
			cid := m.add(strings.Repeat("x", c.size))
			var items []Item
			for i := range min(3*widestRestore, 100<<20/c.size) {
				items = append(items, Item{Path: fmt.Sprint(i), CID: cid})
			}
			var mu sync.Mutex
			inFlight, crowd := 0, 0
			add := func(n int) int {
				mu.Lock()
				defer mu.Unlock()
				inFlight += n
				crowd = max(crowd, inFlight)
				return inFlight
			}
			shared := sourceFunc(func(ctx context.Context, file client.Stored) (File, error) {
				time.Sleep(roundTrips / 2) // for the look-up
				if fetch.NoteSize(ctx, int64(c.size)); ctx.Err() != nil {
					return nil, ctx.Err()
				}
				defer add(-1)
				time.Sleep(roundTrips/2 + time.Duration(float64(add(1)*c.size)/c.link*float64(time.Second)))
				return m.Find(ctx, file)
			})
			check(t, (&Restore{Source: shared, Nearby: func() bool { return c.nearby }, Report: func(r Result) { check(t, r.Err) }}).Run(t.Context(), items, t.TempDir()))
			if crowd < c.least || crowd > c.most {
				t.Errorf("at %v bytes a second, %d fetches were in flight at most", c.link, crowd)
			}
		})
	}
}
