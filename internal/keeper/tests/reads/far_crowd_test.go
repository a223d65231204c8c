package reads_test

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The readers share one slow path, so they take every turn of a host and leave its link nearly idle.
func TestACrowdOnASlowPathCostsNoHonestHostItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.Deadline(2*time.Minute))
		f := s.Put(4 << 20)
		holders := s.AwaitWhole(f)
		for _, h := range holders {
			h.Stop()
			h.Link = 12_500_000
			s.Start(h)
		}
		s.AwaitAllWell(f)
		campus := simtest.Sockets(t, netip.AddrFrom4([4]byte{127, 0, 9, 1}))
		simtest.Network(t).Cap(campus.IP(), 1_000_000)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Duration(s.Deadline))
		var crowd sync.WaitGroup
		for range 280 {
			reader := s.ClientWith(s.Network.Operator(), nil, client.WithDialer(campus.Dial))
			crowd.Go(func() {
				for ctx.Err() == nil {
					_ = reader.Get(ctx, f.Cid, io.Discard)
					time.Sleep(time.Second)
				}
			})
		}
		var robbed error
		for began := time.Now(); ctx.Err() == nil && robbed == nil; time.Sleep(time.Second) {
			for _, h := range s.SpareHosts(holders) {
				if len(s.ShelvesOn(h)) > 0 {
					robbed = errors.New("a shelf is moved after " + time.Since(began).String())
				}
			}
		}
		cancel()
		crowd.Wait()
		knownbug.Shows(t, "B5013", robbed)
	})
}
