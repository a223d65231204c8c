package witnesses_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAHostThatStayedThroughAnOutageDoesNotBecomeTheOnlyWitness(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 6, 7)
		stayed := s.SpareHosts(s.Holders(s.Put(10)))[0]
		away := s.HostsBut(stayed)
		rig.Stop(away...)
		s.Await("the hosts to be gone", func() bool {
			return !slices.ContainsFunc(away, func(h *rig.Node) bool { return s.Standing(h) != api.Gone })
		})
		proved := make(chan struct{}) // Until then they answer pings, and are still gone.
		for _, h := range away {
			s.Start(h)
			s.PutFrontOn(h).OnRead(func(ctx context.Context, _ rpc.Caller) error {
				select {
				case <-proved:
				case <-ctx.Done():
				}
				return ctx.Err()
			})
		}
		s.AwaitSure()
		time.Sleep(4 * s.Deadline.Beat())
		stayed.Stop()
		close(proved)
		time.Sleep(3 * s.Deadline.Grace())
		s.AwaitSure()
		s.Put(10)
	})
}
