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
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// crowdBehind restores 20 files over a thin link, which takes them 100 s. While there are fetches, its
// router delays a keeper's answer by queue. The keeper is paused for away at the start, and others fill the link for busy.
// It returns an error if more were in flight than the link bears.
func crowdBehind(t *testing.T, queue, timeout, away, busy time.Duration) error {
	const files, roundTrip, each = 20, 20 * time.Millisecond, 10 * time.Second
	m, began := &memory{}, time.Now()
	var items []Item
	for i := range files {
		items = append(items, Item{Path: fmt.Sprint(i), CID: m.add("content")})
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var inFlight atomic.Int64
	var crowded atomic.Bool
	job := &Restore{
		Source: sourceFunc(func(ctx context.Context, file client.Stored) (File, error) {
			if inFlight.Add(1) > narrowest {
				crowded.Store(true)
			}
			defer inFlight.Add(-1)
			pause.For(ctx, each)
			return m.Find(ctx, file)
		}),
		Received: func() int64 { return int64(time.Since(began).Seconds()) * thinLinkRate },
		Echo: func(ctx context.Context) error {
			if pause.For(ctx, max(away-time.Since(began), 0)+roundTrip); inFlight.Load() > 0 || time.Since(began) < busy {
				pause.For(ctx, queue)
			}
			return ctx.Err()
		},
		Report: func(r Result) { check(t, r.Err) },
	}
	if check(t, job.Run(ctx, items, t.TempDir())); crowded.Load() {
		return fmt.Errorf("with a queue of %v and a timeout of %v, more than %d fetches shared a link that was full", queue, timeout, narrowest)
	}
	return nil
}

func TestARestoreStaysNarrowBehindAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { check(t, crowdBehind(t, 150*time.Millisecond, time.Hour, 0, 0)) })
}

func TestARestoreThatGetsOnStaysNarrowUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { check(t, crowdBehind(t, 2*promptAnswer, 2*time.Minute, 0, 0)) })
}

func TestARestoreStaysNarrowThoughItsFirstAnswerWasLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		check(t, crowdBehind(t, 150*time.Millisecond, time.Hour, 2*time.Second, 0))
	})
}

func TestARestoreStaysNarrowThoughItsLinkWasBusyAtFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		knownbug.Shows(t, "B767", crowdBehind(t, 150*time.Millisecond, time.Hour, 0, 2*time.Second))
	})
}
