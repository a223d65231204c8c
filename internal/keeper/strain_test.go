package keeper_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2161. A gateway or a front has up to 64 uploads at once.
func TestOneBusyClientIsNotTakenForAFloodWhileTheKeepersLinkLags(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const writers, size = 64, 600 << 10
		s := newSwarmWith(t, settings.DefaultDeadline)
		var lag atomic.Int64
		for _, h := range s.hosts {
			f := s.putFrontOn(h)
			for _, call := range []rpc.Call[api.PingRequest, api.PingReply]{api.Ping, api.PingForMark} {
				call.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
					time.Sleep(time.Duration(lag.Load()))
					reply, err := call.Do(ctx, f.client, f.real, req)
					reply.Up, reply.Down = 20e6/8, 20e6/8
					return reply, err
				})
			}
		}
		storeAll := func() time.Duration {
			time.Sleep(time.Minute)
			began := time.Now()
			var storing sync.WaitGroup
			for range writers {
				storing.Go(func() {
					if _, err := s.client.Put(t.Context(), bytes.NewReader(random(size)), size); err != nil {
						t.Error(err)
					}
				})
			}
			storing.Wait()
			return time.Since(began)
		}
		calm := storeAll()
		lag.Store(int64(80 * time.Millisecond))
		if took := storeAll(); took > 2*calm {
			t.Errorf("the stores took %v, and %v before", took, calm)
		}
	})
}
