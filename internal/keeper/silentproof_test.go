package keeper_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1662. A store with no deadline has half a minute's patience, and the keeper waits as long for a first proof.
func TestAHostThatGoesSilentBeforeItsFirstProofFailsNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		var silent atomic.Pointer[node]
		for _, h := range s.hostsBut() {
			hang := func(ctx context.Context) error {
				if silent.Load() == h {
					<-ctx.Done()
				}
				return ctx.Err()
			}
			front := s.putFrontOn(h)
			front.onPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error { return hang(ctx) })
			api.Echo.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) { return rpc.None{}, hang(ctx) })
			api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				if silent.CompareAndSwap(nil, h); hang(ctx) != nil {
					return api.Answer{}, ctx.Err()
				}
				return api.Prove.Do(ctx, front.client, front.real, c)
			})
		}
		time.Sleep(s.deadline.Grace())
		began := time.Now()
		_, err := s.client.Put(t.Context(), bytes.NewReader(random(1000)), 1000)
		if silent.Load() == nil {
			t.Fatal("no host was asked for a proof")
		}
		t.Logf("the store took %v", time.Since(began))
		s.must(err)
	})
}
