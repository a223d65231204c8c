package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc/latency"
)

// dialTimeout covers the handshake too. A caller that needs a shorter timeout sets
// it in its context.
const dialTimeout = 30 * time.Second

// Dial makes a connection, as [net.Dialer.DialContext] does.
type Dial func(ctx context.Context, network, addr string) (net.Conn, error)

// ClientOptions are all optional.
type ClientOptions struct {
	Source  netip.Addr // the address that connections of its family come from
	Pacer   Pacer
	MaxIdle int // connections kept between calls
	// MaxIdleBytes bounds the memory of those.
	MaxIdleBytes int64
	// IdleRoom lowers MaxIdle for as long as calls need the descriptors.
	IdleRoom func() int
	// MaxConns bounds the connections in all. A call that needs one more waits for another call to end.
	MaxConns int
	// Dial stands in for TCP. Source, Proxy and Prepare then have no effect.
	Dial Dial
	// Proxy says which peers are called through a proxy.
	Proxy ProxyRule
	// Prepare sets the options of each socket before it connects, and may have it wait.
	Prepare func(context.Context, syscall.RawConn) error
	// Watch stands in for each connection once it is made.
	Watch func(net.Conn) net.Conn
	// Payer says which budget a call to a peer draws on.
	Payer func(Peer) Payer
	// Relays says which peers are called through a keeper.
	Relays *Relays
}

// Client makes calls, over connections that it keeps for the next ones. It is
// safe for concurrent use.
type Client struct {
	self       *identity.Self
	pacer      Pacer
	connect    Dial
	watch      func(net.Conn) net.Conn
	payer      func(Peer) Payer
	relays     *Relays
	jar        Jar
	idle       pool
	handshakes handshakes
	backlogs   backlogs
	latency    latency.Tracker

	open      context.Context // ends at Close
	setClosed context.CancelFunc
}

// NewClient returns a client that calls as self.
func NewClient(self *identity.Self, opts ClientOptions) *Client {
	c := &Client{self: self, pacer: opts.Pacer, watch: opts.Watch, relays: opts.Relays, idle: pool{room: cmp.Or(opts.MaxIdle, defaultMaxIdle)}}
	c.idle.roomNow, c.idle.mostBytes = opts.IdleRoom, cmp.Or(opts.MaxIdleBytes, math.MaxInt64)
	c.open, c.setClosed = context.WithCancel(context.Background())
	if c.connect = opts.Dial; c.connect == nil {
		if c.connect = dialTCP(opts); opts.Proxy != nil {
			c.connect = dialByRule(opts.Proxy, c.connect)
		}
	}
	if opts.MaxConns > 0 {
		c.connect = c.idle.limit(c.connect, opts.MaxConns)
	}
	if c.payer = opts.Payer; c.payer == nil {
		c.payer = func(Peer) Payer { return Payer{} }
	}
	return c
}

type reachedKey struct{}

// WithReached has a call that is made in ctx write down the address that answered it.
func WithReached(ctx context.Context, reached *netip.AddrPort) context.Context {
	return context.WithValue(ctx, reachedKey{}, reached)
}

type newConnectionKey struct{}

// WithNewConnection keeps the calls that are made in ctx from using kept connections, which a router may have dropped.
func WithNewConnection(ctx context.Context) context.Context {
	return context.WithValue(ctx, newConnectionKey{}, true)
}

// Self returns whom the client calls as.
func (c *Client) Self() *identity.Self { return c.self }

// Latency returns the client's memory of who is slow or silent.
func (c *Client) Latency() *latency.Tracker { return &c.latency }

// Close closes the idle connections, and the others when their calls end. Downloads that are waiting to be sent again fail.
func (c *Client) Close() {
	c.setClosed()
	c.idle.close()
}

// CloseIdle gives back the descriptors of the idle connections. Calls can go on.
func (c *Client) CloseIdle() { c.idle.empty() }

// HangUp closes the idle connections to a peer. It is for callers that call seldom and are many,
// whose idle connections would together fill the peer's server.
func (c *Client) HangUp(to Peer) { c.idle.closeUnused(to, 0) }

// call returns once the peer has begun a reply that is not a refusal.
func (c *Client) call(ctx context.Context, rt route, to Peer, message any, body io.Reader, size int64) (*response, error) {
	req := &request{route: rt, to: to, meter: newMeter(c.pacer, classOf(ctx, rt.class)), cookie: c.cookieFor(to)}
	defer req.release()
	payer := c.payerIn(ctx, to)
	ctx, reservation, err := payer.open(ctx)
	if err != nil {
		return nil, req.failure(ctx, err)
	}
	if err := req.prepare(message, body, size); err != nil {
		reservation.close()
		return nil, err
	}
	res, err := c.route(ctx, req)
	if err != nil {
		defer reservation.close()
		return nil, req.failure(ctx, err)
	}
	c.noteAnswer(res)
	c.takeCookie(res)
	res.reservation, res.claim = reservation, payer.Claim
	if reached, ok := ctx.Value(reachedKey{}).(*netip.AddrPort); ok {
		*reached = remoteOf(res.conn.socket)
	}
	if res.status == statusRefused {
		defer res.Close()
		return nil, res.refusal()
	}
	return res, nil
}

func (c *Client) noteAnswer(res *response) {
	req := res.req
	if c.latency.NoteAnswer(req.to.ID); req.prompt && !req.spent {
		c.latency.NoteRoundTrip(req.to.ID, res.conn.began)
	}
}

// deliver tries a kept connection, and then a fresh one: the peer may have
// closed the first, or restarted, since its last use. If via is not
// zero, the call has a connection of its own through that relay.
func (c *Client) deliver(ctx context.Context, req *request, via Peer) (*response, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if !req.toRevoked && c.self.Trust().Revoked(req.to.ID) {
		return nil, identity.ErrRevoked
	}
	if req.via = via; via != (Peer{}) {
		conn, err := c.dial(ctx, req.to, via, Control)
		if err != nil {
			return nil, err
		}
		conn.pool = nil // A kept one would hold on to a part of the relay's budget.
		return conn.roundTrip(ctx, req)
	}
	var usedSince time.Time
	if ctx.Value(newConnectionKey{}) != nil {
		usedSince = time.Now()
	}
	if conn := c.idle.take(req.to, familyIn(ctx), usedSince); conn != nil {
		res, err := conn.roundTrip(ctx, req)
		if err == nil || req.spent || ctx.Err() != nil {
			return res, err
		}
	}
	conn, err := c.dial(ctx, req.to, Peer{}, req.meter.class)
	if err != nil {
		return nil, err
	}
	return conn.roundTrip(ctx, req)
}

// dial returns a new connection, or one that has come free while it waited to
// shake hands. Heartbeats, proofs and orders do not wait.
func (c *Client) dial(ctx context.Context, to, via Peer, class Class) (*conn, error) {
	c.idle.shrink()
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	secure := func(ctx context.Context, tcp net.Conn) (*conn, error) {
		return c.shakeHands(ctx, tcp, to, class, began)
	}
	if via == (Peer{}) {
		return reach(ctx, c.connect, to, func(ctx context.Context, tcp net.Conn) (*conn, error) {
			c.latency.NoteRoundTrip(to.ID, began)
			c.latency.NoteConnect(to.ID, connectTime(tcp, to, time.Since(began)))
			return secure(ctx, tcp)
		}, (*conn).close)
	}
	tcp, err := c.connectVia(ctx, via, to)
	if err != nil {
		return nil, err
	}
	return secure(ctx, tcp)
}

// shakeHands is the second half of a dial that began at the given time. It closes tcp unless it returns it.
func (c *Client) shakeHands(ctx context.Context, tcp net.Conn, to Peer, class Class, began time.Time) (*conn, error) {
	if class != Control {
		end, err := c.handshakes.begin(ctx, to)
		if err != nil {
			tcp.Close()
			return nil, err
		}
		defer end()
		if freed := c.idle.take(to, familyIn(ctx), began); freed != nil {
			tcp.Close()
			return freed, nil
		}
	}
	if c.watch != nil {
		tcp = c.watch(tcp)
	}
	socket := newSocket(tcp)
	secure := tls.Client(socket, tlsConfig(c.self, pin(to.ID)))
	greeted := time.Now()
	if err := secure.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	c.latency.NoteRoundTrip(to.ID, greeted)
	socket.unlimit() // The caller reads no more of a reply than it wants, and for no longer.
	socket.readsAhead.Store(true)
	return newConn(&c.idle, to, socket, secure), nil
}

func pin(want identity.ID) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		got, err := identity.KeyOf(state.PeerCertificates[0])
		if err == nil && got != want {
			return fmt.Errorf("another node, %s, is at that address", got.Short())
		}
		return err
	}
}

// WhoIsAt returns whichever node is at an address. It is for an address that a user gave without a key.
func (c *Client) WhoIsAt(ctx context.Context, addr string) (Peer, error) {
	tcp, err := c.connect(ctx, "tcp", addr)
	if err != nil {
		return Peer{}, err
	}
	defer tcp.Close()
	peer := Peer{Addr: addr}
	err = tls.Client(tcp, tlsConfig(c.self, func(state tls.ConnectionState) (err error) {
		peer.ID, err = identity.KeyOf(state.PeerCertificates[0])
		return err
	})).HandshakeContext(ctx)
	return peer, err
}

// ConnectError is a failure to get as far as a peer's port.
type ConnectError struct{ error }

// Unwrap returns the dialer's error.
func (e ConnectError) Unwrap() error { return e.error }

// CheckPort tells a peer that is out of reach from one that is stuck, since a
// call to either only times out.
func (c *Client) CheckPort(ctx context.Context, to Peer) error {
	hangUp := func(_ context.Context, tcp net.Conn) (None, error) {
		tcp.Close()
		return None{}, nil
	}
	if _, err := reach(ctx, c.connect, to, hangUp, func(None) {}); err != nil {
		return ConnectError{err}
	}
	return nil
}
