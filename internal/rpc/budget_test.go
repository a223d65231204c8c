package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// hangingCalls returns a function that begins a call, which lasts until the budget ends it.
func hangingCalls(t *testing.T, b *Budget) func(payer string) context.Context {
	return func(name string) context.Context {
		ctx, c, err := Payer{Budget: b, Name: name}.open(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(ctx, c.close)
		return ctx
	}
}

func TestABudgetEndsTheCallsOfWhoeverSitsOnMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hang := hangingCalls(t, NewBudget(4, 1<<20, time.Second))
		slow := hang("slow")
		time.Sleep(time.Millisecond)
		first, second := hang("tarpit"), hang("tarpit")
		hang("tarpit")

		began := time.Now()
		hang("prompt")
		if waited := time.Since(began); waited < time.Second || waited > 2*time.Second {
			t.Errorf("the fifth call waited %v", waited)
		}
		if slow.Err() != nil || !errors.Is(context.Cause(first), errEvicted) || second.Err() != nil {
			t.Errorf("the oldest call: %v; the tarpit's first: %v; its second: %v", slow.Err(), first.Err(), second.Err())
		}
	})
}

// B1290. A keeper sends all the pings of a tick at once.
func TestABurstOfCallsEndsStalledOnesAndSparesASlowPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room, burst, quick = 64, 560, 10 * time.Millisecond
		b := NewBudget(room, 1<<20, time.Second)
		hang := hangingCalls(t, b)
		slow := hang("slow")
		for i := range room - 1 {
			hang(fmt.Sprint("frozen ", i/9))
		}
		time.Sleep(2 * time.Second)

		began := time.Now()
		var calls sync.WaitGroup
		for i := range burst {
			calls.Go(func() {
				_, c, _ := Payer{Budget: b, Name: fmt.Sprint("prompt ", i)}.open(t.Context())
				time.Sleep(quick)
				c.close()
			})
		}
		if calls.Wait(); slow.Err() != nil || time.Since(began) > burst/(room*7/8)*quick {
			t.Errorf("the burst took %v; the slow peer's call: %v", time.Since(began), slow.Err())
		}
	})
}
