package rpc

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestABudgetEndsTheCallsOfWhoeverSitsOnMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBudget(4, 1<<20, time.Second)
		hang := func(name string) context.Context {
			ctx, c, err := Payer{b, name}.open(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			context.AfterFunc(ctx, c.close)
			return ctx
		}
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
