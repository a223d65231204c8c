package quorum_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
)

// cuts stands between the members' etcds. A connection that a cut has met carries nothing ever after, and
// is not closed, as in TCP while it waits to send again. Connections that are made after the cut work.
type cuts struct {
	mu      sync.Mutex
	between [2]netip.Addr // an address that is not valid stands for every member

	spared atomic.Int64 // packets of up to so many bytes pass all the same
}

func (c *cuts) set(a, b netip.Addr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.between = [2]netip.Addr{a, b}
}

func (c *cuts) stalls(from, to netip.Addr) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	a, b := c.between[0], c.between[1]
	return from == a && (to == b || !b.IsValid()) || to == a && (from == b || !b.IsValid())
}

// front is like [narrowPaths.front].
func (c *cuts) front(t *testing.T, addr string) string {
	l := listenInFront(t, addr)
	relay := func(to, from net.Conn) {
		ipOf := func(conn net.Conn) netip.Addr { return netip.MustParseAddrPort(conn.RemoteAddr().String()).Addr() }
		for packet := make([]byte, 64<<10); ; {
			n, err := from.Read(packet)
			if c.stalls(ipOf(from), ipOf(to)) && (err != nil || int64(n) > c.spared.Load()) {
				<-t.Context().Done()
			}
			if _, lost := to.Write(packet[:n]); err != nil || lost != nil || t.Context().Err() != nil {
				to.Close()
				return
			}
		}
	}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			if out, err := net.Dial("tcp", addr); err != nil {
				in.Close()
			} else {
				_ = out.(*net.TCPConn).SetReadBuffer(64 << 10) // or it could take all that a member writes during a cut
				go relay(in, out)
				go relay(out, in)
			}
		}
	}()
	return l.Addr().String()
}

func startBehindCuts(t *testing.T) (*quorumtest.Cluster, *cuts) {
	if runtime.GOOS != "linux" {
		skip.Because(t, "it needs a loopback address for each member")
	}
	t.Parallel()
	c, paths := quorumtest.New(t, 3), new(cuts)
	for i, m := range c.Configs[0].Members { // which all share
		c.Configs[0].Members[i].PeerAddr = paths.front(t, m.PeerAddr)
		c.Configs[i].Deadline = settings.DefaultDeadline // A member with no leader then stays in its cluster for 30 s.
	}
	c.Start(c.All()...)
	newLedger(t, c).write(1)
	retry(t, "have every member vote", func(context.Context) error {
		if slices.ContainsFunc(c.Nodes, func(n *quorum.Node) bool { return !n.Votes() }) {
			return errors.New("one does not")
		}
		return nil
	})
	return c, paths
}

// B5040. The leader writes more than the sockets hold, so its side of each stream stalls too.
func TestAMemberThatWasCutOffCatchesUpOverNewConnections(t *testing.T) {
	c, paths := startBehindCuts(t)
	leader := leaderOf(t, c)
	away := (leader + 1) % 3
	started := c.Nodes[away].EtcdStarted()
	clients := map[int]*clientv3.Client{leader: c.Dial(c.NewKeeper(), leader), away: c.Dial(c.NewKeeper(), away)}
	put := func(member int, key, value string) {
		retry(t, "write through member "+fmt.Sprint(member), func(ctx context.Context) error {
			_, err := clients[member].Put(ctx, key, value)
			return err
		})
	}
	time.Sleep(quorum.UnheardAfter / 4) // for the streams to be made, as posts carry the first messages
	put(leader, "key", "value")
	paths.set(c.Configs[away].Listen, netip.Addr{})
	for range 24 {
		put(leader, "large", strings.Repeat("x", 1<<19))
	}
	time.Sleep(quorum.UnheardAfter * 7 / 10) // The diallers hang up meanwhile, and that is lost too.
	paths.set(netip.Addr{}, netip.Addr{})
	if put(away, "key", "value"); !c.Nodes[away].EtcdStarted().Equal(started) {
		t.Error("the member had to start etcd again, which it can do only while the others have a quorum")
	}
}

// B5040. Both follow the leader, and could not replace it.
func TestMembersSayWhomTheirEtcdHasNotHeard(t *testing.T) {
	c, paths := startBehindCuts(t)
	leader := leaderOf(t, c)
	a, b := (leader+1)%3, (leader+2)%3
	awaitUnheard := func(want bool) {
		retry(t, fmt.Sprint("have the followers unheard: ", want), func(context.Context) error {
			for from, to := range map[int]int{a: b, b: a} {
				if got := c.Nodes[from].Unheard(); slices.Contains(got, c.Configs[to].Self.ID()) != want || len(got) > 1 {
					return fmt.Errorf("member %d has not heard %v", from, got)
				}
			}
			return nil
		})
	}
	paths.set(c.Configs[a].Listen, c.Configs[b].Listen)
	awaitUnheard(true)
	paths.set(netip.Addr{}, netip.Addr{})
	awaitUnheard(false)
}

// B5165. Heartbeats and writes have a stream each, and only the second stalls.
func TestAMemberThatGetsHeartbeatsAndNoWritesSaysSo(t *testing.T) {
	c, paths := startBehindCuts(t)
	time.Sleep(quorum.UnheardAfter / 4) // for the streams to be made
	leader := leaderOf(t, c)
	follower, client := (leader+1)%3, c.Dial(c.NewKeeper(), leader)
	paths.spared.Store(1200)
	paths.set(c.Configs[follower].Listen, netip.Addr{})
	retry(t, "have the follower miss the leader", func(ctx context.Context) error {
		time.Sleep(500 * time.Millisecond) // Etcd would use the other stream once the first is full.
		if _, err := client.Put(ctx, "key", strings.Repeat("x", 10_000)); err != nil {
			return err
		} else if !slices.Contains(c.Nodes[follower].Unheard(), c.Configs[leader].Self.ID()) {
			return errors.New("it counts the leader as heard")
		}
		return nil
	})
}
