//go:build raceoverlay

package simtest

import (
	"sync"
	"testing"
	"time"
)

// Without the patch that `make race` applies to Go's runtime, this crashes the race detector.
func TestManyGoroutinesCanFireExpiredTimersAtOnce(t *testing.T) {
	Run(t, func(t *testing.T) {
		began := time.Now()
		var all sync.WaitGroup
		for range 16 {
			all.Go(func() {
				for range 20_000 {
					<-time.After(0)
				}
			})
		}
		if all.Wait(); time.Since(began) != 0 {
			t.Errorf("timers that had expired took %v", time.Since(began))
		}
	})
}
