package members_test

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestPingsToFrozenHostsKeepNoViewAlive(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const hosts = 20
		s := keepertest.Empty(t)
		nodetest.Check(t, s.Base.Catalog.NewGeneration(t.Context(), false))
		s.Members.Look()
		var open atomic.Int32
		var views []weak.Pointer[view.Host]
		for range hosts {
			_, server := s.AddHost()
			api.PingForMark.Handle(server, func(ctx context.Context, _ rpc.Caller, _ api.PingRequest) (api.PingReply, error) {
				open.Add(1)
				defer open.Add(-1)
				<-ctx.Done()
				return api.PingReply{}, ctx.Err()
			})
			v := s.Members.Look()
			views = append(views, weak.Make(&v.Hosts[0]))
			s.Members.Tick(v)
			time.Sleep(s.Base.Deadline.IdleTick())
		}
		runtime.GC()
		alive := 0
		for _, v := range views {
			if v.Value() != nil {
				alive++
			}
		}
		if alive > 2 || open.Load() < hosts {
			t.Errorf("%d views are alive while %d pings are open to %d frozen hosts", alive, open.Load(), hosts)
		}
	})
}
