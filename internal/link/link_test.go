package link

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
)

func TestStreamsShareTheLimitAndControlNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, piece = 1_000_000, 10_000
		l := New(rate, 0)
		ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		var sent [4]int
		var streams sync.WaitGroup
		for i := range sent {
			streams.Go(func() {
				for l.Send(ctx, wire.Repair, piece) == nil {
					sent[i] += piece
				}
			})
		}
		time.Sleep(time.Second)
		began := time.Now()
		if l.Send(ctx, wire.Control, piece) != nil || l.Receive(ctx, wire.Read, rate) != nil || time.Since(began) > 0 {
			t.Error("control traffic, or the unlimited direction, had to wait")
		}
		streams.Wait()
		for i, n := range sent {
			if share := 10 * rate / len(sent); n < share*98/100 || n > share*102/100 {
				t.Errorf("stream %d sent %d bytes, want about %d", i, n, share)
			}
		}
	})
}
