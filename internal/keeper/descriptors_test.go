package keeper_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// etcd stops for good at the first file that it cannot open.
func TestCallersCannotUseUpAKeepersDescriptors(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const limit = 512
		s := newSwarm(t)
		s.keeper.stop()
		s.keeper.openFiles = limit
		s.start(s.keeper)

		var open atomic.Int32
		for range limit {
			conn, err := rpctest.Dial(t)(t.Context(), "tcp", s.keeper.addr)
			s.must(err)
			defer conn.Close()
			open.Add(1)
			go func(conn net.Conn) {
				_, _ = conn.Read(make([]byte, 1)) // It returns when the keeper hangs up.
				open.Add(-1)
			}(conn)
		}
		if time.Sleep(time.Second); open.Load() > limit/2 {
			t.Errorf("callers hold %d of its %d descriptors", open.Load(), limit)
		}
		s.awaitWhole(s.put(1000))
	})
}
