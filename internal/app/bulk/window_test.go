package bulk

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestWindowFollowsTheLink(t *testing.T) {
	for name, c := range map[string]struct {
		each     time.Duration // that one store takes of the link
		min, max int
	}{
		"fast": {time.Millisecond, widest, widest},
		"slow": {time.Second, narrowest, 5},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWindow(t.Context(), new(Progress))
			var sharing atomic.Int64
			each(make([]int, 500), widest, func(int) {
				_ = w.through(0, func() error {
					time.Sleep(time.Second/2 + c.each*time.Duration(sharing.Add(1)))
					sharing.Add(-1)
					return nil
				})
			})
			if w.width < c.min || w.width > c.max {
				t.Errorf("a %s link ended with %d stores in flight", name, w.width)
			}
		})
	}
}

func TestWindowGivesUpOnlyOnASwarmThatTakesNothing(t *testing.T) {
	busy := rpc.Errorf(rpc.Busy, "too few hosts")
	for name, c := range map[string]struct {
		outcome func(n int64) error
		tried   int64
	}{
		"all are refused":    {func(int64) error { return busy }, maxRefusals},
		"all are unreadable": {func(int64) error { return errors.New("permission denied") }, 500},
		"some are refused": {func(n int64) error {
			if n%4 == 0 {
				return nil
			}
			return busy
		}, 500},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := newWindow(t.Context(), new(Progress))
			var tried atomic.Int64
			each(make([]int, 500), widest, func(int) {
				var n int64
				err := w.through(0, func() error {
					n = tried.Add(1)
					time.Sleep(3*time.Second + time.Duration(n))
					return c.outcome(n)
				})
				if n == 0 && !errors.Is(err, busy) {
					t.Errorf("%s: a file that was not tried gave %v", name, err)
				}
			})
			if tried.Load() != c.tried {
				t.Errorf("%s: %d were tried, want %d", name, tried.Load(), c.tried)
			}
		})
	}
}

func TestStoresThatASilentHostHoldsUpLeaveTheWindowToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := newWindow(t.Context(), new(Progress)), time.Now()
		var started, heldUp atomic.Int64
		w.heldUp = func() int { return int(heldUp.Load()) }
		each(make([]int, 100), widest, func(int) {
			_ = w.through(0, func() error {
				n := started.Add(1)
				if time.Sleep(time.Second); n <= firstWidth {
					heldUp.Add(1)
					time.Sleep(30 * time.Second)
					heldUp.Add(-1)
				} else if time.Since(began) > 10*time.Second {
					t.Errorf("store %d ended after %v", n, time.Since(began))
				}
				return nil
			})
		})
	})
}
