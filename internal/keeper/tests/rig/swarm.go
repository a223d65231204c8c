package rig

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

// Swarm is one keeper and seven hosts, storing 2 of 4, inside the test's process.
// Under [simtest.Run] it has fake time, and the simulator's network, etcd and
// disks. Otherwise it has the real ones, which is only for a test that needs them.
type Swarm struct {
	*testing.T
	Network  rpctest.Network
	Set      identity.SignedSet // the first
	Code     erasure.Code
	Deadline settings.Deadline
	Period   time.Duration // of proofs, for keepers that start from now on; zero for the default
	Keeper   *Node
	Cluster  // the first keeper's
	Hosts    []*Node
	Operator *identity.Self
	Client   *client.Client

	inFolders bool        // its disks are real
	PlaceHost func(*Node) // gives a new host its address, if it is set
}

// Cluster is an etcd with one member.
type Cluster struct {
	Members []quorum.Member // if it is real
	StandIn *simetcd.Etcd   // if it is not
}

// Node is a keeper or a host that can be stopped, and started again.
type Node struct {
	Self      *identity.Self
	Addr      string
	Dir       string // of its disk, unless that is in memory
	Memory    *MemoryDisk
	Etcd      *simetcd.Member // of a simulated keeper that is a member
	Source    netip.Addr      // of its connections, which tells its machine
	Region    string
	Vouchers  identity.Vouchers    // a host's; change or read them only while it is stopped
	Disk      int64                // the speed that it gives
	Shares    *SharedDisk          // with other hosts, if it is set
	Link      int64                // its limit each way, in bytes a second
	Space     int64                // its limit, if it has one
	Dial      rpc.Dial             // of a keeper, if not the usual
	Index     disk.FS              // likewise
	Restored  bool                 // what the admin says of a keeper's disk
	Leaving   bool                 // what a host's owner wants when it starts
	OpenFiles int                  // its limit on descriptors, if it has one
	Configure func(*keeper.Config) // has the last word on a keeper's settings, if it is set
	Run       func(context.Context, net.Listener) error
	Stop      func()
}

func (n *Node) Peer() rpc.Peer { return rpc.Peer{ID: n.Self.ID(), Addr: n.Addr} }

func NewSwarm(t *testing.T) *Swarm { return NewSwarmWith(t, quorumtest.Deadline) }

// NewPatientSwarm is for tests that make each call once, and renew no ticket. On a
// busy machine they would else outlast the ticket, or the keeper's session.
func NewPatientSwarm(t *testing.T) *Swarm { return NewSwarmWith(t, settings.Deadline(10*time.Minute)) }

// NewSwarmInFolders is for tests that need a real file system.
func NewSwarmInFolders(t *testing.T) *Swarm { return startSwarm(t, quorumtest.Deadline, true) }

func NewSwarmWith(t *testing.T, deadline settings.Deadline) *Swarm {
	return startSwarm(t, deadline, simtest.Network(t) == nil)
}

func startSwarm(t *testing.T, deadline settings.Deadline, inFolders bool) *Swarm {
	return StartSwarmOf(t, 4, 7, deadline, inFolders)
}

// StartSwarmOf starts a swarm that stores 2 of n.
// A test on real time is left to run by itself. Beside those on fake time, which take every core, its keeper would starve.
func StartSwarmOf(t *testing.T, n, hosts int, deadline settings.Deadline, inFolders bool) *Swarm {
	return StartSwarmIn(t, rpctest.NewNetwork(), n, hosts, deadline, inFolders)
}

func StartSwarmIn(t *testing.T, network rpctest.Network, n, hosts int, deadline settings.Deadline, inFolders bool) *Swarm {
	s := StartUnfoundedSwarm(t, network, n, hosts, deadline, inFolders)
	s.AwaitGoodHosts()
	s.SendEndWait(api.EndWaitRequest{NewNetwork: true})
	return s
}

// StartUnfoundedSwarm waits for nothing, and the admin has yet to run end-wait.
func StartUnfoundedSwarm(t *testing.T, network rpctest.Network, n, hosts int, deadline settings.Deadline, inFolders bool) *Swarm {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, n)
	s := &Swarm{T: t, Network: network, Code: code, inFolders: inFolders}
	if !s.simulated() {
		if onlyFakeTime {
			t.Fatal("a swarm on the real clock would starve here: use simtest.Run, or move the test to package realtime")
		}
		s.Network.Members = 1
	}
	s.Set = s.Network.Set(1, code, deadline)
	s.Deadline = deadline
	k, cluster := s.NewKeeper(s.Network.Keeper())
	s.Keeper, s.Cluster = s.Start(k), cluster

	for range hosts {
		s.AddHost()
	}
	s.Operator = s.Network.Operator()
	s.Client = s.ClientOf(s.Operator)
	return s
}

// EndWait is `holdfast end-wait --yes` in a network that is not new.
func (s *Swarm) EndWait() api.WaitEnded { return s.SendEndWait(api.EndWaitRequest{AcceptLoss: true}) }

// SendEndWait tries until the keeper takes the request.
func (s *Swarm) SendEndWait(req api.EndWaitRequest) (ended api.WaitEnded) {
	admin := rpctest.Client(s.T, s.Network.Admin)
	s.Await("the keeper to take the admin's word", func() (taken bool) {
		var err error
		ended, err = api.EndWait.Do(s.Context(), admin, s.Keeper.Peer(), req)
		return err == nil && !ended.Resuming
	})
	return ended
}

func (s *Swarm) AwaitGoodHosts() {
	s.Await("all hosts to be good", func() bool {
		status, _ := s.Client.Status(s.Context())
		return status.Complete && len(status.Hosts) == len(s.Hosts) && !slices.ContainsFunc(status.Hosts, func(h api.HostReport) bool { return h.Standing != api.Good })
	})
}

// AddHost starts a host that may have any seat.
func (s *Swarm) AddHost() {
	if s.Network.Closed {
		s.AddInvited(FirstInvitation)
	} else {
		s.AddGuest()
	}
}

func (s *Swarm) StartHost(self *identity.Self, vouchers ...identity.Voucher) *Node {
	return s.Start(s.newHost(self, vouchers...))
}

func (s *Swarm) newHost(self *identity.Self, vouchers ...identity.Voucher) *Node {
	ip, _, _ := net.SplitHostPort(s.Keeper.Addr)
	h, keepers := s.NewNode(self, net.JoinHostPort(ip, "0")), []rpc.Peer{s.Keeper.Peer()}
	h.Vouchers = vouchers
	if s.PlaceHost != nil {
		s.PlaceHost(h)
	}
	h.Run = func(ctx context.Context, l net.Listener) error {
		leaving, files, diskID := h.Leaving, h.Files(), uint32(0)
		if h.Shares != nil {
			files, diskID = onSharedDisk{files, h.Shares}, 1
		}
		node, err := host.New(host.Config{
			Self: s.Afresh(h.Self), DataDir: h.Dir, FS: files, DiskID: diskID, Addr: h.Addr, Source: h.Source, Dial: s.DialFrom(h.Source),
			Region: h.Region, Disk: h.Disk, Up: h.Link, Down: h.Link, Space: h.Space, Keepers: keepers, Leaving: func() bool { return leaving },
			Vouchers: h.Vouchers, SaveVouchers: func(all identity.Vouchers) error { h.Vouchers = all; return nil },
		})
		if err != nil {
			return err
		}
		return node.Run(ctx, l)
	}
	return h
}

// NewKeeper returns a keeper that is a quorum by itself, and has yet to be started.
func (s *Swarm) NewKeeper(self *identity.Self) (*Node, Cluster) {
	k, c := s.NewNode(self, ""), Cluster{}
	if s.simulated() {
		k.Addr = netip.AddrPortFrom(simtest.Loopback, 0).String()
		c.StandIn, k.Etcd = simtest.StartEtcd(s.T)
	} else {
		at := quorumtest.New(s.T, 1).Configs[0].Members[0]
		k.Addr = at.Peer.Addr
		c.Members = []quorum.Member{{Peer: k.Peer(), PeerAddr: at.PeerAddr, ClientAddr: at.ClientAddr}}
	}
	k.Run = s.RunKeeper(k, c)
	return k, c
}

func (s *Swarm) ConfigOf(k *Node, c Cluster) keeper.Config {
	cfg := keeper.Config{
		Self: s.Afresh(k.Self), DataDir: k.Dir, Addr: k.Addr, Source: netip.MustParseAddrPort(k.Addr).Addr(), Members: c.Members, OpenFiles: k.OpenFiles, Restored: k.Restored,
		Log:      slog.New(slog.NewTextHandler(s.Output(), nil)).With("keeper", k.Self.ID().Short()),
		Settings: settings.Network{Code: s.Code, Deadline: s.Deadline, Period: s.Period}, Dial: rpctest.Dial(s.T),
	}
	if d := k.Memory; d != nil {
		cfg.FS, cfg.IndexFS = d.Files, cmp.Or(k.Index, disk.FS(d.Index))
	}
	if k.Dial != nil {
		cfg.Dial = k.Dial
	}
	return cfg
}

func (s *Swarm) RunKeeper(k *Node, c Cluster) func(context.Context, net.Listener) error {
	return func(ctx context.Context, l net.Listener) error {
		cfg := s.ConfigOf(k, c)
		if c.StandIn != nil {
			cfg.Etcd = c.StandIn.Client(simtest.Sockets(s.T, cfg.Source))
		}
		if k.Etcd != nil {
			k.Etcd.SetRunning(true)
			defer k.Etcd.Leave()
		}
		if k.Configure != nil {
			k.Configure(&cfg)
		}
		node, err := keeper.New(cfg)
		if err != nil {
			return err
		}
		return node.Run(ctx, l)
	}
}

// Afresh returns a key as a new process would have it, knowing of the first set and of no revocations.
func (s *Swarm) Afresh(self *identity.Self) *identity.Self {
	self, err := identity.DecodePEM(self.EncodePEM())
	if err == nil {
		_, err = self.Trust().Adopt(s.Set)
	}
	if err != nil {
		s.Error(err)
	}
	return self
}

func (s *Swarm) simulated() bool { return simtest.Network(s.T) != nil }

// DialFrom returns how a process at source makes connections. The source is optional.
func (s *Swarm) DialFrom(source netip.Addr) rpc.Dial {
	if s.simulated() && source.IsValid() {
		return simtest.Sockets(s.T, source).Dial
	}
	return rpctest.Dial(s.T)
}

func (s *Swarm) Listen(n *Node) net.Listener {
	var l net.Listener
	if at := netip.MustParseAddrPort(n.Addr); s.simulated() {
		l = simtest.Sockets(s.T, at.Addr()).Listen(at.Port())
	} else {
		var err error
		l, err = net.Listen("tcp", n.Addr)
		s.Must(err)
	}
	if addr := l.Addr().String(); addr != n.Addr { // At a restart, other nodes may be reading it.
		n.Addr = addr
	}
	return l
}

func (s *Swarm) Start(n *Node) *Node {
	l, done := s.Listen(n), make(chan struct{})
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer close(done)
		if err := n.Run(ctx, l); err != nil {
			s.Errorf("node %s: %v", n.Addr, err)
		}
	}()
	n.Stop = sync.OnceFunc(func() {
		cancel()
		<-done
	})
	s.Cleanup(n.Stop)
	return n
}

// ClientOf returns a client whose config names the first keeper, and any others that are given.
// It asks no host where a file is, so a read shows that a keeper knows.
func (s *Swarm) ClientOf(self *identity.Self, others ...rpc.Peer) *client.Client {
	return s.ClientWith(self, others)
}

func (s *Swarm) ClientWith(self *identity.Self, others []rpc.Peer, opts ...client.Option) *client.Client {
	path := filepath.Join(s.TempDir(), "client.toml")
	s.Must(config.Client{Self: self, Invitation: config.Invitation{Network: s.Network.Admin.Network(), Keepers: append(others, s.Keeper.Peer()), Set: s.Set}}.Save(path))
	c, err := client.Open(path, append([]client.Option{client.WithDialer(rpctest.Dial(s.T)), client.WithKeepersOnly()}, opts...)...)
	s.Must(err)
	s.Cleanup(func() { c.Close() })
	return c
}

func (s *Swarm) Must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// Await waits for something that must happen. How soon is for the drills to judge.
func (s *Swarm) Await(what string, happened func() bool) {
	s.Helper()
	for end := time.Now().Add(2 * time.Minute); !happened(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) || s.Failed() {
			s.Fatalf("gave up waiting for %s", what)
		}
	}
}

type File struct {
	Cid  client.ContentID
	Data []byte
}

func Random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func (s *Swarm) Put(size int) File {
	s.Helper()
	return s.PutData(Random(size))
}

func (s *Swarm) PutData(data []byte) File {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	cid, err := s.Client.Put(ctx, bytes.NewReader(data), int64(len(data)))
	s.Must(err)
	return File{cid, data}
}

// AwaitFile waits until f can be fetched, and never hears that it is not there.
func (s *Swarm) AwaitFile(f File) {
	s.Helper()
	s.Await(fmt.Sprint("file ", f.Cid), func() bool {
		var got bytes.Buffer
		err := s.Client.Get(s.Context(), f.Cid, &got)
		if client.CodeOf(err) == client.NotFound || err == nil && !bytes.Equal(got.Bytes(), f.Data) {
			s.Fatalf("file %v: %d bytes, %v", f.Cid, got.Len(), err)
		}
		return err == nil
	})
}

// Holders returns the hosts that the keeper says hold f, with nil for a slot
// that is not held.
func (s *Swarm) Holders(f File) []*Node {
	report, _ := s.Client.Stat(s.Context(), f.Cid)
	holders := make([]*Node, s.Code.N)
	for i, slot := range report.Slots {
		if at := slices.IndexFunc(s.Hosts, func(h *Node) bool { return h.Self.ID() == slot.Host }); at >= 0 && slot.State == "held" {
			holders[i] = s.Hosts[at]
		}
	}
	return holders
}

// AwaitWhole waits until every slot of f is held, by others than those named.
func (s *Swarm) AwaitWhole(f File, without ...*Node) (holders []*Node) {
	s.Helper()
	s.Await("the file to be whole", func() bool {
		holders = s.Holders(f)
		return !slices.ContainsFunc(holders, func(h *Node) bool { return h == nil || slices.Contains(without, h) })
	})
	return holders
}

func (s *Swarm) AnyStatus() (status api.SwarmReport) {
	s.Await("a status", func() bool {
		var err error
		status, err = s.Client.Status(s.Context())
		return err == nil
	})
	return status
}

func (s *Swarm) Standing(n *Node) api.Standing {
	status := s.AnyStatus()
	return status.Hosts[slices.IndexFunc(status.Hosts, func(h api.HostReport) bool { return h.ID == n.Self.ID() })].Standing
}
