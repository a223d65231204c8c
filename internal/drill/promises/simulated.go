package promises

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim"
	"github.com/ferrowood/holdfast/internal/sim/simnet"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// simulated is a swarm in memory.
type simulated struct {
	swarm      *sim.Swarm
	configPath string
	clients    *simnet.Sockets
}

func (s *simulated) nodes() (all []*node) {
	for _, sn := range slices.Concat(s.swarm.Keepers, s.swarm.Hosts) {
		all = append(all, s.node(sn))
	}
	return all
}

func (s *simulated) node(sn *sim.Node) *node {
	n := &node{machine: &simulatedNode{node: sn}, role: record.Keeper, label: sn.Name, self: sn.Self, addr: sn.Addr, region: sn.Region}
	if sn.Self.Role() != identity.Keeper {
		n.role, n.folder = record.Host, newMemoryFolder(sn)
	}
	if len(s.swarm.Spaces) > 0 {
		n.space = sn.Space
	}
	n.noEtcd = slices.Index(s.swarm.Keepers, sn) >= s.swarm.Members
	if len(sn.Vouchers) > 0 {
		invitation := sn.Vouchers[0].Peek()
		n.invitation, n.side = invitation.Name, s.swarm.SideOf(invitation.ID())
	}
	return n
}

// simulated is for the faults that need the simulator.
func (n *node) simulated() *sim.Node { return n.machine.(*simulatedNode).node }

func (s *simulated) readKeys() error       { return nil }
func (s *simulated) admin() *identity.Self { return s.swarm.Admin }
func (s *simulated) config() string        { return s.configPath }
func (s *simulated) gateway() string       { return "" }
func (s *simulated) dial() rpc.Dial        { return s.clients.Dial }

func (s *simulated) listen() (net.Listener, error) { return s.swarm.NewMachine().Listen(7400), nil }

func (s *simulated) lacks(needs need) string {
	if needs&kernel != 0 {
		return "it takes real processes"
	}
	return ""
}

// cut has no use for bothWays, since a stream needs both.
func (s *simulated) cut(from, to []netip.Addr, _ bool) (func() error, error) {
	heal := s.swarm.Network.Cut(from, to)
	return func() error { heal(); return nil }, nil
}

// untilUpload is about how long the round trips before an upload take here, and do not on loopback.
const untilUpload = 600 * time.Millisecond

func (s *simulated) startPut(ctx context.Context, file load.File) (kill func(), err error) {
	sockets := s.swarm.NewMachine()
	endpoint, err := operator.OpenClient(s.configPath, client.WithDialer(sockets.Dial))
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(ctx)
	go func() {
		defer endpoint.Close()
		endpoint.Put(ctx, file) // Nobody is left to hear how it ends.
	}()
	load.Sleep(ctx, untilUpload)
	return func() { sockets.Close(); stop() }, nil
}

func (s *simulated) addHost(context.Context) (*node, error) { return s.node(s.swarm.AddHost()), nil }

func (s *simulated) copyKeepers(context.Context) (start, stop func() error, _ error) {
	var disks []*sim.Disk
	for _, keeper := range s.swarm.Keepers {
		disks = append(disks, keeper.CopyDisk())
	}
	var end func()
	return func() error { end = s.swarm.CopyKeepers(disks); return nil }, func() error { end(); return nil }, nil
}

func (s *simulated) setCatalogFull(_ context.Context, full bool) error {
	s.swarm.Etcd.SetFull(full)
	return nil
}

// simulatedNode is a node of such a swarm.
type simulatedNode struct {
	node  *sim.Node
	spare *sim.Disk
}

func (n *simulatedNode) Pause() error                { n.node.Pause(); return nil }
func (n *simulatedNode) Resume() error               { n.node.Resume(); return nil }
func (n *simulatedNode) Kill() error                 { n.node.Kill(); return nil }
func (n *simulatedNode) powerCut() error             { n.node.PowerCut(); return nil }
func (n *simulatedNode) start(context.Context) error { n.node.Start(); return nil }
func (n *simulatedNode) exited() bool                { return n.node.Exited() }
func (n *simulatedNode) Memory() int64               { return 0 }
func (n *simulatedNode) copyDisk() error             { n.spare = n.node.CopyDisk(); return nil }
func (n *simulatedNode) restoreDisk() error          { n.node.SetDisk(n.spare); return nil }
func (n *simulatedNode) emptyDisk() error            { n.node.SetDisk(sim.NewDisk()); return nil }
func (n *simulatedNode) misdate(time.Time) error     { return nil } // Its files have no dates.
func (n *simulatedNode) leave() error                { n.node.Leave(); return nil }
func (n *simulatedNode) shrinkDisk() error           { return nil }

func (n *simulatedNode) hide(context.Context) (net.Listener, string, rpc.Dial, error) {
	n.node.Kill()
	n.node.Port++
	n.node.Start()
	sockets := n.node.Sockets()
	return sockets.Listen(n.node.Addr.Port()), netip.AddrPortFrom(n.node.Addr.Addr(), n.node.Port).String(), sockets.Dial, nil
}

func (n *simulatedNode) setFull(full bool) error {
	n.node.Disk().SetFull(full)
	return nil
}

// memoryFolder is a simulated host's disk, which says when it is written to.
type memoryFolder struct {
	node     *sim.Node
	written  chan struct{}
	since    atomic.Int64 // the first write that no look has seen, or zero
	versions map[string]uint64
}

// writeBurst is how long the ledger lets a host go on writing before it looks.
const writeBurst = 5 * time.Millisecond

func newMemoryFolder(n *sim.Node) *memoryFolder {
	f := &memoryFolder{node: n, written: make(chan struct{}, 1)}
	n.OnWrite(func() {
		f.since.CompareAndSwap(0, int64(record.Now()))
		select {
		case f.written <- struct{}{}:
		default:
		}
	})
	return f
}

func (f *memoryFolder) FS() disk.FS { return f.node.Disk().Data.Unhooked() }

func (f *memoryFolder) Shelves() []string { return ledger.ListShelves(f.FS()) }

func (f *memoryFolder) Wait(ctx context.Context) {
	select {
	case <-f.written:
		load.Sleep(ctx, writeBurst)
	case <-ctx.Done():
	}
}

func (f *memoryFolder) Look() (map[string]ledger.Change, record.Time, error) {
	since := record.Time(f.since.Swap(0))
	if since == 0 {
		since = record.Now()
	}
	versions, changes := f.node.Disk().Data.Versions(), map[string]ledger.Change{}
	for name, version := range versions {
		if !ledger.IsShelf(name) && !ledger.IsTrash(name) {
			continue
		}
		if changes[name] = ledger.Changed; f.versions[name] == version {
			changes[name] = ledger.Unchanged
		}
	}
	f.versions = versions
	return changes, since, nil
}
