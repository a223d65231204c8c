package bulk

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// restoreOver restores files that take as long as wait says, and returns how many fetches were in flight at most.
// A link brings some bytes a second while there are any.
func restoreOver(t *testing.T, link int64, wait func(sharing int64) time.Duration) (crowd int64) {
	m := &memory{}
	var items []Item
	for i := range 3 * restoreWidth {
		items = append(items, Item{Path: fmt.Sprint(i), CID: m.add("content")})
	}
	var inFlight atomic.Int64
	crowds := make(chan int64, len(items))
	shared := sourceFunc(func(ctx context.Context, file client.Stored) (File, error) {
		sharing := inFlight.Add(1)
		defer inFlight.Add(-1)
		crowds <- sharing
		time.Sleep(wait(sharing))
		return m.Find(ctx, file)
	})
	began := time.Now()
	received := func() int64 { return int64(time.Since(began).Seconds() * float64(link)) }
	check(t, (&Restore{Source: shared, Received: received, Report: func(Result) {}}).Run(t.Context(), items, t.TempDir()))
	for range items {
		crowd = max(crowd, <-crowds)
	}
	return crowd
}

const thinLinkRate = 250e3 / 8

func TestARestoreHasFewFetchesInFlightOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if crowd := restoreOver(t, thinLinkRate, func(sharing int64) time.Duration { return time.Duration(sharing) * slow }); crowd > narrowest {
			t.Errorf("a fetch began as one of %d", crowd)
		}
	})
}

func TestARestoreWidensWhenItsLinkIsNotWhatItWaitsFor(t *testing.T) {
	for name, c := range map[string]struct {
		link int64
		each time.Duration
	}{
		"large files on a fast link": {10e6, time.Minute},
		"tiny files from far away":   {thinLinkRate, time.Second / 2},
		"silent hosts":               {0, time.Minute},
		"hosts that trickle":         {thinLinkRate, 20 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			if crowd := restoreOver(t, c.link, func(int64) time.Duration { return c.each }); crowd != restoreWidth {
				t.Errorf("%s: %d fetches were in flight at most", name, crowd)
			}
		})
	}
}
