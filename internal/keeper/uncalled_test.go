package keeper_test

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// closedPort hangs up on every caller until it is opened.
type closedPort struct {
	net.Listener
	open *atomic.Bool
}

func (p closedPort) Accept() (net.Conn, error) {
	for {
		conn, err := p.Listener.Accept()
		if err != nil || p.open.Load() {
			return conn, err
		}
		conn.Close()
	}
}

// newSecondKeeper returns a keeper that has yet to be started. It and the first will each have some hosts.
func (s *swarm) newSecondKeeper() *node {
	k := s.newNode(s.network.Keeper(), netip.AddrPortFrom(keeperIP, 0).String())
	k.run = s.runKeeper(k, s.cluster)
	keepers := []identity.ID{s.keeper.self.ID(), k.self.ID()}
	for _, keeper := range keepers {
		for !slices.ContainsFunc(s.hosts, func(h *node) bool { id := h.self.ID(); return identity.First(id[:], keepers) == keeper }) {
			s.addHost()
		}
	}
	s.awaitGoodHosts()
	return k
}

func TestAKeeperThatCannotBeCalledLeavesItsHostsToTheOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		k, open := s.newSecondKeeper(), new(atomic.Bool)
		run := k.run
		k.run = func(ctx context.Context, l net.Listener) error { return run(ctx, closedPort{l, open}) }
		s.start(k)
		time.Sleep(2 * s.deadline.Grace())
		s.wantAllHostsGood()
		if s.isWorking(k) || !warns(s.anyStatus(), "no other keeper can call it") {
			t.Fatalf("the keeper has kept its work, or status does not say why not: %q", s.anyStatus().Warnings)
		}
		open.Store(true)
		time.Sleep(s.deadline.Grace())
		if !s.isWorking(k) {
			t.Error("the keeper has not taken its work back")
		}
	})
}

func TestAKeeperThatIsCutOffFromTwoOthersLeavesItsHostsToThem(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		other, k := s.addKeeperAt(keeperIP.Next()), s.newNode(s.network.Keeper(), netip.AddrPortFrom(keeperIP, 0).String())
		k.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == s.keeper.addr || addr == other.addr {
				return nil, syscall.EHOSTUNREACH
			}
			return s.dialFrom(keeperIP)(ctx, network, addr)
		}
		run := s.runKeeper(k, s.cluster)
		k.run = func(ctx context.Context, l net.Listener) error { return run(ctx, closedPort{l, new(atomic.Bool)}) }
		s.start(k)
		time.Sleep(2 * s.deadline.Grace())
		s.wantAllHostsGood()
	})
}

// Nobody asks the first keeper for gossip here either, but the fault is the other's.
func TestAKeeperDoesNotLeaveItsWorkToOneThatCanMakeNoCalls(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		k := s.newSecondKeeper()
		k.dial = func(context.Context, string, string) (net.Conn, error) { return nil, syscall.EHOSTUNREACH }
		s.start(k)
		for range 40 {
			if time.Sleep(s.deadline.Grace() / 4); warns(s.anyStatus(), "no other keeper can call it") {
				t.Fatal("the keeper that can work has given up")
			}
		}
	})
}
