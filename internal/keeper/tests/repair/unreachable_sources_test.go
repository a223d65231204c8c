package repair_test

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestHostsThatOnlyCannotReadFromEachOtherLoseNothing(t *testing.T) {
	t.Parallel()
	for name, hang := range map[string]bool{"reads are refused": false, "reads hang": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			s.AwaitWhole(s.Put(1000))
			time.Sleep(2 * s.Deadline.Grace())
			var blocked atomic.Bool
			for i, h := range s.HostsBut() {
				h.Stop()
				h.Source = netip.AddrFrom4([4]byte{127, 0, byte(i + 1), 1})
				s.PutFrontOn(s.Start(h)).OnRead(func(ctx context.Context, from rpc.Caller) error {
					if from.IP == simtest.Loopback {
						return nil
					}
					if blocked.Store(true); hang {
						<-ctx.Done()
					}
					return errors.New("blocked")
				})
			}
			for began := time.Now(); time.Since(began) < 3*rig.TrueDeadline; time.Sleep(time.Minute) {
				status := s.AnyStatus()
				if status.SlotsLost > 0 {
					t.Fatalf("%d slots count as lost after %v", status.SlotsLost, time.Since(began))
				}
				for _, h := range s.HostsBut() {
					if s.Standing(h) == api.Gone {
						t.Fatalf("a host is gone after %v", time.Since(began))
					}
				}
			}
			if !blocked.Load() {
				t.Error("no host tried to read from another")
			}
		})
	}
}
