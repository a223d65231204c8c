package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAStoreIsRefusedAtOnceBehindAQueueThatIsLongOrStands(t *testing.T) {
	for _, c := range []struct {
		ahead  int
		stood  time.Duration
		waited time.Duration
	}{{mostWaiting - 1, 0, time.Minute}, {mostWaiting, 0, 0}, {1, 2 * standingAfter, 0}} {
		synctest.Test(t, func(t *testing.T) {
			uploads := &turns{taken: make(chan struct{}, 1), sheds: true}
			uploads.taken <- struct{}{}
			for range c.ahead {
				go uploads.take(t.Context(), time.Minute)
			}
			time.Sleep(c.stood)
			synctest.Wait()
			if began := time.Now(); uploads.take(t.Context(), time.Minute) || time.Since(began) != c.waited {
				t.Errorf("%+v: it waited %v", c, time.Since(began))
			}
			time.Sleep(2 * time.Minute)
			if <-uploads.taken; !uploads.take(t.Context(), time.Minute) {
				t.Errorf("%+v: no turn once the queue has gone", c)
			}
		})
	}
}
