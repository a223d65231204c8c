package rig

import (
	"net"
	"net/netip"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// etcd's files are allocated ahead, so it goes on taking writes for a while.
func (s *Swarm) FillKeepersDisk() (free func()) {
	index := s.Keeper.Memory.Index
	index.SetCapacity(1)
	return func() { index.SetCapacity(64 << 30) }
}

// AddKeeperOf adds keepers until the newest looks after one of some hosts, and says which.
func (s *Swarm) AddKeeperOf(hosts []*Node) (keeper *Node, index int) {
	for ids := []identity.ID{s.Keeper.Self.ID()}; ; {
		keeper = s.AddKeeper()
		ids = append(ids, keeper.Self.ID())
		for i, h := range hosts {
			if id := h.Self.ID(); identity.Rank(id[:], ids)[0] == keeper.Self.ID() {
				return keeper, i
			}
		}
	}
}

func (s *Swarm) RestartAt(h *Node, addr string) {
	h.Stop()
	h.Addr = addr
	s.Start(h)
}

// StopKeeperOnceHostsHaveTheRoster leaves a swarm in which clients can find hosts only through one another.
func (s *Swarm) StopKeeperOnceHostsHaveTheRoster() {
	s.AwaitWhole(s.Put(1000))
	time.Sleep(s.Deadline.Grace())
	s.Keeper.Stop()
}

// These tests are of what the keepers remember of a loss, and of how an owner goes on after one.

func (s *Swarm) RestartAndSettle() {
	s.Keeper.Stop()
	s.Start(s.Keeper)
	time.Sleep(time.Duration(s.Deadline))
}

// Tests that cut one link give each of its ends a machine of its own.
var KeeperIP, HostIP = netip.MustParseAddr("127.0.9.2"), netip.MustParseAddr("127.0.1.1")

// AddKeeperAt starts one more keeper, on a machine of its own.
func (s *Swarm) AddKeeperAt(ip netip.Addr) *Node {
	k := s.NewNode(s.Network.Keeper(), netip.AddrPortFrom(ip, 0).String())
	k.Dial, k.Run = s.DialFrom(ip), s.RunKeeper(k, s.Cluster)
	s.Start(k)
	s.Await("the keeper to work", func() bool { return s.IsWorking(k) })
	return k
}

// AddKeeper starts a keeper that is no member of etcd, and waits until it works.
func (s *Swarm) AddKeeper() *Node {
	ip, _, _ := net.SplitHostPort(s.Keeper.Addr)
	k := s.NewNode(s.Network.Keeper(), net.JoinHostPort(ip, "0"))
	k.Run = s.RunKeeper(k, s.Cluster)
	s.Start(k)
	s.Await("the second keeper to work", func() bool { return s.IsWorking(k) })
	return k
}

// RestartKeeperUntil never lets the keeper run for a grace. It reports whether something happens within a time.
func (s *Swarm) RestartKeeperUntil(limit time.Duration, happened func() bool) bool {
	life := s.Deadline.Grace() * 6 / 10
	for began := time.Now(); time.Since(began)+life <= limit; {
		s.Keeper.Stop()
		s.Start(s.Keeper)
		if time.Sleep(life); happened() {
			return true
		}
	}
	return false
}
