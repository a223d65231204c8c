package keepers_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// firstOf reports whether a host or group goes to k, and to neither the swarm's keeper nor any of the others.
func firstOf(s *rig.Swarm, key []byte, k *rig.Node, others ...*rig.Node) bool {
	ids := []identity.ID{s.Keeper.Self.ID(), k.Self.ID()}
	for _, other := range others {
		ids = append(ids, other.Self.ID())
	}
	return identity.First(key, ids) == k.Self.ID()
}

// addHostOf starts a host at HostIP that k will look after.
func addHostOf(s *rig.Swarm, k *rig.Node, others ...*rig.Node) *rig.Node {
	for {
		self := s.Network.Anyone()
		if id := self.ID(); firstOf(s, id[:], k, others...) {
			h := s.StartHost(self)
			s.Hosts = append(s.Hosts, h)
			s.MoveTo(h, rig.HostIP)
			s.AwaitGoodHosts()
			return h
		}
	}
}

func TestAGoneHostThatReturnsBehindABrokenLinkIsGoodAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 3, settings.DefaultDeadline, false)
		h := addHostOf(s, s.AddKeeperAt(rig.KeeperIP))
		f := s.Put(rig.OwnGroup)
		s.AwaitIndexed(f)
		h.Stop()
		s.Must(rig.InTime(time.Now(), func() bool { return s.Standing(h) == api.Gone }))
		s.CutLink(rig.KeeperIP, rig.HostIP)
		s.Start(h)
		time.Sleep(2 * s.Deadline.Grace())
		if got := s.Standing(h); got != api.Good || !s.IsWholeWithout(f) {
			t.Errorf("the host is %s, or its slot does not count", got)
		}
	})
}

// addFileOf stores files until one is in a group that k looks after, and returns that one with its holders.
func addFileOf(s *rig.Swarm, k *rig.Node, others ...*rig.Node) (rig.File, []*rig.Node) {
	for {
		f := s.Put(rig.OwnGroup)
		if id := s.ShelfOf(f, 0).Group; firstOf(s, id[:], k, others...) {
			holders, _, _ := s.AwaitIndexed(f)
			return f, holders
		}
	}
}

func TestAShelfIsRebuiltOnAHostWhoseKeeperIsOutOfReachToo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, siteIP := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false), rig.KeeperIP.Next()
		k, atSite := s.AddKeeperAt(rig.KeeperIP), s.AddKeeperAt(siteIP)
		f, holders := addFileOf(s, k, atSite)
		addHostOf(s, atSite, k)
		s.CutLink(rig.KeeperIP, siteIP)
		s.CutLink(rig.KeeperIP, rig.HostIP)
		time.Sleep(s.Deadline.Grace())
		holders[0].Stop()
		s.Must(s.RefilledInTime(f, time.Now(), holders[0]))
	})
}

func TestAShelfIsRebuiltOnAHostThatOnlyARestingKeeperReaches(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		k := s.AddKeeperAt(rig.KeeperIP)
		f, holders := addFileOf(s, k)
		addHostOf(s, k)
		makeRest(s, s.Keeper)
		s.CutLink(rig.KeeperIP, rig.HostIP)
		time.Sleep(s.Deadline.Grace())
		holders[0].Stop()
		s.Must(s.RefilledInTime(f, time.Now(), holders[0]))
	})
}

// narrowConn is a path that, while narrow is set, drops large packets. As in TCP,
// nothing that was sent after one arrives either.
type narrowConn struct {
	net.Conn
	narrow *atomic.Bool
	stuck  atomic.Bool
}

const largePacket = 1200

func (c *narrowConn) passes(size int) bool {
	if size > largePacket && c.narrow.Load() {
		c.stuck.Store(true)
	}
	return !c.stuck.Load()
}

func (c *narrowConn) Write(p []byte) (int, error) {
	if !c.passes(len(p)) {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *narrowConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || c.passes(n) {
			return n, err
		}
	}
}

func TestAKeeperWhoseLinkDropsLargePacketsBlamesNoHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		var narrow atomic.Bool
		s.Keeper.Stop()
		s.Keeper.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := rpctest.Dial(t)(ctx, network, addr)
			return &narrowConn{Conn: conn, narrow: &narrow}, err
		}
		s.Start(s.Keeper)
		var f rig.File
		for range 20 { // enough that a shelf's proof fills a packet
			f = s.Put(10_000)
		}
		holders := s.AwaitWhole(f)
		time.Sleep(time.Duration(s.Deadline))

		narrow.Store(true)
		time.Sleep(time.Duration(s.Deadline))
		status, err := s.Client.Status(t.Context())
		s.Must(err)
		if status.SlotsLost > 0 || !strings.Contains(rig.FirstWarning(status), "cannot reach many of its hosts") {
			t.Fatalf("%d slots are lost, and status warns: %q", status.SlotsLost, status.Warnings)
		}
		narrow.Store(false)
		if now := s.AwaitWhole(f); !slices.Equal(now, holders) {
			t.Error("sound shelves have moved")
		}
	})
}

func TestAKeeperWhoseConnectionsStopAfterAFewPacketsMovesNoSoundShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		var capped atomic.Bool
		s.Keeper.Stop()
		s.Keeper.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := rpctest.Dial(t)(ctx, network, addr)
			return &rig.CappedConn{Conn: conn, Capped: &capped}, err
		}
		s.Start(s.Keeper)
		var f rig.File
		for range 40 { // enough that a shelf's proof is over the cap
			f = s.Put(10_000)
		}
		holders := s.AwaitWhole(f)

		capped.Store(true)
		time.Sleep(time.Duration(s.Deadline))
		status, err := s.Client.Status(t.Context())
		s.Must(err)
		if status.SlotsLost > 0 || !strings.Contains(rig.FirstWarning(status), "keeper "+s.Keeper.Addr+" is unfit") {
			t.Fatalf("%d slots are lost, and status warns: %q", status.SlotsLost, status.Warnings)
		}
		capped.Store(false)
		s.AwaitStatus("the warnings to end", func(status api.SwarmReport) bool { return !status.KeepersFailing && status.HostsOverdue == 0 })
		if now := s.AwaitWhole(f); !slices.Equal(now, holders) {
			t.Error("sound shelves have moved")
		}
	})
}
