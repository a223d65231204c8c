package sim

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/seeded"
	"github.com/ferrowood/holdfast/internal/sim/simetcd"
	"github.com/ferrowood/holdfast/internal/sim/simnet"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// Node is a keeper or a host, on a machine of its own. One goroutine at a time may change it.
type Node struct {
	Name   string
	Self   *identity.Self
	Addr   netip.AddrPort // where others call it
	Region string
	// Vouchers are a host's from its next start. They lie beside its key, and not on its Disk.
	Vouchers identity.Vouchers
	// Port is where it listens from its next start. If that is not Addr's, another
	// program may stand at Addr.
	Port uint16
	// Link is its machine's upload from its next start, and Limit is what a host is told
	// that its link carries, both in bytes a second.
	Link, Limit int64
	// Space is what a host offers from its next start, in bytes. Zero is its whole disk.
	Space int64

	swarm        *Swarm
	member       *simetcd.Member // nil unless it runs etcd
	disk         atomic.Pointer[Disk]
	onWrite      func()
	hook         disktest.Hook
	etcd         *simetcd.Etcd // a keeper's
	leaving      atomic.Bool
	secrets      atomic.Pointer[[]sums.Secret] // a keeper's. They lie beside its key, and not on its Disk
	memberFailed bool
	process      *process // nil while it is down
	hasRun       bool
	dateError    time.Duration
	powerOn      func() // set while its machine is off
}

// Disk is all that a node has saved.
type Disk struct {
	Data  *disktest.FS // a host's shelves, or a keeper's own files
	Index *disktest.FS
	etcd  simetcd.MemberDisk
}

// process is one run of a node.
type process struct {
	seeded.Process
	sockets *simnet.Sockets
	stop    context.CancelFunc
	paused  bool
}

func (s *Swarm) newNode(name string, self *identity.Self, addr netip.AddrPort) *Node {
	n := &Node{Name: name, Self: self, Addr: addr, Port: addr.Port(), Link: fastLink, swarm: s, onWrite: func() {}}
	n.disk.Store(NewDisk())
	n.secrets.Store(new([]sums.Secret))
	return n
}

// diskSize is far more than a simulated swarm stores.
const diskSize = 16 << 30

// NewDisk returns an empty disk.
func NewDisk() *Disk {
	d := &Disk{Data: disktest.New(), Index: disktest.New()}
	d.SetFull(false)
	return d
}

// Peer returns the node's key and address.
func (n *Node) Peer() rpc.Peer { return rpc.Peer{ID: n.Self.ID(), Addr: n.Addr.String()} }

// Disk returns the node's disk. It is another after each kill.
func (n *Node) Disk() *Disk { return n.disk.Load() }

// CopyDisk returns a snapshot of the node's disk, unsynced writes included.
func (n *Node) CopyDisk() *Disk {
	d := n.Disk()
	c := &Disk{Data: d.Data.Clone(), Index: d.Index.Clone()}
	if n.member != nil {
		c.etcd = n.member.Disk()
	}
	return c
}

// SetFull has the disk take no more bytes, as if something else had filled it, or undoes that.
func (d *Disk) SetFull(full bool) {
	capacity := int64(diskSize)
	if full {
		capacity = 0
	}
	d.Data.SetCapacity(capacity)
	d.Index.SetCapacity(capacity)
}

// SetDisk gives a node that is down another disk.
func (n *Node) SetDisk(d *Disk) {
	n.Disk().Data.SetHook(nil)
	n.Disk().Index.SetHook(nil)
	n.disk.Store(d)
	if n.member != nil {
		n.member.SetDisk(d.etcd)
	}
	n.hookDisk()
	n.onWrite()
}

// OnWrite has f called before each change to the node's Data, and when it gets another disk.
func (n *Node) OnWrite(f func()) {
	n.onWrite = f
	n.hookDisk()
}

// SetDiskHook has hook run before each call on the node's disk, through restarts too.
// Nil is none.
func (n *Node) SetDiskHook(hook disktest.Hook) {
	n.hook = hook
	n.hookDisk()
}

func (n *Node) hookDisk() {
	hook, onWrite := n.hook, n.onWrite
	n.Disk().Index.SetHook(hook)
	n.Disk().Data.SetHook(func(op disktest.Op) error {
		if op == disktest.Write || op == disktest.Name {
			onWrite()
		}
		if hook == nil {
			return nil
		}
		return hook(op)
	})
}

// SetMemberFailed takes a keeper's etcd out of the cluster, as a disk that it cannot
// write to would, or undoes that.
func (n *Node) SetMemberFailed(failed bool) {
	n.memberFailed = failed
	n.runMember()
}

func (n *Node) runMember() {
	if n.member != nil {
		n.member.SetRunning(n.process != nil && !n.process.paused && !n.memberFailed && !n.Exited())
	}
}

// Exited reports whether the node's process has ended by itself. Kill it before the next start.
func (n *Node) Exited() bool { return n.process != nil && n.process.sockets.Closed() }

// Leave has a host ask for its shelves to be moved, as `holdfast host leave` does.
func (n *Node) Leave() { n.leaving.Store(true) }

// Start starts a node that is down.
func (n *Node) Start() {
	if n.powerOn != nil {
		n.powerOn()
		n.powerOn = nil
	}
	ctx, stop := context.WithCancel(context.Background())
	p := &process{sockets: n.Sockets(), stop: stop}
	log := slog.New(untilDeath{n.swarm.log.With("node", n.Name).Handler(), p.sockets, n.swarm})
	listener, hasRun, disk := p.sockets.Listen(n.Port), n.hasRun, n.Disk()
	n.process, n.hasRun = p, true
	p.Process = seeded.Go(n.Name, func() {
		if n.dateError != 0 {
			seeded.Current().SetDateError(n.dateError)
		}
		var err error
		if n.Self.Role() == identity.Keeper {
			err = n.runKeeper(ctx, p.sockets, listener, disk, hasRun, log)
		} else {
			err = n.runHost(ctx, p.sockets, listener, disk, log)
		}
		if ctx.Err() == nil {
			log.Error("the process has ended", "error", err)
			p.sockets.Close()
		}
	})
	n.runMember()
}

// Sockets returns those of a new process on the node's machine.
func (n *Node) Sockets() *simnet.Sockets { return n.swarm.Network.Open(n.Addr.Addr(), n.Link) }

// loadKey returns the node's key as a new process would have it.
func (n *Node) loadKey() (*identity.Self, error) {
	self, err := identity.DecodePEM(n.Self.EncodePEM())
	if err == nil {
		_, err = self.Trust().Adopt(n.swarm.set)
	}
	return self, err
}

func (n *Node) runKeeper(ctx context.Context, sockets *simnet.Sockets, l net.Listener, d *Disk, hasRun bool, log *slog.Logger) error {
	self, err := n.loadKey()
	if err != nil {
		return err
	}
	k, err := keeper.New(keeper.Config{
		Self: self, Addr: n.Addr.String(), Settings: n.swarm.Settings, HasRun: hasRun, Log: log,
		Dial: sockets.Dial, Etcd: n.etcd.Client(sockets), FS: d.Data, IndexFS: d.Index,
		Secrets: *n.secrets.Load(), SaveSecrets: func(all []sums.Secret) error { n.secrets.Store(&all); return nil },
	})
	if err != nil {
		return err
	}
	return k.Run(ctx, l)
}

func (n *Node) runHost(ctx context.Context, sockets *simnet.Sockets, l net.Listener, d *Disk, log *slog.Logger) error {
	self, err := n.loadKey()
	if err != nil {
		return err
	}
	h, err := host.New(host.Config{
		Self: self, Addr: n.Addr.String(), Region: n.Region, Keepers: n.swarm.Invitation().Keepers,
		Up: n.Limit, Down: n.Limit, Space: n.Space, Log: log, Dial: sockets.Dial, FS: d.Data, Leaving: n.leaving.Load, Vouchers: n.Vouchers,
	})
	if err != nil {
		return err
	}
	return h.Run(ctx, l)
}

// Kill ends the node's process, as SIGKILL would. Its goroutines wind down on a
// disk and sockets that nobody sees any more.
func (n *Node) Kill() {
	p := n.process
	if p == nil {
		return
	}
	p.sockets.Close()
	if n.member != nil {
		n.member.Leave()
	}
	n.SetDisk(n.CopyDisk())
	if p.stop(); p.paused {
		p.Resume()
	}
	n.process = nil
}

// PowerCut is a kill that loses or tears unsynced writes, and of which no peer
// hears until the node starts again.
func (n *Node) PowerCut() {
	if n.powerOn == nil {
		n.powerOn = n.swarm.Network.Cut([]netip.Addr{n.Addr.Addr()}, nil)
	}
	rng := n.swarm.rng
	n.Kill()
	d := n.Disk()
	after := &Disk{Data: d.Data.Crash(rng), Index: d.Index.Crash(rng), etcd: d.etcd}
	after.SetFull(false)
	n.SetDisk(after)
}

// SetDateError sets the clock of the node's machine wrong by so much, through restarts too. It takes package seeded's patches.
func (n *Node) SetDateError(by time.Duration) {
	if n.dateError = by; n.process != nil && !n.Exited() {
		n.process.SetDateError(by)
	}
}

// Pause freezes the node's process, as SIGSTOP would. It takes package seeded's patches.
func (n *Node) Pause() { n.setPaused(true, n.process.Pause) }

// Resume undoes [Node.Pause].
func (n *Node) Resume() { n.setPaused(false, n.process.Resume) }

func (n *Node) setPaused(paused bool, signal func()) {
	if n.process.paused == paused {
		return
	}
	n.process.paused = paused
	signal()
	n.runMember()
}

// untilDeath drops what a process logs while it winds down after a kill.
type untilDeath struct {
	slog.Handler
	sockets *simnet.Sockets
	swarm   *Swarm
}

func (h untilDeath) Enabled(ctx context.Context, level slog.Level) bool {
	return (level >= slog.LevelError || h.Handler.Enabled(ctx, level)) && !h.sockets.Closed()
}

// Handle ends the run at a panic in a node's handler, which net/http recovers and only logs.
func (h untilDeath) Handle(ctx context.Context, r slog.Record) error {
	if strings.HasPrefix(r.Message, "http: panic") {
		panic(r.Message)
	} else if r.Message == "shelf moved" && h.swarm.OnSwap != nil {
		h.swarm.noteSwap(r)
	}
	return h.Handler.Handle(ctx, r)
}

func (h untilDeath) WithAttrs(attrs []slog.Attr) slog.Handler {
	return untilDeath{h.Handler.WithAttrs(attrs), h.sockets, h.swarm}
}
