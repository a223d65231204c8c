// Package rpctest runs servers and clients on loopback for the length of a test.
package rpctest

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Network makes keys that trust one another.
type Network struct {
	Admin   *identity.Self
	Members int              // in its sets; none where a test stands in for etcd
	keepers []*identity.Self // all that its sets name
	issued  *atomic.Int32

	// These go into the sets that are signed from now on.
	Closed             bool
	Scope              identity.Scope
	PartSize           int64
	Terms              settings.Terms
	RevokedInvitations []identity.InvitationID
	Sides              identity.Sides
	NoSides            bool
	Former             []identity.FormerMembers
}

// maxKeepers is how many keepers one test may ask for.
const maxKeepers = 16

// NewNetwork returns a network of its own.
func NewNetwork() Network { return NetworkOf(identity.NewNetwork()) }

// NetworkOf returns the network of an admin's key, which may have some keepers already.
func NetworkOf(admin *identity.Self, keepers ...*identity.Self) Network {
	n := Network{Admin: admin, keepers: slices.Clone(keepers), issued: new(atomic.Int32)}
	n.issued.Store(int32(len(keepers)))
	for range maxKeepers {
		n.keepers = append(n.keepers, n.Admin.Issue(identity.Keeper, identity.Grant{}))
	}
	return n
}

// Set signs a set of all the keepers that [Network.Keeper] has given or will
// give, less those removed.
func (n Network) Set(number uint64, code erasure.Code, deadline settings.Deadline, removed ...identity.ID) identity.SignedSet {
	set := identity.Set{Number: number, Code: code, Deadline: deadline, Members: n.Members, Closed: n.Closed, PartSize: n.PartSize, Former: n.Former, Terms: n.Terms}
	set.Sides, set.NoSides = n.Sides, n.NoSides
	set.Scope = n.Scope
	set.RevokedInvitations = slices.Sorted(slices.Values(n.RevokedInvitations))
	for _, keeper := range n.keepers {
		if !slices.Contains(removed, keeper.ID()) {
			set.Keepers = append(set.Keepers, keeper.ID())
		}
	}
	return identity.SignSet(n.Admin, set)
}

// Keeper returns a new keeper's key.
func (n Network) Keeper() *identity.Self { return n.keepers[n.issued.Add(1)-1] }

// Operator returns a new operator's key, without a quota.
func (n Network) Operator() *identity.Self { return n.Admin.Issue(identity.Operator, identity.Grant{}) }

// Anyone returns a new key for a host or a reader.
func (n Network) Anyone() *identity.Self { return identity.NewAnyone(n.Admin.Network()) }

// Node is a running server. Handlers may be added or replaced at any time.
type Node struct {
	Server *rpc.Server
	Peer   rpc.Peer
	// Stop closes the server's connections and waits for its handlers.
	Stop func()
}

// Start runs a server, with no handlers yet, on a free port.
func Start(t testing.TB, self *identity.Self) *Node {
	t.Helper()
	return StartOn(t, self, Listen(t), rpc.ServerOptions{})
}

// StartOn is [Start] with a choice of listener and options.
func StartOn(t testing.TB, self *identity.Self, listener net.Listener, opts rpc.ServerOptions) *Node {
	server := rpc.NewServer(self, opts)
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error, 1)
	go func() { served <- server.Serve(ctx, listener) }()
	stop := sync.OnceFunc(func() {
		cancel()
		if err := <-served; err != nil {
			t.Errorf("serve: %v", err)
		}
	})
	t.Cleanup(stop)
	return &Node{Server: server, Peer: rpc.Peer{ID: self.ID(), Addr: listener.Addr().String()}, Stop: stop}
}

// Sockets stands in for TCP.
type Sockets interface {
	Dial(ctx context.Context, network, addr string) (net.Conn, error)
	Listen(port uint16) net.Listener
}

var standIns sync.Map // the Sockets of each test that has them

// UseSockets has all of a test's servers and clients use sockets, and not TCP.
func UseSockets(t testing.TB, sockets Sockets) {
	standIns.Store(t, sockets)
	t.Cleanup(func() { standIns.Delete(t) })
}

// Dial returns how a test makes connections. That is nil for TCP.
func Dial(t testing.TB) rpc.Dial {
	if sockets, ok := standIns.Load(t); ok {
		return sockets.(Sockets).Dial
	}
	return nil
}

// Listen listens on a free port. Until somebody accepts, it plays a node that
// has gone silent.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	if sockets, ok := standIns.Load(t); ok {
		return sockets.(Sockets).Listen(0) // Whoever made the sockets closes them.
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// Client returns a client that calls as self.
func Client(t testing.TB, self *identity.Self) *rpc.Client {
	client := rpc.NewClient(self, rpc.ClientOptions{Dial: Dial(t)})
	t.Cleanup(client.Close)
	return client
}
