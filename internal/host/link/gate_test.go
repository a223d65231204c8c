package link

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

const shareBytes = 100_000

// A sender fills its window before the pacer has a say, so windows that are opened together are a queue in the modem.
func TestRebuildsOpenTheirWindowsAtTheLinksPace(t *testing.T) {
	const limit, streams = 2 * mbit, 16
	simulate(t, limit, limit, func(t *testing.T, tr *sender) {
		began := time.Now()
		for range streams {
			if _, err := tr.Admit(tr.ctx, rpc.Repair, shareBytes); err != nil {
				t.Fatal(err)
			}
		}
		within(t, "the share that the windows take", (streams-1)*(minWindow+readAhead)/time.Since(began).Seconds()/limit, 0.9, 1)
		began = time.Now()
		if _, err := tr.Admit(tr.ctx, rpc.Read, shareBytes); err != nil || time.Since(began) > 0 {
			t.Errorf("a read waited for %v (%v)", time.Since(began), err)
		}
	})
}

// rebuild asks for shares as fast as it is let, from helpers that each send at some rate. It returns the number under way.
func (tr *sender) rebuild(rate float64) *atomic.Int64 {
	piece, streams := tr.Link.down.piece(), new(atomic.Int64)
	receive := func(done func()) {
		defer done()
		defer streams.Add(-1)
		call, began := tr.Call(), time.Now()
		for got := 0; got < shareBytes && call.Receive(tr.ctx, rpc.Repair, piece) == nil; got += piece {
			tr.down[rpc.Repair].Add(int64(piece))
			time.Sleep(time.Duration(float64(got)/rate*float64(time.Second)) - time.Since(began))
		}
	}
	tr.streams.Go(func() {
		for tr.ctx.Err() == nil {
			if done, err := tr.Admit(tr.ctx, rpc.Repair, shareBytes); err == nil {
				streams.Add(1)
				tr.streams.Go(func() { receive(done) })
			}
		}
	})
	return streams
}

func TestARebuildAsksJustEnoughHelpersToFillItsLink(t *testing.T) {
	const limit = 2 * mbit
	for _, rate := range []float64{limit / 40, limit / 20, limit / 8} {
		simulate(t, limit, limit, func(t *testing.T, tr *sender) {
			streams, offered := tr.rebuild(rate), 0.0
			time.Sleep(time.Minute)
			for range 100 {
				time.Sleep(time.Second / 3)
				offered += float64(streams.Load()) * rate / limit / 100
			}
			within(t, "what the helpers offer", offered, 0.8, 1.15)
			within(t, "what is received", sharesOf(&tr.down, limit, time.Minute)[rpc.Repair], 0.85, 1)
		})
	}
}

func TestStoresDoNotKeepARebuildFromAsking(t *testing.T) {
	const limit = 2 * mbit
	simulate(t, limit, limit, func(t *testing.T, tr *sender) {
		tr.receive(rpc.Store, 8)
		tr.rebuild(limit / 20)
		time.Sleep(time.Minute)
		within(t, "the share of repair", sharesOf(&tr.down, limit, time.Minute)[rpc.Repair], 0.65, 0.8)
	})
}

func TestARequestThatGivesUpLetsTheNextOut(t *testing.T) {
	simulate(t, 2*mbit, 2*mbit, func(t *testing.T, tr *sender) {
		short, cancel := context.WithTimeout(tr.ctx, time.Millisecond)
		defer cancel()
		for i, ctx := range []context.Context{tr.ctx, short, tr.ctx} {
			if _, err := tr.Admit(ctx, rpc.Repair, shareBytes); errors.Is(err, context.DeadlineExceeded) != (ctx == short) {
				t.Errorf("request %d got %v", i, err)
			}
		}
	})
}
