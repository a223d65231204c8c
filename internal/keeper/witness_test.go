package keeper_test

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// hideFromKeepers leaves a host answering other hosts' echoes, and no keeper's call.
func (s *swarm) hideFromKeepers(h *node) {
	h.stop()
	front := wiretest.StartOn(s.T, h.self, s.listen(h), wire.ServerOptions{})
	wire.Echo.Handle(front.Server, func(context.Context, wire.Caller, wire.None) (wire.None, error) { return wire.None{}, nil })
}

func TestKeepersThatAloneMissMostHostsDeclareNoneGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		witness := s.awaitWhole(s.put(3 << 20))[0]
		for range 5 {
			s.put(3 << 20)
		}
		s.addKeeper()
		for _, h := range s.hosts {
			if h != witness {
				s.hideFromKeepers(h)
			}
		}
		warned, end := false, time.Now().Add(3*quorumtest.Deadline.Grace())
		s.awaitStatus("three graces and a warning", func(r wire.SwarmReport) bool {
			if slices.ContainsFunc(r.Hosts, func(h wire.HostReport) bool { return h.Standing == wire.Gone && h.Shelves > 0 }) {
				t.Fatalf("hosts that another host reaches are gone: %v", r.Hosts)
			}
			warned = warned || warns(r, "cannot reach many of its hosts") && warns(r, "not been declared gone")
			return warned && time.Now().After(end)
		})
	})
}

// They look like hosts that their keeper alone cannot reach.
func TestKeysThatIgnoreTheirKeeperHoldUpNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20)
		for i := range 20 {
			self, ip := s.network.Anyone(), netip.AddrFrom4([4]byte{127, 255, 0, byte(1 + i)})
			stranger, c := wiretest.Start(t, self), wire.NewClient(self, wire.ClientOptions{Dial: s.dialFrom(ip)})
			defer c.Close()
			var joined atomic.Bool
			wire.Ping.Handle(stranger.Server, func(context.Context, wire.Caller, wire.PingRequest) (wire.Vitals, error) {
				if joined.Load() {
					return wire.Vitals{}, wire.Errorf(wire.Unavailable, "no")
				}
				return wire.Vitals{Boot: 1}, nil
			})
			wire.Echo.Handle(stranger.Server, func(context.Context, wire.Caller, wire.None) (wire.None, error) { return wire.None{}, nil })
			s.join(c, wire.JoinRequest{Addr: stranger.Peer.Addr})
			joined.Store(true)
		}
		dead := s.awaitWhole(f)[0]
		dead.stop()
		s.awaitWhole(f, dead)
	})
}
