package scatter

import (
	"context"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// hostBlocks is how much all of a client's relayed tickets may have one host hold, in blocks: four large ones' windows
	// and uploads, or three of the longest. That is 44 of the 64 turns that a host allows an operator, and leaves the rest for relaying.
	hostBlocks = 4 * (api.UsualWindow + largeUpload)
	// A host's memory for an upload, in blocks of the default code, is between these.
	smallUpload, largeUpload = 18, 36
	// connsPerHost is how many connections a relayed ticket may have to each host: for its reports, its stripes, and blocks from the client.
	connsPerHost = api.MaxRelaying + 2
)

// room has relayed tickets wait for each other, in order. A host that had no memory for one would have it sent directly, at four
// times the bytes, and tickets that had too few connections would wait for each other's. It is safe for concurrent use.
type room struct {
	maxConns int // the client's, of which relayed tickets have half

	mu      sync.Mutex
	conns   int
	held    map[identity.ID]int // blocks
	tickets map[identity.ID]int
	waiting []*claim
}

type claim struct {
	hosts    []rpc.Peer
	blocks   int
	admitted chan struct{}
}

// hasConns reports whether the client has enough descriptors to relay a ticket at all.
func (r *room) hasConns(code erasure.Code) bool { return 2*connsPerHost*code.N <= r.maxConns }

// enter waits for room, which the caller must leave unless there is an error.
func (r *room) enter(ctx context.Context, stripes api.Stripes, hosts []rpc.Peer) (leave func(), _ error) {
	window := max(stripes.Window(), stripes.Window()*stripes.Code.Block()/defaultBlock)
	c := &claim{hosts, window + min(smallUpload+stripes.Count()/2, largeUpload), make(chan struct{})}
	leave = func() {
		r.change(func() {
			if at := slices.Index(r.waiting, c); at >= 0 {
				r.waiting = slices.Delete(r.waiting, at, at+1)
			} else {
				r.count(c, -1)
			}
		})
	}
	r.change(func() { r.waiting = append(r.waiting, c) })
	select {
	case <-c.admitted:
		return leave, nil
	case <-ctx.Done():
		leave()
		return nil, ctx.Err()
	}
}

// defaultBlock is about a block of the default code, in bytes.
const defaultBlock = 42 << 10

// change admits whoever fits after some change.
func (r *room) change(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for do(); len(r.waiting) > 0 && r.fits(r.waiting[0]); r.waiting = r.waiting[1:] {
		r.count(r.waiting[0], 1)
		close(r.waiting[0].admitted)
	}
}

func (r *room) fits(c *claim) bool {
	return 2*(r.conns+connsPerHost*len(c.hosts)) <= r.maxConns &&
		!slices.ContainsFunc(c.hosts, func(host rpc.Peer) bool { return r.held[host.ID]+c.blocks > hostBlocks })
}

func (r *room) count(c *claim, times int) {
	r.conns += times * connsPerHost * len(c.hosts)
	for _, host := range c.hosts {
		r.tickets[host.ID] += times
		if r.held[host.ID] += times * c.blocks; r.held[host.ID] == 0 {
			delete(r.held, host.ID)
			delete(r.tickets, host.ID)
		}
	}
}

// ticketsOn returns how many of the tickets that have entered name a host.
func (r *room) ticketsOn(host identity.ID) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tickets[host]
}
