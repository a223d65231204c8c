// Package quorumtest runs real quorums inside a test.
package quorumtest

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Deadline gives the shortest timers that there are.
const Deadline = settings.Deadline(20 * time.Second)

// Cluster is the members of one quorum. Its methods take them by index.
type Cluster struct {
	t       testing.TB
	Admin   *identity.Self
	Configs []quorum.Config
	Nodes   []*quorum.Node // as last started
	stops   []func()
}

// New makes keys, addresses and folders for n members, and starts none.
func New(t testing.TB, n int) *Cluster {
	c := &Cluster{t: t, Admin: identity.NewNetwork(), Nodes: make([]*quorum.Node, n), stops: make([]func(), n)}
	members := make([]quorum.Member, n)
	for i := range members {
		self, ip := c.NewKeeper(), ownIP()
		members[i] = quorum.Member{
			Peer:       rpc.Peer{ID: self.ID(), Addr: freeAddr(t, ip)},
			PeerAddr:   freeAddr(t, ip),
			ClientAddr: freeAddr(t, ip),
		}
		c.Configs = append(c.Configs, quorum.Config{
			Dir:      filepath.Join(t.TempDir(), "etcd"),
			Self:     self,
			Members:  members,
			Listen:   ip,
			Deadline: Deadline,
			Log:      slog.New(slog.NewTextHandler(t.Output(), nil)).With("index", i),
		})
	}
	t.Cleanup(func() { c.Stop(c.All()...) })
	return c
}

// Start is [New], with every member started.
func Start(t testing.TB, n int) *Cluster {
	c := New(t, n)
	c.Start(c.All()...)
	return c
}

// WaitLonger has a majority wait ten seconds, not two, for the other members. It
// is for tests that need all of them to be heard even on a busy machine.
func (c *Cluster) WaitLonger() {
	for i := range c.Configs {
		c.Configs[i].Deadline = settings.Deadline(150 * time.Second)
	}
}

// NewKeeper returns the key of one more keeper.
func (c *Cluster) NewKeeper() *identity.Self { return c.Admin.Issue(identity.Keeper, identity.Grant{}) }

// All returns every index.
func (c *Cluster) All() []int {
	indexes := make([]int, len(c.Configs))
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}

// Start starts members, without waiting for a quorum.
func (c *Cluster) Start(indexes ...int) {
	for _, i := range indexes {
		node, stop, err := Serve(c.Configs[i])
		if err != nil {
			c.t.Fatal(err)
		}
		c.Nodes[i] = node
		c.stops[i] = func() {
			if err := stop(); err != nil {
				c.t.Errorf("member %d: %v", i, err)
			}
			c.AwaitPorts(i)
		}
	}
}

// AwaitPorts waits until a stopped member's ports are free. It has closed them,
// but a process that another test is starting holds a copy of every socket of
// ours from its fork to its exec.
func (c *Cluster) AwaitPorts(i int) {
	m, end := memberOf(c.Configs[i]), time.Now().Add(10*time.Second)
	for slices.ContainsFunc([]string{m.Peer.Addr, m.PeerAddr, m.ClientAddr}, listening) {
		if time.Now().After(end) {
			c.t.Errorf("the member at %s has stopped, and still listens", m.Peer.Addr)
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// Serve runs one member as a keeper would, until stop is called.
func Serve(cfg quorum.Config) (node *quorum.Node, stop func() error, err error) {
	cfg.Client = rpc.NewClient(cfg.Self, rpc.ClientOptions{Source: cfg.Listen})
	if node, err = quorum.New(cfg); err != nil {
		return nil, nil, err
	}
	listener, err := net.Listen("tcp", memberOf(cfg).Peer.Addr)
	if err != nil {
		return nil, nil, err
	}
	server := rpc.NewServer(cfg.Self, rpc.ServerOptions{})
	node.Register(server)

	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 2)
	go func() { done <- server.Serve(ctx, listener) }()
	go func() { done <- node.Run(ctx) }()
	return node, func() error {
		cancel()
		defer cfg.Client.Close()
		return errors.Join(<-done, <-done)
	}, nil
}

// memberOf returns a keeper's addresses. A former member has only its own.
func memberOf(cfg quorum.Config) quorum.Member {
	all := slices.Clone(cfg.Members)
	for _, former := range cfg.Former {
		for _, keeper := range former.Keepers {
			all = append(all, quorum.Member{Peer: keeper})
		}
	}
	return all[slices.IndexFunc(all, func(m quorum.Member) bool { return m.Peer.ID == cfg.Self.ID() })]
}

// Stop stops those of the members that run, all at once.
func (c *Cluster) Stop(indexes ...int) {
	var wg sync.WaitGroup
	for _, i := range indexes {
		if stop := c.stops[i]; stop != nil {
			c.stops[i] = nil
			wg.Go(stop)
		}
	}
	wg.Wait()
}

// Erase gives stopped members empty disks.
func (c *Cluster) Erase(indexes ...int) {
	for _, i := range indexes {
		if err := os.RemoveAll(c.Configs[i].Dir); err != nil {
			c.t.Fatal(err)
		}
	}
}

// Backup copies a stopped member's disk, and returns what puts the copy back.
func (c *Cluster) Backup(index int) (restore func()) {
	backup := filepath.Join(c.t.TempDir(), "backup")
	if err := os.CopyFS(backup, os.DirFS(c.Configs[index].Dir)); err != nil {
		c.t.Fatal(err)
	}
	return func() {
		c.Erase(index)
		if err := os.Rename(backup, c.Configs[index].Dir); err != nil {
			c.t.Fatal(err)
		}
	}
}

// Dial returns the client of a keeper that is no member. It uses the members
// in indexes, or else all.
func (c *Cluster) Dial(self *identity.Self, indexes ...int) *clientv3.Client {
	cfg := quorum.Config{Self: self, Members: c.Configs[0].Members, Deadline: Deadline}
	if len(indexes) > 0 {
		cfg.Members = nil
		for _, i := range indexes {
			cfg.Members = append(cfg.Members, c.Configs[0].Members[i])
		}
	}
	client, err := quorum.Dial(cfg, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// ownIP returns a loopback address that nobody else uses, where there are many.
func ownIP() netip.Addr {
	if runtime.GOOS != "linux" {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return netip.AddrFrom4([4]byte{127, byte(128 + rand.IntN(64)), byte(rand.IntN(256)), byte(1 + rand.IntN(254))})
}

var ports atomic.Uint32

// freeAddr stays below the ports that the system hands to outgoing connections,
// so that none is taken while its member is stopped.
func freeAddr(t testing.TB, ip netip.Addr) string {
	for range 1000 {
		if addr := netip.AddrPortFrom(ip, uint16(20000+ports.Add(1)%10000)).String(); !listening(addr) {
			return addr
		}
	}
	t.Fatalf("no free port on %v", ip)
	return ""
}

// listening tries a port by dialling, as a listener of its own could outlive it.
func listening(addr string) bool {
	conn, err := net.Dial("tcp", addr)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}
