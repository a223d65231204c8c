package keeper_test

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestHostsThatOnlyCannotReadFromEachOtherLoseNothing(t *testing.T) {
	t.Parallel()
	for name, hang := range map[string]bool{"reads are refused": false, "reads hang": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			s.awaitWhole(s.put(1000))
			time.Sleep(2 * s.deadline.Grace())
			var blocked atomic.Bool
			for i, h := range s.hostsBut() {
				h.stop()
				h.source = netip.AddrFrom4([4]byte{127, 0, byte(i + 1), 1})
				s.putFrontOn(s.start(h)).onRead(func(ctx context.Context, from rpc.Caller) error {
					if from.IP == simtest.Loopback {
						return nil
					}
					if blocked.Store(true); hang {
						<-ctx.Done()
					}
					return errors.New("blocked")
				})
			}
			for began := time.Now(); time.Since(began) < 3*trueDeadline; time.Sleep(time.Minute) {
				status := s.anyStatus()
				if status.SlotsLost > 0 {
					t.Fatalf("%d slots count as lost after %v", status.SlotsLost, time.Since(began))
				}
				for _, h := range s.hostsBut() {
					if s.standing(h) == api.Gone {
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
