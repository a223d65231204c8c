package bulk

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

func TestARestoreHasFewFetchesInFlightOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &memory{}
		var items []Item
		for i := range 4 * restoreWidth {
			items = append(items, Item{Path: fmt.Sprint(i), CID: m.add("content")})
		}
		var begun, inFlight, crowd atomic.Int64
		shared := sourceFunc(func(ctx context.Context, file client.Stored) (File, error) {
			sharing := inFlight.Add(1)
			defer inFlight.Add(-1)
			if begun.Add(1) == int64(len(items)) {
				crowd.Store(sharing)
			}
			time.Sleep(time.Duration(sharing) * slow)
			return m.Find(ctx, file)
		})
		check(t, (&Restore{Source: shared, Report: func(Result) {}}).Run(t.Context(), items, t.TempDir()))
		var broken error
		if crowd.Load() > narrowest {
			broken = fmt.Errorf("the last fetch began as one of %d", crowd.Load())
		}
		knownbug.Shows(t, "B431", broken)
	})
}
