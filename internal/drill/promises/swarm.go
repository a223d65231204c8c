package promises

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A testbed is a running swarm, and the ways to get at it. One is made of
// processes, and one is simulated. The load, the faults and the judge are the same.
type testbed interface {
	nodes() []*node
	// readKeys gives each node its key, and readies admin.
	readKeys() error
	admin() *identity.Self
	config() string  // an operator's config file
	gateway() string // its URL, if there is one
	dial() rpc.Dial  // for clients; nil for TCP
	// listen returns a port on a machine that clients can call.
	listen() (net.Listener, error)
	// lacks returns why faults with some needs cannot be injected, or nothing.
	lacks(need) string

	// cut drops the packets from some machines to others, or both ways. With
	// no others it cuts each off from all.
	cut(from, to []netip.Addr, bothWays bool) (heal func() error, err error)
	// startPut begins a store by a process of its own.
	startPut(ctx context.Context, file load.File) (kill func(), err error)
	// flood runs a flood, apart from the drill's other work.
	flood(ctx context.Context, f operator.Flood, acked func(load.File)) error
	// addHost starts a new host.
	addHost(ctx context.Context) (*node, error)
	// copyKeepers takes a snapshot of the keepers. It returns the steps that start and stop
	// a second set from that, with the same keys, other addresses and an etcd of its own.
	copyKeepers(ctx context.Context) (start, stop func() error, err error)
	// setCatalogFull raises etcd's alarm for a database at its quota, or lifts it.
	setCatalogFull(ctx context.Context, full bool) error
}

// machine is one node's process and disk.
type machine interface {
	Pause() error
	Resume() error
	Kill() error
	// powerCut is a kill that also loses unsynced writes, where that can be done.
	powerCut() error
	// start returns once the node listens.
	start(ctx context.Context) error
	// exited reports whether the process has ended by itself.
	exited() bool
	// hide starts a host again at another port, and returns a listener at its
	// address, the port's address, and a way to call that from the same machine.
	hide(ctx context.Context) (net.Listener, string, rpc.Dial, error)
	// leave has a host ask for its shelves to be moved.
	leave() error
	// setFull takes all the room on the disk, and any that is freed, or gives it back.
	setFull(bool) error
	// Memory returns the bytes that the process has resident, or zero.
	Memory() int64

	// These need a node that is paused or down.
	copyDisk() error
	restoreDisk() error
	emptyDisk() error
	misdate(time.Time) error
	// shrinkDisk gives the node a disk that setFull can fill.
	shrinkDisk() error
}

// node is a node of the swarm with its key and, for a host, its ledger.
type node struct {
	machine
	role   record.Role
	label  string // for people, such as host-7
	self   *identity.Self
	addr   netip.AddrPort
	region string
	noEtcd bool
	folder ledger.Folder

	invitation string // see [record.Node]
	side       int    // likewise
	space      int64  // likewise

	name string // in the record
	disk *ledger.Disk

	failing bool // its disk fails calls. Only the simulator sets it, and that runs one goroutine at a time
}

func (n *node) peer() rpc.Peer { return rpc.Peer{ID: n.self.ID(), Addr: n.addr.String()} }
