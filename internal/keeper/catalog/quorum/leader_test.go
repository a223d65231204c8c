package quorum_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
)

// narrowPaths stands between the members' etcds, and drops the large packets to and from one of them.
type narrowPaths struct {
	largest int          // bytes that still pass
	member  atomic.Value // of [netip.Addr]

	onlyCalls bool // on etcd's peer port, raft's own connections are spared
}

// listenInFront listens at a new address that can stand for a member's.
func listenInFront(t *testing.T, addr string) net.Listener {
	member := netip.MustParseAddrPort(addr)
	ip := member.Addr().As4()
	ip[1] ^= 0x80 // The port must stay, as the member takes its own from the same setting.
	l, err := net.Listen("tcp", netip.AddrPortFrom(netip.AddrFrom4(ip), member.Port()).String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// front listens at a new address, which it returns, and passes connections on to a member's.
func (p *narrowPaths) front(t *testing.T, addr string) string {
	l := listenInFront(t, addr)
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			if out, err := net.Dial("tcp", addr); err != nil {
				in.Close()
			} else {
				go p.join(in, out)
			}
		}
	}()
	return l.Addr().String()
}

// join relays both directions of a connection.
func (p *narrowPaths) join(in, out net.Conn) {
	if p.onlyCalls {
		first := make([]byte, 1)
		n, _ := in.Read(first) // The relays meet any error again.
		if _, _ = out.Write(first[:n]); first[0] != quorum.CallPreface {
			p = new(narrowPaths)
		}
	}
	go p.relay(out, in)
	p.relay(in, out)
}

// relay copies one direction of a connection. As in TCP, nothing arrives after a packet that cannot.
func (p *narrowPaths) relay(to, from net.Conn) {
	defer to.Close()
	ends := []any{netip.MustParseAddrPort(from.RemoteAddr().String()).Addr(), netip.MustParseAddrPort(to.RemoteAddr().String()).Addr()}
	for packet := make([]byte, 64<<10); ; {
		n, err := from.Read(packet)
		if n > p.largest && slices.Contains(ends, p.member.Load()) {
			_, _ = io.Copy(io.Discard, from)
			return
		} else if _, lost := to.Write(packet[:n]); err != nil || lost != nil {
			return
		}
	}
}

// Heartbeats still pass, so raft keeps such a leader, and such a follower seems to have one.
func TestOneMemberWhoseLargePacketsAreDroppedStopsNoOtherMember(t *testing.T) {
	if runtime.GOOS != "linux" {
		skip.Because(t, "it needs a loopback address for each member")
	}
	t.Parallel()
	// Both sizes let a heartbeat pass. The larger lets a TLS handshake and small writes pass too.
	for name, fault := range map[string]struct{ afterLeader, largest int }{
		"leader 1200": {0, 1200}, "follower 1200": {1, 1200}, "leader 8000": {0, 8000}, "follower 8000": {1, 8000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			paths := narrowPaths{largest: fault.largest}
			c := quorumtest.New(t, 3)
			members := c.Configs[0].Members // which all share
			for i := range members {
				members[i].PeerAddr = paths.front(t, members[i].PeerAddr)
			}
			c.Start(c.All()...)
			clients := make([]*clientv3.Client, 24) // enough that some use each member
			for i := range clients {
				clients[i] = dialEarly(t, c, i%3)
			}
			newLedger(t, c).write(1)
			broken := (leaderOf(t, c) + fault.afterLeader) % 3
			paths.member.Store(c.Configs[broken].Listen)

			for i, client := range clients {
				if i%3 == broken {
					continue
				}
				retry(t, "write", func(ctx context.Context) error {
					_, err := client.Put(ctx, "key", strings.Repeat("x", 8*fault.largest))
					return err
				})
			}
		})
	}
}

func leaderOf(t *testing.T, c *quorumtest.Cluster) (index int) {
	retry(t, "find the leader", func(context.Context) error {
		if index = slices.IndexFunc(c.Nodes, (*quorum.Node).Leads); index < 0 {
			return errors.New("no member leads")
		}
		return nil
	})
	return index
}

// dialEarly returns a member's client, which connects while no member is led and so takes any.
func dialEarly(t *testing.T, c *quorumtest.Cluster, index int) *clientv3.Client {
	client, err := quorum.Dial(c.Configs[index], c.Nodes[index])
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	client.ActiveConnection().Connect()
	return client
}

func TestAWriteThatWasPassedOnToASilentLeaderEndsOnceThereIsANewOne(t *testing.T) {
	if runtime.GOOS != "linux" {
		skip.Because(t, "it needs a loopback address for each member")
	}
	t.Parallel()
	var paths narrowPaths // which lets no packet pass
	c := quorumtest.New(t, 3)
	members := c.Configs[0].Members
	for i := range members {
		members[i].PeerAddr = paths.front(t, members[i].PeerAddr)
	}
	c.Start(c.All()...)
	newLedger(t, c).write(1)
	old := leaderOf(t, c)
	others := slices.Delete(c.All(), old, old+1)
	client := c.Dial(c.NewKeeper(), others[0])
	write := func(ctx context.Context) error {
		_, err := client.Txn(ctx).Then(clientv3.OpPut("key", "value")).Commit()
		return err
	}
	retry(t, "write", write)
	paths.member.Store(c.Configs[old].Listen)

	ended := make(chan error, 1)
	go func() { ended <- write(t.Context()) }()
	retry(t, "write under a new leader", func(ctx context.Context) error {
		if !c.Nodes[others[0]].Leads() && !c.Nodes[others[1]].Leads() {
			return errors.New("there is none")
		}
		return write(ctx)
	})
	select {
	case err := <-ended:
		t.Log(err)
	case <-time.After(3 * time.Second): // Etcd's own wait ends nearly six seconds after the write.
		t.Error("the write is still waiting")
	}
}

// Heartbeats still pass, so raft's own timer would never end this leader's term.
func TestALeaderThatLeavesAMajoritysPingsUnansweredIsReplaced(t *testing.T) {
	if runtime.GOOS != "linux" {
		skip.Because(t, "it needs a loopback address for each member")
	}
	t.Parallel()
	var paths narrowPaths // which lets no packet pass
	c := quorumtest.New(t, 3)
	c.WaitLonger()
	direct := c.Configs[0].Members
	peerPorts := narrowPaths{onlyCalls: true} // A ping goes there after one has failed, as it may while the members start.
	for i := range direct {
		direct[i].PeerAddr = peerPorts.front(t, direct[i].PeerAddr)
	}
	fronted := slices.Clone(direct)
	for i := range fronted {
		fronted[i].Peer.Addr = paths.front(t, direct[i].Peer.Addr)
	}
	for i := range c.Configs {
		c.Configs[i].Members = slices.Clone(fronted)
		c.Configs[i].Members[i] = direct[i]
	}
	c.Start(c.All()...)
	writes := newLedger(t, c)
	writes.write(1)
	old := leaderOf(t, c)
	paths.member.Store(c.Configs[old].Listen)
	peerPorts.member.Store(c.Configs[old].Listen)
	retry(t, "replace the leader", func(context.Context) error {
		if c.Nodes[old].Leads() {
			return errors.New("it still leads")
		}
		return nil
	})
	writes.write(1)
}

// A keeper that stayed with another's member would stall whenever that one went silent.
func TestAKeeperGoesBackToItsOwnMember(t *testing.T) {
	t.Parallel()
	c := quorumtest.New(t, 3)
	c.Start(0, 1)
	newLedger(t, c).write(1)
	c.Start(2)
	client := dialEarly(t, c, 2)
	retry(t, "read from its own member", func(ctx context.Context) error {
		reply, err := client.Get(ctx, "key")
		if err == nil && reply.Header.MemberId != c.Configs[2].Members[2].RaftID() {
			return errors.New("another has answered")
		}
		return err
	})
}
