package host

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A rush of joins makes keepers slow. Hosts must not answer that with more joins.
func TestSlowKeepersGetFewJoins(t *testing.T) {
	for name, c := range map[string]struct {
		takes, watch time.Duration
		most         int32
	}{
		"an answer that takes 3 s": {3 * time.Second, 15 * time.Second, 1},
		"no answer":                {time.Hour, 20 * time.Minute, 110},
		"an answer, but no ping":   {0, 20 * time.Minute, 20},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			r := newRig(t, 30*time.Minute)
			r.stop()
			var joins atomic.Int32
			keepers := []*rpctest.Node{r.keeperNode}
			for range 7 {
				keepers = append(keepers, rpctest.Start(t, r.network.Keeper()))
			}
			for _, keeper := range keepers {
				r.cfg.Keepers = append(r.cfg.Keepers, keeper.Peer)
				api.Join.Handle(keeper.Server, func(ctx context.Context, _ rpc.Caller, _ api.JoinRequest) (api.Welcome, error) {
					joins.Add(1)
					pause.For(ctx, c.takes)
					return api.Welcome{Set: r.set}, ctx.Err()
				})
			}
			r.start(disktest.New())
			time.Sleep(c.watch)
			if n := joins.Load(); n == 0 || n > c.most {
				t.Errorf("%d joins in %v, want 1 to %d", n, c.watch, c.most)
			}
		})
	}
}
