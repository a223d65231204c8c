package upload

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/client/errs"
)

// Otherwise the last of many stores would wait for all the others to fail, when the fault is the swarm's.
func TestTurnsThatDoNotHelpEndTheLineAndNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := newUplink()
		line := func(outcome error) int64 {
			var turns atomic.Int64
			var stores sync.WaitGroup
			for range 50 {
				stores.Go(func() {
					err := u.inTurn(t.Context(), errQueued, func() error {
						turns.Add(1)
						time.Sleep(time.Minute)
						return outcome
					})
					if (err == nil) != (outcome == nil) {
						t.Errorf("got %v from turns that give %v", err, outcome)
					}
				})
			}
			stores.Wait()
			return turns.Load()
		}
		if turns := line(errs.ErrNoAnswer); turns != maxFailedTurns {
			t.Errorf("%d turns failed", turns)
		}
		line(nil)
	})
}
