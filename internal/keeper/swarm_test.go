package keeper_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simetcd"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// swarm is one keeper and seven hosts, storing 2 of 4, inside the test's process.
// Under [simtest.Run] it has fake time, and the simulator's network, etcd and
// disks. Otherwise it has the real ones, which is only for a test that needs them.
type swarm struct {
	*testing.T
	network  rpctest.Network
	set      identity.SignedSet // the first
	code     erasure.Code
	deadline settings.Deadline
	period   time.Duration // of proofs, for keepers that start from now on; zero for the default
	keeper   *node
	cluster  // the first keeper's
	hosts    []*node
	operator *identity.Self
	client   *client.Client

	inFolders bool        // its disks are real
	placeHost func(*node) // gives a new host its address, if it is set
}

// cluster is an etcd with one member.
type cluster struct {
	members []quorum.Member // if it is real
	standIn *simetcd.Etcd   // if it is not
}

// node is a keeper or a host that can be stopped, and started again.
type node struct {
	self      *identity.Self
	addr      string
	dir       string // of its disk, unless that is in memory
	memory    *memoryDisk
	etcd      *simetcd.Member // of a simulated keeper that is a member
	source    netip.Addr      // of its connections, which tells its machine
	region    string
	vouchers  identity.Vouchers    // a host's; change or read them only while it is stopped
	disk      int64                // the speed that it gives
	shares    *sharedDisk          // with other hosts, if it is set
	link      int64                // its limit each way, in bytes a second
	space     int64                // its limit, if it has one
	dial      rpc.Dial             // of a keeper, if not the usual
	index     disk.FS              // likewise
	restored  bool                 // what the admin says of a keeper's disk
	leaving   bool                 // what a host's owner wants when it starts
	openFiles int                  // its limit on descriptors, if it has one
	configure func(*keeper.Config) // has the last word on a keeper's settings, if it is set
	run       func(context.Context, net.Listener) error
	stop      func()
}

func (n *node) peer() rpc.Peer { return rpc.Peer{ID: n.self.ID(), Addr: n.addr} }

func newSwarm(t *testing.T) *swarm { return newSwarmWith(t, quorumtest.Deadline) }

// newPatientSwarm is for tests that make each call once, and renew no ticket. On a
// busy machine they would else outlast the ticket, or the keeper's session.
func newPatientSwarm(t *testing.T) *swarm { return newSwarmWith(t, settings.Deadline(10*time.Minute)) }

// newSwarmInFolders is for tests that need a real file system.
func newSwarmInFolders(t *testing.T) *swarm { return startSwarm(t, quorumtest.Deadline, true) }

func newSwarmWith(t *testing.T, deadline settings.Deadline) *swarm {
	return startSwarm(t, deadline, simtest.Network(t) == nil)
}

func startSwarm(t *testing.T, deadline settings.Deadline, inFolders bool) *swarm {
	return startSwarmOf(t, 4, 7, deadline, inFolders)
}

// startSwarmOf starts a swarm that stores 2 of n.
// A test on real time is left to run by itself. Beside those on fake time, which take every core, its keeper would starve.
func startSwarmOf(t *testing.T, n, hosts int, deadline settings.Deadline, inFolders bool) *swarm {
	return startSwarmIn(t, rpctest.NewNetwork(), n, hosts, deadline, inFolders)
}

func startSwarmIn(t *testing.T, network rpctest.Network, n, hosts int, deadline settings.Deadline, inFolders bool) *swarm {
	s := startUnfoundedSwarm(t, network, n, hosts, deadline, inFolders)
	s.awaitGoodHosts()
	s.sendEndWait(api.EndWaitRequest{NewNetwork: true})
	return s
}

// startUnfoundedSwarm waits for nothing, and the admin has yet to run end-wait.
func startUnfoundedSwarm(t *testing.T, network rpctest.Network, n, hosts int, deadline settings.Deadline, inFolders bool) *swarm {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, n)
	s := &swarm{T: t, network: network, code: code, inFolders: inFolders}
	if !s.simulated() {
		s.network.Members = 1
	}
	s.set = s.network.Set(1, code, deadline)
	s.deadline = deadline
	k, cluster := s.newKeeper(s.network.Keeper())
	s.keeper, s.cluster = s.start(k), cluster

	for range hosts {
		s.addHost()
	}
	s.operator = s.network.Operator()
	s.client = s.clientOf(s.operator)
	return s
}

// endWait is `holdfast end-wait --yes` in a network that is not new.
func (s *swarm) endWait() api.WaitEnded { return s.sendEndWait(api.EndWaitRequest{AcceptLoss: true}) }

// sendEndWait tries until the keeper takes the request.
func (s *swarm) sendEndWait(req api.EndWaitRequest) (ended api.WaitEnded) {
	admin := rpctest.Client(s.T, s.network.Admin)
	s.await("the keeper to take the admin's word", func() (taken bool) {
		var err error
		ended, err = api.EndWait.Do(s.Context(), admin, s.keeper.peer(), req)
		return err == nil && !ended.Resuming
	})
	return ended
}

func (s *swarm) awaitGoodHosts() {
	s.await("all hosts to be good", func() bool {
		status, _ := s.client.Status(s.Context())
		return status.Complete && len(status.Hosts) == len(s.hosts) && !slices.ContainsFunc(status.Hosts, func(h api.HostReport) bool { return h.Standing != api.Good })
	})
}

// addHost starts a host that may have any seat.
func (s *swarm) addHost() {
	if s.network.Closed {
		s.addInvited(firstInvitation)
	} else {
		s.addGuest()
	}
}

func (s *swarm) startHost(self *identity.Self, vouchers ...identity.Voucher) *node {
	return s.start(s.newHost(self, vouchers...))
}

func (s *swarm) newHost(self *identity.Self, vouchers ...identity.Voucher) *node {
	ip, _, _ := net.SplitHostPort(s.keeper.addr)
	h, keepers := s.newNode(self, net.JoinHostPort(ip, "0")), []rpc.Peer{s.keeper.peer()}
	h.vouchers = vouchers
	if s.placeHost != nil {
		s.placeHost(h)
	}
	h.run = func(ctx context.Context, l net.Listener) error {
		leaving, files, diskID := h.leaving, h.files(), uint32(0)
		if h.shares != nil {
			files, diskID = onSharedDisk{files, h.shares}, 1
		}
		node, err := host.New(host.Config{
			Self: s.afresh(h.self), DataDir: h.dir, FS: files, DiskID: diskID, Addr: h.addr, Source: h.source, Dial: s.dialFrom(h.source),
			Region: h.region, Disk: h.disk, Up: h.link, Down: h.link, Space: h.space, Keepers: keepers, Leaving: func() bool { return leaving },
			Vouchers: h.vouchers, SaveVouchers: func(all identity.Vouchers) error { h.vouchers = all; return nil },
		})
		if err != nil {
			return err
		}
		return node.Run(ctx, l)
	}
	return h
}

// newKeeper returns a keeper that is a quorum by itself, and has yet to be started.
func (s *swarm) newKeeper(self *identity.Self) (*node, cluster) {
	k, c := s.newNode(self, ""), cluster{}
	if s.simulated() {
		k.addr = netip.AddrPortFrom(simtest.Loopback, 0).String()
		c.standIn, k.etcd = simtest.StartEtcd(s.T)
	} else {
		at := quorumtest.New(s.T, 1).Configs[0].Members[0]
		k.addr = at.Peer.Addr
		c.members = []quorum.Member{{Peer: k.peer(), PeerAddr: at.PeerAddr, ClientAddr: at.ClientAddr}}
	}
	k.run = s.runKeeper(k, c)
	return k, c
}

func (s *swarm) configOf(k *node, c cluster) keeper.Config {
	cfg := keeper.Config{
		Self: s.afresh(k.self), DataDir: k.dir, Addr: k.addr, Source: netip.MustParseAddrPort(k.addr).Addr(), Members: c.members, OpenFiles: k.openFiles, Restored: k.restored,
		Log:      slog.New(slog.NewTextHandler(s.Output(), nil)).With("keeper", k.self.ID().Short()),
		Settings: settings.Network{Code: s.code, Deadline: s.deadline, Period: s.period}, Dial: rpctest.Dial(s.T),
	}
	if d := k.memory; d != nil {
		cfg.FS, cfg.IndexFS = d.files, cmp.Or(k.index, disk.FS(d.index))
	}
	if k.dial != nil {
		cfg.Dial = k.dial
	}
	return cfg
}

func (s *swarm) runKeeper(k *node, c cluster) func(context.Context, net.Listener) error {
	return func(ctx context.Context, l net.Listener) error {
		cfg := s.configOf(k, c)
		if c.standIn != nil {
			cfg.Etcd = c.standIn.Client(simtest.Sockets(s.T, cfg.Source))
		}
		if k.etcd != nil {
			k.etcd.SetRunning(true)
			defer k.etcd.Leave()
		}
		if k.configure != nil {
			k.configure(&cfg)
		}
		node, err := keeper.New(cfg)
		if err != nil {
			return err
		}
		return node.Run(ctx, l)
	}
}

// afresh returns a key as a new process would have it, knowing of the first set and of no revocations.
func (s *swarm) afresh(self *identity.Self) *identity.Self {
	self, err := identity.DecodePEM(self.EncodePEM())
	if err == nil {
		_, err = self.Trust().Adopt(s.set)
	}
	if err != nil {
		s.Error(err)
	}
	return self
}

func (s *swarm) simulated() bool { return simtest.Network(s.T) != nil }

// dialFrom returns how a process at source makes connections. The source is optional.
func (s *swarm) dialFrom(source netip.Addr) rpc.Dial {
	if s.simulated() && source.IsValid() {
		return simtest.Sockets(s.T, source).Dial
	}
	return rpctest.Dial(s.T)
}

func (s *swarm) listen(n *node) net.Listener {
	var l net.Listener
	if at := netip.MustParseAddrPort(n.addr); s.simulated() {
		l = simtest.Sockets(s.T, at.Addr()).Listen(at.Port())
	} else {
		var err error
		l, err = net.Listen("tcp", n.addr)
		s.must(err)
	}
	if addr := l.Addr().String(); addr != n.addr { // At a restart, other nodes may be reading it.
		n.addr = addr
	}
	return l
}

func (s *swarm) start(n *node) *node {
	l, done := s.listen(n), make(chan struct{})
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer close(done)
		if err := n.run(ctx, l); err != nil {
			s.Errorf("node %s: %v", n.addr, err)
		}
	}()
	n.stop = sync.OnceFunc(func() {
		cancel()
		<-done
	})
	s.Cleanup(n.stop)
	return n
}

// clientOf returns a client whose config names the first keeper, and any others that are given.
// It asks no host where a file is, so a read shows that a keeper knows.
func (s *swarm) clientOf(self *identity.Self, others ...rpc.Peer) *client.Client {
	return s.clientWith(self, others)
}

func (s *swarm) clientWith(self *identity.Self, others []rpc.Peer, opts ...client.Option) *client.Client {
	path := filepath.Join(s.TempDir(), "client.toml")
	s.must(config.Client{Self: self, Invitation: config.Invitation{Network: s.network.Admin.Network(), Keepers: append(others, s.keeper.peer()), Set: s.set}}.Save(path))
	c, err := client.Open(path, append([]client.Option{client.WithDialer(rpctest.Dial(s.T)), client.WithKeepersOnly()}, opts...)...)
	s.must(err)
	s.Cleanup(func() { c.Close() })
	return c
}

func (s *swarm) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// await waits for something that must happen. How soon is for the drills to judge.
func (s *swarm) await(what string, happened func() bool) {
	s.Helper()
	for end := time.Now().Add(2 * time.Minute); !happened(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) || s.Failed() {
			s.Fatalf("gave up waiting for %s", what)
		}
	}
}

type file struct {
	cid  client.ContentID
	data []byte
}

func random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func (s *swarm) put(size int) file {
	s.Helper()
	return s.putData(random(size))
}

func (s *swarm) putData(data []byte) file {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	cid, err := s.client.Put(ctx, bytes.NewReader(data), int64(len(data)))
	s.must(err)
	return file{cid, data}
}

// awaitFile waits until f can be fetched, and never hears that it is not there.
func (s *swarm) awaitFile(f file) {
	s.Helper()
	s.await(fmt.Sprint("file ", f.cid), func() bool {
		var got bytes.Buffer
		err := s.client.Get(s.Context(), f.cid, &got)
		if client.CodeOf(err) == client.NotFound || err == nil && !bytes.Equal(got.Bytes(), f.data) {
			s.Fatalf("file %v: %d bytes, %v", f.cid, got.Len(), err)
		}
		return err == nil
	})
}

// holders returns the hosts that the keeper says hold f, with nil for a slot
// that is not held.
func (s *swarm) holders(f file) []*node {
	report, _ := s.client.Stat(s.Context(), f.cid)
	holders := make([]*node, s.code.N)
	for i, slot := range report.Slots {
		if at := slices.IndexFunc(s.hosts, func(h *node) bool { return h.self.ID() == slot.Host }); at >= 0 && slot.State == "held" {
			holders[i] = s.hosts[at]
		}
	}
	return holders
}

// awaitWhole waits until every slot of f is held, by others than those named.
func (s *swarm) awaitWhole(f file, without ...*node) (holders []*node) {
	s.Helper()
	s.await("the file to be whole", func() bool {
		holders = s.holders(f)
		return !slices.ContainsFunc(holders, func(h *node) bool { return h == nil || slices.Contains(without, h) })
	})
	return holders
}

func (s *swarm) anyStatus() (status api.SwarmReport) {
	s.await("a status", func() bool {
		var err error
		status, err = s.client.Status(s.Context())
		return err == nil
	})
	return status
}

func (s *swarm) standing(n *node) api.Standing {
	status := s.anyStatus()
	return status.Hosts[slices.IndexFunc(status.Hosts, func(h api.HostReport) bool { return h.ID == n.self.ID() })].Standing
}
