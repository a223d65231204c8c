package rpc_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Each host has an address of its own, calls once, and leaves its connection open.
func TestIdleConnectionsOfManyAddressesCutNoCallOff(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const conns, hosts, calls = 100, 300, 4
		c, commit := newCrowd(t, 1, conns), rpc.Call[rpc.None, rpc.None]{Path: "/commit"}
		commit.Handle(c.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) {
			pause.For(ctx, time.Minute)
			return rpc.None{}, ctx.Err()
		})
		var committing sync.WaitGroup
		defer committing.Wait()
		operator := rpctest.Client(t, c.network.Operator())
		for range calls {
			committing.Go(func() {
				if _, err := commit.Do(t.Context(), operator, c.Peer, rpc.None{}); err != nil {
					t.Errorf("the operator's call: %v", err)
				}
			})
		}
		for i := range hosts {
			time.Sleep(100 * time.Millisecond)
			if _, err := whoami.Do(t.Context(), c.reader(1+i%250), c.Peer, rpc.None{}); err != nil {
				t.Errorf("host %d: %v", i, err)
			}
		}
	})
}
