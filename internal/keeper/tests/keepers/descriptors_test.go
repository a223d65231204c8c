package keepers_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// etcd stops for good at the first file that it cannot open.
func TestCallersCannotUseUpAKeepersDescriptors(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const limit = 512
		s := rig.NewSwarm(t)
		s.Keeper.Stop()
		s.Keeper.OpenFiles = limit
		run, counted := s.Keeper.Run, &countingListener{}
		s.Keeper.Run = func(ctx context.Context, l net.Listener) error {
			counted.Listener = l
			return run(ctx, counted)
		}
		s.Start(s.Keeper)

		for range limit {
			conn, err := rpctest.Dial(t)(t.Context(), "tcp", s.Keeper.Addr)
			s.Must(err)
			defer conn.Close()
		}
		// A keeper accepts slowly while its process is busy, as with other tests. Until then a caller has no descriptor.
		s.Await("the callers to be accepted", func() bool { return counted.accepted.Load() >= limit })
		if most := counted.mostOpen.Load(); most > limit/2 {
			t.Errorf("callers have held %d of its %d descriptors", most, limit)
		}
		s.AwaitWhole(s.Put(1000))
	})
}

type countingListener struct {
	net.Listener
	accepted, open, mostOpen atomic.Int32
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mostOpen.Store(max(l.mostOpen.Load(), l.open.Add(1)))
	l.accepted.Add(1)
	return &countedConn{conn, sync.OnceFunc(func() { l.open.Add(-1) })}, nil
}

type countedConn struct {
	net.Conn
	uncount func()
}

func (c *countedConn) Close() error {
	c.uncount()
	return c.Conn.Close()
}
