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
)

func TestARestoreOfSmallFilesWidensAsFarAsItsLinkBears(t *testing.T) {
	const size, roundTrips = 64 << 10, 120 * time.Millisecond
	for _, c := range []struct {
		link        float64 // bytes a second
		least, most int
	}{{125e6, widestRestore, widestRestore}, {2.5e6, narrowest, restoreWidth + narrowest}} {
		synctest.Test(t, func(t *testing.T) {
			m := &memory{}
			cid := m.add(strings.Repeat("x", size))
			var items []Item
			for i := range 3 * widestRestore {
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
				defer add(-1)
				time.Sleep(roundTrips + time.Duration(float64(add(1)*size)/c.link*float64(time.Second)))
				return m.Find(ctx, file)
			})
			check(t, (&Restore{Source: shared, Report: func(r Result) { check(t, r.Err) }}).Run(t.Context(), items, t.TempDir()))
			if crowd < c.least || crowd > c.most {
				t.Errorf("at %v bytes a second, %d fetches were in flight at most", c.link, crowd)
			}
		})
	}
}
