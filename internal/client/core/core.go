// Package core is what all parts of a client share: its key, its connections, its lists of keepers and hosts, its
// timers and its rate limit. It knows nothing of any one store or fetch.
package core

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"net/netip"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Options are those of the public package that concern connections.
type Options struct {
	Source netip.Addr
	Rate   int64 // bytes a second
	Dial   rpc.Dial
	Hosts  []string

	KeepersOnly  bool
	MaxReadAhead int
	Descriptors  int // that the process may have; zero if that is not known
}

// Core is a connection to one swarm. It is safe for concurrent use, once its fields have been set.
type Core struct {
	RPC      *rpc.Client
	Keepers  *api.Keepers
	Seeds    *Seeds
	Gatherer *gather.Gatherer
	Pinger   *api.Pinger // knows the hosts that do not answer this client
	Throttle Throttle
	MaxConns int
	TimingOf func(settings.Deadline) Timing
	Life     context.Context // of work that no single call owns

	end        context.CancelFunc
	directory  *directory // nil without a config file
	background backgroundCalls
	search     keeperSearch
	received   atomic.Int64
	compared   atomic.Int64 // when a second keeper was last asked for its set, in Unix nanoseconds
}

// New makes no connection yet.
func New(self *identity.Self, keepers []rpc.Peer, o Options) *Core {
	c := &Core{Throttle: newThrottle(o.Rate), MaxConns: maxConns(o.Descriptors), TimingOf: TimingOf}
	c.RPC = rpc.NewClient(self, rpc.ClientOptions{Source: o.Source, Dial: o.Dial, Proxy: http.ProxyFromEnvironment, MaxConns: c.MaxConns, Watch: c.meter})
	c.Keepers = api.NewKeepers(c.RPC, keepers)
	c.Gatherer = gather.New(c.RPC, gather.Options{Complain: c.Complain, MaxReadAhead: o.MaxReadAhead, Rate: o.Rate, AwaitTurn: c.Throttle.AwaitTurn})
	c.Seeds = newSeeds(c, o, keepers)
	c.Life, c.end = context.WithCancel(context.Background())
	c.Pinger = api.NewPinger(c.RPC, func(ping func(context.Context)) { go ping(c.Life) })
	return c
}

// UseConfig takes in what earlier clients of a config have learned, and has this one save what it learns.
func (c *Core) UseConfig(path string, cfg config.Invitation) (err error) {
	for i, addr := range c.Seeds.Given {
		if c.Seeds.Given[i], err = config.HostAddr(addr); err != nil {
			return err
		}
	}
	var learned config.Invitation
	c.directory, learned = openDirectory(path, cfg)
	c.Seeds.configured, c.Seeds.learned = cfg.Hosts, learned.Hosts
	c.Keepers.Learn(learned.Keepers)
	return nil
}

// Close gives the calls in the background a moment, and then ends them and closes the connections.
func (c *Core) Close() {
	c.background.flush(FlushTime)
	c.end()
	c.RPC.Close()
}

// Received returns the bytes that have arrived on all connections.
func (c *Core) Received() int64 { return c.received.Load() }

// Trust has the newest signed set, and the keys that are revoked.
func (c *Core) Trust() *identity.Trust { return c.RPC.Self().Trust() }

// Timing follows the deadline in the newest set.
func (c *Core) Timing() Timing { return c.TimingOf(c.Trust().Set().Deadline) }

// PartSize is the size in bytes above which a file is stored in parts.
func (c *Core) PartSize() int64 { return slot.PartSizeOf(c.Trust().Set()) }

// IsOperator reports whether the client has a key that may store.
func (c *Core) IsOperator() bool { return c.RPC.Self().Role() == identity.Operator }

// maxConns returns how many of a process's descriptors may be connections.
// The rest are for files, and for those who call a gateway.
func maxConns(descriptors int) int {
	const fewestSpare = 64
	descriptors = cmp.Or(descriptors, math.MaxInt32)
	return max(descriptors-max(descriptors/4, fewestSpare), descriptors/2)
}
