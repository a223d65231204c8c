package bulk

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// A look-up takes ten seconds to fail. The keeper is back a second later, with eight to spare.
func TestARestoreUsesTheLastSecondsOfItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, back := &memory{}, time.Now().Add(11*time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 19*time.Second)
		defer cancel()
		pausedKeeper := sourceFunc(func(ctx context.Context, file client.Stored) (File, error) {
			if wait := time.Until(back); wait > 10*time.Second {
				time.Sleep(10 * time.Second)
				return nil, client.ErrNoKeeper
			}
			time.Sleep(time.Until(back))
			return m.Find(ctx, file)
		})
		items := []Item{{Path: "a", CID: m.add("a")}}
		var failed error
		check(t, (&Restore{Source: pausedKeeper, Report: func(r Result) { failed = r.Err }}).Run(ctx, items, t.TempDir()))
		check(t, failed)
	})
}
