package keepers_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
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
func newSecondKeeper(s *rig.Swarm) *rig.Node {
	k := s.NewNode(s.Network.Keeper(), netip.AddrPortFrom(rig.KeeperIP, 0).String())
	k.Run = s.RunKeeper(k, s.Cluster)
	addHostsForEach(s, s.Keeper.Self.ID(), k.Self.ID())
	return k
}

// addHostsForEach adds hosts until each of some keepers would have one.
func addHostsForEach(s *rig.Swarm, keepers ...identity.ID) {
	for _, keeper := range keepers {
		for !slices.ContainsFunc(s.Hosts, func(h *rig.Node) bool { id := h.Self.ID(); return identity.First(id[:], keepers) == keeper }) {
			s.AddHost()
		}
	}
	s.AwaitGoodHosts()
}

func TestAKeeperThatCannotBeCalledIsHeardAndWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		k, open := newSecondKeeper(s), new(atomic.Bool)
		startWithClosedPort(s, k, open)
		time.Sleep(2 * s.Deadline.Grace())
		s.WantAllHostsGood()
		if !s.IsWorking(k) || !rig.Warns(s.AnyStatus(), "no other keeper can call it") {
			t.Fatalf("the keeper has given up its work, or status does not warn of it: %q", s.AnyStatus().Warnings)
		}
		open.Store(true)
		time.Sleep(s.Deadline.Grace())
		if status := s.AnyStatus(); rig.Warns(status, "needs etcd") {
			t.Errorf("with the links mended, status warns: %q", status.Warnings)
		}
	})
}

// newThirdKeeper starts a second keeper, and returns a third that has yet to be started. That can call neither until it is mended.
func newThirdKeeper(s *rig.Swarm, mended *atomic.Bool) *rig.Node {
	other, k := s.AddKeeperAt(rig.KeeperIP.Next()), s.NewNode(s.Network.Keeper(), netip.AddrPortFrom(rig.KeeperIP, 0).String())
	k.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if !mended.Load() && (addr == s.Keeper.Addr || addr == other.Addr) {
			return nil, syscall.EHOSTUNREACH
		}
		return s.DialFrom(rig.KeeperIP)(ctx, network, addr)
	}
	k.Run = s.RunKeeper(k, s.Cluster)
	return k
}

// startWithClosedPort starts a keeper that cannot be called until its port is opened.
func startWithClosedPort(s *rig.Swarm, k *rig.Node, open *atomic.Bool) {
	run := s.RunKeeper(k, s.Cluster)
	k.Run = func(ctx context.Context, l net.Listener) error { return run(ctx, closedPort{l, open}) }
	s.Start(k)
}

func TestAKeeperThatIsCutOffFromTwoOthersIsHeardAndWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		startWithClosedPort(s, newThirdKeeper(s, new(atomic.Bool)), new(atomic.Bool))
		time.Sleep(2 * s.Deadline.Grace())
		s.WantAllHostsGood()
		if status := s.AnyStatus(); !rig.Warns(status, "no other keeper can call it") {
			t.Errorf("status warns: %q", status.Warnings)
		}
	})
}

func TestAKeeperThatCanCallNoOtherWorksAndIsWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, mended := rig.NewSwarmWith(t, settings.DefaultDeadline), new(atomic.Bool)
		k := s.Start(newThirdKeeper(s, mended))
		time.Sleep(2 * s.Deadline.Grace())
		if !s.IsWorking(k) || !rig.Warns(s.AnyStatus(), "it can call no other keeper") {
			t.Fatalf("the keeper has given up its work, or status does not warn of it: %q", s.AnyStatus().Warnings)
		}
		mended.Store(true)
		time.Sleep(s.Deadline.Grace())
		if status := s.AnyStatus(); rig.Warns(status, "needs etcd") {
			t.Errorf("with the links mended, status warns: %q", status.Warnings)
		}
	})
}

// The first keeper can call no other here either, but the fault is theirs.
func TestAKeeperDoesNotLeaveItsWorkToTwoThatCannotBeCalled(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		second, third := s.Network.Keeper(), s.Network.Keeper()
		addHostsForEach(s, s.Keeper.Self.ID(), second.ID(), third.ID())
		time.Sleep(2 * s.Deadline.Grace())
		for _, self := range []*identity.Self{second, third} {
			startWithClosedPort(s, s.NewNode(self, netip.AddrPortFrom(rig.KeeperIP, 0).String()), new(atomic.Bool))
		}
		for range 12 {
			if time.Sleep(s.Deadline.Grace() / 4); !s.IsWorking(s.Keeper) {
				t.Fatal("the keeper that can be called has given up")
			}
		}
	})
}

// Nobody asks the first keeper for gossip here either, but the fault is the other's.
func TestAKeeperDoesNotLeaveItsWorkToOneThatCanMakeNoCalls(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		k := newSecondKeeper(s)
		k.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, syscall.EHOSTUNREACH }
		s.Start(k)
		for range 40 {
			if time.Sleep(s.Deadline.Grace() / 4); !s.IsWorking(s.Keeper) {
				t.Fatal("the keeper that can work has given up")
			}
		}
	})
}
