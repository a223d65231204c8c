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
	s.addHostsForEach(s.keeper.self.ID(), k.self.ID())
	return k
}

// addHostsForEach adds hosts until each of some keepers would have one.
func (s *swarm) addHostsForEach(keepers ...identity.ID) {
	for _, keeper := range keepers {
		for !slices.ContainsFunc(s.hosts, func(h *node) bool { id := h.self.ID(); return identity.First(id[:], keepers) == keeper }) {
			s.addHost()
		}
	}
	s.awaitGoodHosts()
}

func TestAKeeperThatCannotBeCalledIsHeardAndWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		k, open := s.newSecondKeeper(), new(atomic.Bool)
		s.startWithClosedPort(k, open)
		time.Sleep(2 * s.deadline.Grace())
		s.wantAllHostsGood()
		if !s.isWorking(k) || !warns(s.anyStatus(), "no other keeper can call it") {
			t.Fatalf("the keeper has given up its work, or status does not warn of it: %q", s.anyStatus().Warnings)
		}
		open.Store(true)
		time.Sleep(s.deadline.Grace())
		if status := s.anyStatus(); warns(status, "needs etcd") {
			t.Errorf("with the links mended, status warns: %q", status.Warnings)
		}
	})
}

// newThirdKeeper starts a second keeper, and returns a third that has yet to be started. That can call neither until it is mended.
func (s *swarm) newThirdKeeper(mended *atomic.Bool) *node {
	other, k := s.addKeeperAt(keeperIP.Next()), s.newNode(s.network.Keeper(), netip.AddrPortFrom(keeperIP, 0).String())
	k.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if !mended.Load() && (addr == s.keeper.addr || addr == other.addr) {
			return nil, syscall.EHOSTUNREACH
		}
		return s.dialFrom(keeperIP)(ctx, network, addr)
	}
	k.run = s.runKeeper(k, s.cluster)
	return k
}

// startWithClosedPort starts a keeper that cannot be called until its port is opened.
func (s *swarm) startWithClosedPort(k *node, open *atomic.Bool) {
	run := s.runKeeper(k, s.cluster)
	k.run = func(ctx context.Context, l net.Listener) error { return run(ctx, closedPort{l, open}) }
	s.start(k)
}

func TestAKeeperThatIsCutOffFromTwoOthersIsHeardAndWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		s.startWithClosedPort(s.newThirdKeeper(new(atomic.Bool)), new(atomic.Bool))
		time.Sleep(2 * s.deadline.Grace())
		s.wantAllHostsGood()
		if status := s.anyStatus(); !warns(status, "no other keeper can call it") {
			t.Errorf("status warns: %q", status.Warnings)
		}
	})
}

func TestAKeeperThatCanCallNoOtherWorksAndIsWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, mended := newSwarmWith(t, settings.DefaultDeadline), new(atomic.Bool)
		k := s.start(s.newThirdKeeper(mended))
		time.Sleep(2 * s.deadline.Grace())
		if !s.isWorking(k) || !warns(s.anyStatus(), "it can call no other keeper") {
			t.Fatalf("the keeper has given up its work, or status does not warn of it: %q", s.anyStatus().Warnings)
		}
		mended.Store(true)
		time.Sleep(s.deadline.Grace())
		if status := s.anyStatus(); warns(status, "needs etcd") {
			t.Errorf("with the links mended, status warns: %q", status.Warnings)
		}
	})
}

// The first keeper can call no other here either, but the fault is theirs.
func TestAKeeperDoesNotLeaveItsWorkToTwoThatCannotBeCalled(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		second, third := s.network.Keeper(), s.network.Keeper()
		s.addHostsForEach(s.keeper.self.ID(), second.ID(), third.ID())
		time.Sleep(2 * s.deadline.Grace())
		for _, self := range []*identity.Self{second, third} {
			s.startWithClosedPort(s.newNode(self, netip.AddrPortFrom(keeperIP, 0).String()), new(atomic.Bool))
		}
		for range 12 {
			if time.Sleep(s.deadline.Grace() / 4); !s.isWorking(s.keeper) {
				t.Fatal("the keeper that can be called has given up")
			}
		}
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
			if time.Sleep(s.deadline.Grace() / 4); !s.isWorking(s.keeper) {
				t.Fatal("the keeper that can work has given up")
			}
		}
	})
}
