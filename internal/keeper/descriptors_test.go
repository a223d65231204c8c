package keeper_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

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
		run, counted := s.keeper.run, &countingListener{}
		s.keeper.run = func(ctx context.Context, l net.Listener) error {
			counted.Listener = l
			return run(ctx, counted)
		}
		s.start(s.keeper)

		for range limit {
			conn, err := rpctest.Dial(t)(t.Context(), "tcp", s.keeper.addr)
			s.must(err)
			defer conn.Close()
		}
		// A keeper accepts slowly while its process is busy, as with other tests. Until then a caller has no descriptor.
		s.await("the callers to be accepted", func() bool { return counted.accepted.Load() >= limit })
		if most := counted.mostOpen.Load(); most > limit/2 {
			t.Errorf("callers have held %d of its %d descriptors", most, limit)
		}
		s.awaitWhole(s.put(1000))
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
