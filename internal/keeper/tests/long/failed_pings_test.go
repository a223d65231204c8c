package long_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A ping that is refused must not make the wait for another count as downtime, nor one that is
// lost look like a grace of silence.
func TestASlowHostIsNotGoneWhenAFewOfItsPingsFail(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(context.Context){
		"they are refused": func(context.Context) {},
		"they are lost":    func(ctx context.Context) { <-ctx.Done() },
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := rig.NewSwarmWith(t, settings.DefaultDeadline)
				slow, delay := s.AwaitWhole(s.Put(1000))[0], s.Deadline.Grace()*7/10
				time.Sleep(2 * s.Deadline.Grace()) // for the group to be sealed
				front := s.PutFrontOn(slow)
				front.Proxy.Behave(liar.Conduct{Delay: delay})
				var pings atomic.Int64
				front.OnPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error {
					if pings.Add(1)%7 == 0 {
						fail(ctx)
						return context.Canceled
					}
					pause.For(ctx, delay)
					return ctx.Err()
				})
				var robbed error
				for began := time.Now(); robbed == nil && time.Since(began) < 100*s.Deadline.Grace(); time.Sleep(s.Deadline.Beat()) {
					if s.Standing(slow) == api.Gone {
						robbed = fmt.Errorf("the host is gone after %v", time.Since(began))
					}
				}
				if robbed != nil {
					t.Error(robbed)
				}
			})
		})
	}
}
