package rig

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// CappedConn is a path on which, while capped is set, a connection stops for good
// once it has carried a few packets. Some firewalls do that. Pings pass, on new connections.
type CappedConn struct {
	net.Conn
	Capped   *atomic.Bool
	received int
}

const connectionCap = 8000

func (c *CappedConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if c.Capped.Load() {
			c.received += n
		}
		if err != nil || c.received <= connectionCap {
			return n, err
		}
	}
}

// BreakLink has a host act as if its link were down while downFor returns some time: pings wait
// until it is back, as on an open connection, and reads and probes fail at once.
func (f Front) BreakLink(downFor func() time.Duration) {
	f.OnPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error {
		pause.For(ctx, downFor())
		return ctx.Err()
	})
	fail := func(context.Context, rpc.Caller) error {
		if downFor() > 0 {
			panic(http.ErrAbortHandler)
		}
		return nil
	}
	f.OnRead(fail)
	api.Echo.Handle(f.Server, func(ctx context.Context, from rpc.Caller, _ rpc.None) (rpc.None, error) {
		return rpc.None{}, fail(ctx, from)
	})
}

// CutLink drops all packets between two machines.
func (s *Swarm) CutLink(a, b netip.Addr) (heal func()) {
	return simtest.Network(s.T).Cut([]netip.Addr{a}, []netip.Addr{b})
}

// DialAllBut returns the dialler of a machine that has no route to some addresses.
func (s *Swarm) DialAllBut(from netip.Addr, refused []string) func(context.Context, string, string) (net.Conn, error) {
	dial := s.DialFrom(from)
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		if slices.Contains(refused, addr) {
			return nil, syscall.EHOSTUNREACH
		}
		return dial(ctx, network, addr)
	}
}
