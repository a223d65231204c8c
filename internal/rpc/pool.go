package rpc

import (
	"cmp"
	"container/list"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// defaultMaxIdle is 120 MiB, at about 30 KiB a connection.
	defaultMaxIdle = 4096
	maxIdlePerPeer = 64
	// IdleTimeout is how long a client keeps an unused connection. It is shorter than a server's stallTimeout, so that it is nearly
	// always the client that closes.
	IdleTimeout = stallTimeout / 2
	// keepAliveAfter keeps TCP from probing them meanwhile. At Go's 15 s, that took a
	// fiftieth of a slow link in a storm.
	keepAliveAfter = stallTimeout
	// suspectAfter is how long an unfinished call must have lasted to cast doubt on its peer's idle connections.
	// Reads that lose a race to other hosts end sooner, and should cost no handshakes.
	suspectAfter = 4 * time.Second
	// minSweepInterval lets one sweep close many connections.
	minSweepInterval = time.Second
	// spareShare is the inverse of the share of a full pool that peers with a claim must leave to others, whose calls often come in a row.
	spareShare = 16
)

// Claim is the right of a peer's latest idle connection to its place in a full pool.
type Claim int

const (
	// Spare is for a peer that may not be called again.
	Spare Claim = iota
	// Polled is for a peer that is called every few seconds, for a while.
	Polled
	// Regular is for one that always is. Polls do not push its connection out.
	Regular
)

// pool holds the connections that are between calls. [pool.leastMissed] says which is closed when it is full.
type pool struct {
	room      int
	mostBytes int64      // see [conn.footprint]
	roomNow   func() int // see [ClientOptions.IdleRoom]; may be nil

	mu      sync.Mutex
	byPeer  map[Peer][]*conn       // oldest first
	byAge   list.List              // of *conn, oldest first
	byClaim [Regular + 1]list.List // likewise
	bytes   int64                  // that they take
	sweep   *time.Timer            // pending while there are any
	closed  bool
	wanted  int // dials that wait for a connection to be closed
}

// take returns the connection to a peer, over some family, that was used last, or nil if none has
// been since the given time.
func (p *pool) take(to Peer, family Family, since time.Time) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range slices.Backward(p.byPeer[to]) {
		if c.idleSince.Before(since) {
			break
		} else if family == AnyFamily || family == c.family {
			return p.remove(c)
		}
	}
	return nil
}

// remoteAddr returns where the connection to a peer that was used last leads, or nil if there is none.
func (p *pool) remoteAddr(to Peer) net.Addr {
	p.mu.Lock()
	defer p.mu.Unlock()
	if conns := p.byPeer[to]; len(conns) > 0 {
		return conns[len(conns)-1].socket.RemoteAddr()
	}
	return nil
}

// put closes outside the lock, which every call needs.
func (p *pool) put(c *conn, claim Claim) {
	c.dropBuffer()
	for _, surplus := range p.keep(c, claim) {
		surplus.close()
	}
}

func (p *pool) keep(c *conn, claim Claim) (surplus []*conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch conns := p.byPeer[c.to]; {
	case p.closed || p.wanted > 0:
		return []*conn{c}
	case len(conns) == maxIdlePerPeer:
		surplus = append(surplus, p.remove(conns[0]))
	case p.byPeer == nil:
		p.byPeer = map[Peer][]*conn{}
	}
	if conns := p.byPeer[c.to]; len(conns) > 0 && conns[len(conns)-1].claim != Spare {
		replaced := conns[len(conns)-1]
		p.byClaim[replaced.claim].Remove(replaced.claimPlace)
		replaced.claim, replaced.claimPlace = Spare, p.byClaim[Spare].PushBack(replaced)
	}
	c.idleSince, c.place, c.claim, c.claimPlace = time.Now(), p.byAge.PushBack(c), claim, p.byClaim[claim].PushBack(c)
	p.byPeer[c.to], p.bytes = append(p.byPeer[c.to], c), p.bytes+c.footprint()
	for p.byAge.Len() > p.room || p.bytes > p.mostBytes {
		surplus = append(surplus, p.remove(p.leastMissed()))
	}
	if p.sweep == nil {
		p.sweep = time.AfterFunc(IdleTimeout, p.closeStale)
	}
	return surplus
}

func (p *pool) closeStale() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.byAge.Len() > 0 {
		if left := IdleTimeout - time.Since(p.oldest().idleSince); left > 0 {
			p.sweep.Reset(max(left, minSweepInterval))
			return
		}
		p.remove(p.oldest()).close()
	}
	p.sweep = nil
}

// closeUnused closes the connections to a peer that have been waiting for some time.
func (p *pool) closeUnused(to Peer, idle time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.byPeer[to]) > 0 && time.Since(p.byPeer[to][0].idleSince) >= idle {
		p.remove(p.byPeer[to][0]).close()
	}
}

// shrink closes the connections that there is no room for just now.
func (p *pool) shrink() {
	if p.roomNow == nil {
		return
	}
	var surplus []*conn
	p.mu.Lock()
	for p.byAge.Len() > max(0, p.roomNow()) {
		surplus = append(surplus, p.remove(p.leastMissed()))
	}
	p.mu.Unlock()
	for _, c := range surplus {
		c.close()
	}
}

// empty closes every connection that is waiting, and goes on taking others.
func (p *pool) empty() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.byAge.Len() > 0 {
		p.remove(p.oldest()).close()
	}
}

// limit returns a dial that has at most some connections open. While it waits for one to be closed, none is kept idle.
func (p *pool) limit(dial Dial, most int) Dial {
	open := make(chan struct{}, most)
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		select {
		case open <- struct{}{}:
		default:
			if err := p.awaitRoom(ctx, open); err != nil {
				return nil, err
			}
		}
		release := sync.OnceFunc(func() { <-open })
		conn, err := dial(ctx, network, addr)
		if err != nil {
			release()
			return nil, err
		}
		return &countedConn{conn, release}, nil
	}
}

func (p *pool) awaitRoom(ctx context.Context, open chan<- struct{}) error {
	p.want(1)
	defer p.want(-1)
	p.empty()
	select {
	case open <- struct{}{}:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for a descriptor (raise `ulimit -n`): %w", ctx.Err())
	}
}

func (p *pool) want(more int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wanted += more
}

type countedConn struct {
	net.Conn
	release func()
}

func (c *countedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

func (p *pool) close() {
	p.mu.Lock()
	if p.closed = true; p.sweep != nil {
		p.sweep.Stop()
	}
	p.mu.Unlock()
	p.empty()
}

func (p *pool) oldest() *conn { return p.byAge.Front().Value.(*conn) }

// leastMissed returns the connection to close for room: the one that has been spare for longest, or else the latest of the lowest claim.
// Those peers are called in turn, so the oldest of theirs is needed next, and to close that would have every call dial.
func (p *pool) leastMissed() *conn {
	if p.byClaim[Spare].Len() > p.byAge.Len()/spareShare {
		return p.byClaim[Spare].Front().Value.(*conn)
	}
	return cmp.Or(p.byClaim[Polled].Back(), p.byClaim[Regular].Back()).Value.(*conn)
}

func (p *pool) remove(c *conn) *conn {
	p.byAge.Remove(c.place)
	p.byClaim[c.claim].Remove(c.claimPlace)
	p.bytes -= c.footprint()
	p.byPeer[c.to] = slices.DeleteFunc(p.byPeer[c.to], func(other *conn) bool { return other == c })
	if len(p.byPeer[c.to]) == 0 {
		delete(p.byPeer, c.to)
	}
	return c
}
