package members_test

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// An ordinary probe waits two beats, and so misses a slow host.
func TestAHostThatTurnsSlowWhileItsKeeperIsCutOffIsNotGone(t *testing.T) {
	turnSlowInACut(t, 3*time.Minute)
}

func TestAHostThatTurnsSlowAsItsKeeperIsCutOffIsNotGone(t *testing.T) { turnSlowInACut(t, 0) }

func turnSlowInACut(t *testing.T, after time.Duration) {
	simtest.Run(t, func(t *testing.T) {
		empty := rig.NewSwarmWith(t, settings.DefaultDeadline)
		for i, h := range empty.Hosts {
			empty.MoveTo(h, netip.AddrFrom4([4]byte{127, 0, byte(1 + i), 1}))
		}
		empty.AwaitGoodHosts()
		s := rig.StoreIn(empty)
		slow, prompt := s.Holders[0], s.Holders[1]
		var cut, late atomic.Bool
		front := s.PutFrontOn(slow) // It calls its host from the keeper's address, so it must play the cut itself.
		front.OnPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error {
			if cut.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		api.Echo.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) {
			if late.Load() {
				pause.For(ctx, 2*time.Minute)
			}
			return rpc.None{}, ctx.Err()
		})
		time.Sleep(s.Deadline.Grace())

		cut.Store(true)
		for _, h := range s.Holders[1:] {
			s.CutLink(simtest.Loopback, h.Source)
		}
		time.Sleep(after)
		late.Store(true)
		time.Sleep(15*time.Minute - after)
		if s.Standing(prompt) == api.Gone {
			t.Fatal("the cut alone has cost a host its seat")
		} else if s.Standing(slow) == api.Gone {
			t.Error("the slow host is gone")
		}
	})
}
