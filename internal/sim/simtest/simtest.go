// Package simtest runs a test on fake time, over the simulator's network, on stock
// Go. Such a test takes only the processor time that it needs, and a busy machine
// cannot make one of its timers fire early or late.
//
// Fake time moves only while every goroutine of the test waits on a channel, a
// timer or the network. So code under test must not hold a [sync.Mutex] across
// such a wait, and must leave no goroutine behind.
package simtest

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simetcd"
	"github.com/ferrowood/holdfast/internal/sim/simnet"
)

// Loopback is the machine of a test's own sockets.
var Loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Every machine has a fast link, and is near the others.
const (
	linkRate = 10e9 / 8
	delay    = 100 * time.Microsecond
)

var networks sync.Map // of each running test

// Run runs f in a [synctest] bubble, in parallel with other tests. There, the
// servers and clients of package wiretest use a simulated network.
func Run(t *testing.T, f func(*testing.T)) {
	t.Helper()
	t.Parallel()
	RunAlone(t, f)
}

// RunAlone is [Run] for a test that must have the process to itself.
func RunAlone(t *testing.T, f func(*testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(rand.New(rand.NewPCG(Seed(t), 0)))
		networks.Store(t, network)
		t.Cleanup(func() {
			// Time stops when the test ends. A dial that is on its way, as for a read that lost its race, needs a round trip to fail.
			time.Sleep(4 * delay)
			networks.Delete(t)
		})
		rpctest.UseSockets(t, Sockets(t, Loopback))
		f(t)
	})
}

// Seed returns a fresh seed, and prints it if the test fails.
func Seed(t testing.TB) uint64 {
	seed := rand.Uint64()
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("seed:", seed)
		}
	})
	return seed
}

// RunNamed is [Run] for a subtest.
func RunNamed(t *testing.T, name string, f func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Run(t, f) })
}

// Network returns the network of a test that [Run] has started, or else nil.
func Network(t testing.TB) *simnet.Network {
	found, _ := networks.Load(t)
	network, _ := found.(*simnet.Network)
	return network
}

// Parallel is t.Parallel for a helper that may be called inside [Run], or outside.
func Parallel(t *testing.T) {
	if Network(t) == nil {
		t.Parallel()
	}
}

// StartEtcd runs an etcd for as long as the test, with one member that is not running yet.
func StartEtcd(t testing.TB) (*simetcd.Etcd, *simetcd.Member) {
	etcd := simetcd.New(Network(t), slog.New(slog.DiscardHandler))
	go etcd.Run(t.Context())
	return etcd, etcd.AddMember(Loopback)
}

// Sockets returns those of a new process at ip, which lasts as long as the test.
func Sockets(t testing.TB, ip netip.Addr) *simnet.Sockets {
	sockets := Network(t).Open(ip, linkRate)
	Network(t).SetDelay(ip, delay)
	t.Cleanup(sockets.Close)
	return sockets
}
