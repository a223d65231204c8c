// Package gather reads stripes from the best few of a group's hosts, any of
// which may be slow, silent or lying. Fetches and rebuilds share all of it.
//
// A run of stripes, of one file or of many, is cut into batches, and a few
// batches are read at a time, which bounds memory. Each batch is a race: the
// fewest sources that could do are asked, once each, and spare ones join for
// whatever turns out to be missing or late. What a race shows of the hosts
// steers the next.
//
// Blocks are first read without proofs and judged by the result: the content
// ID for a fetch, the slot's root for a rebuild. Only after a mismatch are they
// read again with proofs, which also shows who lied.
package gather

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

var (
	// ErrTooFew means that some stripe could not be had from k hosts.
	ErrTooFew = errors.New("too few hosts served good slots")
	// ErrLate goes with [ErrTooFew] if a fetch gave up on a host that was silent or
	// slow. It may succeed with [WithPatience].
	ErrLate = errors.New("some were too slow")
	// ErrFalse means that an entry's slots match its root, but are not the
	// content that it names. Another entry for that content ID may be true.
	ErrFalse = errors.New("the stored file is not the content that its ID names")
)

// Options are the settings of a [Gatherer].
type Options struct {
	// Complain, if not nil, is told of hosts that lie, or that withhold what others serve,
	// at most once in five seconds for each. It must not block.
	Complain func(wire.Complaint)
}

// Gatherer reads from hosts, and remembers how they did. It is safe for
// concurrent use. A process should have one, as it stands for one link.
type Gatherer struct {
	network network
	options Options
	memory  memory
	inflow  *inflow

	sprinter atomic.Pointer[fetch] // see sprintAhead
}

// New returns a gatherer that calls hosts through client.
func New(client *wire.Client, options Options) *Gatherer {
	return over(wired{client}, options)
}

func over(n network, options Options) *Gatherer {
	return &Gatherer{
		network: n,
		options: options,
		memory:  memory{hosts: map[identity.ID]*impression{}},
		inflow:  newInflow(),
	}
}

// Received returns the bytes that hosts have sent it so far.
func (g *Gatherer) Received() int64 { return g.inflow.received.Load() }

// Latency returns how long replies have lately taken to begin, or zero before any has.
func (g *Gatherer) Latency() time.Duration {
	if g.Received() == 0 {
		return 0
	}
	return g.inflow.outlook().latency
}

// network is all that a gatherer asks of hosts.
type network interface {
	read(context.Context, wire.Peer, wire.ReadRequest) (io.ReadCloser, error)
	load(context.Context, wire.Peer) (wire.Load, error)
	answers(context.Context, wire.Peer) bool
}

type wired struct{ client *wire.Client }

func (w wired) read(ctx context.Context, host wire.Peer, req wire.ReadRequest) (io.ReadCloser, error) {
	return wire.ReadShelf.Do(ctx, w.client, host, req)
}

func (w wired) load(ctx context.Context, host wire.Peer) (wire.Load, error) {
	return wire.AskLoad.Do(ctx, w.client, host, wire.None{})
}

func (w wired) answers(ctx context.Context, host wire.Peer) bool {
	_, err := wire.Echo.Do(ctx, w.client, host, wire.None{})
	return err == nil
}
