// Package gather reads stripes from the best few of a group's hosts, any of which may be slow, silent or
// lying. Fetches (fetch.go) and rebuilds (rebuild.go) share all of it.
//
// A run is one fetch or rebuild. Its stripes are cut into batches, and a few batches are read at a time,
// which bounds memory. A query says which piece of a stripe to ask each host for, and how many pieces are
// enough. So a race knows nothing of the erasure code.
//
// Each batch is a race (race.go). It asks the fewest sources that could do, once each, and hedges: it asks
// a spare source for whatever turns out to be missing or late (lateness.go). When it ends it scores its
// hosts, which steers the next race (finish.go, scores.go).
//
// Pieces are first read without proofs and judged by the result: the content ID for a fetch, the slot's
// root for a rebuild. Only after a mismatch are they read again with proofs, which also shows who lied
// (liars.go).
package gather

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/latency"
)

var (
	// ErrTooFew means that some stripe could not be had from k hosts.
	ErrTooFew = errors.New("too few hosts served good slots")
	// ErrLate accompanies [ErrTooFew] if a fetch gave up on a host that was silent or slow. The fetch may
	// succeed with [WithSilenceTimeout].
	ErrLate = errors.New("some were too slow")
	// ErrLacking accompanies [ErrTooFew] if so many hosts answered without a good block that the others could not make up for them.
	// No trouble on our own link explains that, and only a repair will change it.
	ErrLacking = errors.New("too many lack theirs")
	// ErrFalse means that an entry's slots match its root, but are not the
	// content that it names. Another entry for that content ID may be true.
	ErrFalse = errors.New("the stored file is not the content that its ID names")
)

// Options are the settings of a [Gatherer].
type Options struct {
	// Complain, if not nil, is told of hosts that lie, or that withhold what others serve,
	// at most once in five seconds for each. It must not block.
	Complain func(api.Complaint)
	// MaxReadAhead, unless zero, is how many fetches may hold [MaxMemory] at once. The others do
	// not wait for them: they read a stripe at a time, and hold two.
	MaxReadAhead int
	// Rate, unless zero, is the most bytes a second that fetches may ask for. Each of their
	// requests then waits for AwaitTurn, which is given the size of the reply. That wait is not held against the host.
	Rate      int64
	AwaitTurn func(ctx context.Context, reply int64) error
	// Lender, if not nil, lets rebuilds read further ahead than [RebuildMemory] allows.
	Lender Lender
}

// Gatherer reads from hosts, and remembers how they did. It is safe for
// concurrent use. A process should have one, as it stands for one link.
type Gatherer struct {
	network network
	options Options
	peers   *latency.Tracker
	scores  scores
	inflow  *inflow

	readAheads  chan struct{} // has an element for each fetch that counts against MaxReadAhead
	readWindows readWindows

	windows   atomic.Int64 // that are open
	shareTime atomic.Int64 // nanoseconds that replies of shares under the lane code have lately taken

	fastFetch atomic.Pointer[fetch] // the fetch that may read further ahead; see fastLookahead

	lastUnanswered atomic.Pointer[time.Time] // see [waryFor]
}

// New returns a gatherer that calls hosts through client.
func New(client *rpc.Client, options Options) *Gatherer {
	return over(wired{client}, client.Latency(), options)
}

func over(n network, peers *latency.Tracker, options Options) *Gatherer {
	return &Gatherer{
		network: n,
		options: options,
		peers:   peers,
		scores:  scores{peers: peers, hosts: map[identity.ID]*hostScore{}},
		inflow:  newInflow(),

		readAheads: make(chan struct{}, options.MaxReadAhead),
	}
}

// awaitRoom returns when a held request may be sent.
func (g *Gatherer) awaitRoom(ctx context.Context, reply int64) (done func(), _ error) {
	if g.options.Rate > 0 {
		return func() {}, g.options.AwaitTurn(ctx, reply)
	}
	return g.network.awaitRoom(ctx, reply)
}

// Received returns the bytes that hosts have sent to the gatherer so far.
func (g *Gatherer) Received() int64 { return g.inflow.received.Load() }

// roomyRate is the bytes a second at which our link has room for several long fetches: with four, 64 KiB a second for each request.
const roomyRate = 4 << 20

// GainsByMoreFetches reports whether one more long fetch is likely to bring more bytes: it is the hosts' links that are full, or
// ours is fast. On a slow link of our own, more connections would only lose packets to each other.
func (g *Gatherer) GainsByMoreFetches() bool {
	return g.HostsAreFull() || g.inflow.rate() > roomyRate
}

// HostsAreFull reports whether many of the hosts that have lately replied said that their links were full.
func (g *Gatherer) HostsAreFull() bool { return g.inflow.estimate().congested }

// Latency returns how long replies have lately taken to begin, or zero before any has.
func (g *Gatherer) Latency() time.Duration {
	if g.Received() == 0 {
		return 0
	}
	return g.inflow.estimate().latency
}

// network is all that a gatherer asks of hosts.
type network interface {
	read(context.Context, rpc.Peer, api.ReadRequest) (io.ReadCloser, error)
	// whenQueued is [rpc.WhenQueued].
	whenQueued(ctx context.Context, f func()) context.Context
	// awaitRoom returns when our own link has room for a reply of some bytes.
	awaitRoom(ctx context.Context, reply int64) (done func(), _ error)
	load(context.Context, rpc.Peer) (api.Load, error)
	answers(context.Context, rpc.Peer) bool
	// name returns the network that helpers name in their receipts.
	name() identity.Network
}

type wired struct{ client *rpc.Client }

func (w wired) name() identity.Network { return w.client.Self().Network() }

func (w wired) read(ctx context.Context, host rpc.Peer, req api.ReadRequest) (io.ReadCloser, error) {
	return api.ReadShelf.Do(ctx, w.client, host, req)
}

func (wired) whenQueued(ctx context.Context, f func()) context.Context { return rpc.WhenQueued(ctx, f) }

func (w wired) awaitRoom(ctx context.Context, reply int64) (func(), error) {
	return w.client.AwaitRoom(ctx, reply)
}

func (w wired) load(ctx context.Context, host rpc.Peer) (api.Load, error) {
	return api.AskLoad.Do(ctx, w.client, host, rpc.None{})
}

func (w wired) answers(ctx context.Context, host rpc.Peer) bool {
	_, err := api.Echo.Do(ctx, w.client, host, rpc.None{})
	return err == nil
}
