package names

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/client/core"
)

// B5048
func TestAReadSharesTheFailureOnlyOfOneThatWaitedAsLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bounded, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		byPatience := []context.Context{core.WithoutRetries(bounded), t.Context(), bounded}
		for i, loader := range byPatience {
			for j, waiter := range byPatience {
				var c cache[int, string]
				go c.get(loader, 1, func() (string, int, error) {
					time.Sleep(time.Second)
					return "", 0, errors.New("the link is down")
				})
				synctest.Wait()
				_, err := c.get(waiter, 1, func() (string, int, error) { return "found", 0, nil })
				if (err != nil) != (j <= i) {
					t.Errorf("a read of patience %d behind one of patience %d gave %v", j, i, err)
				}
			}
		}
	})
}
