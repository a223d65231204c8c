package quorum

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// Members that reach only each other's etcd keep their quorum, so one of them must also be able to enter it again.
// The calls of talk.go are therefore answered on etcd's peer port too, and a member that gets no answer on one port tries the other next.

// callPreface begins a connection to the peer port that is for calls. Raft's begin with a TLS record, whose first byte is 22.
const callPreface = 'H'

// fallback calls members at their peer ports.
type fallback struct {
	client *rpc.Client
	inUse  []atomic.Bool // by member
}

func newFallback(cfg Config) fallback {
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := cfg.dialer().DialContext(ctx, network, addr)
		if err != nil {
			return nil, err
		} else if _, err := conn.Write([]byte{callPreface}); err != nil {
			return nil, errors.Join(err, conn.Close())
		}
		return conn, nil
	}
	return fallback{rpc.NewClient(cfg.Self, rpc.ClientOptions{Dial: dial}), make([]atomic.Bool, len(cfg.Members))}
}

// route returns how to call a keeper now, and what to do if the call gets no answer.
func (n *Node) route(keeper rpc.Peer) (_ *rpc.Client, at rpc.Peer, unanswered func()) {
	i := slices.IndexFunc(n.cfg.Members, func(m Member) bool { return m.Peer.ID == keeper.ID })
	switch {
	case i < 0:
		return n.cfg.Client, keeper, func() {}
	case n.fallback.inUse[i].Load():
		return n.fallback.client, rpc.Peer{ID: keeper.ID, Addr: n.cfg.Members[i].PeerAddr}, func() { n.fallback.inUse[i].Store(false) }
	}
	return n.cfg.Client, keeper, func() { n.fallback.inUse[i].Store(true) }
}

// serveFallback answers calls on the peer port until stop is called.
func (n *Node) serveFallback(ctx context.Context) (stop func()) {
	const strangers = 64 // connections; they can make no call
	server := rpc.NewServer(n.cfg.Self, rpc.ServerOptions{MaxConns: strangers})
	n.Register(server)
	ctx, cancel := context.WithCancel(ctx)
	served := make(chan error, 1)
	go func() { served <- server.Serve(ctx, n.peers.calls) }()
	return func() { cancel(); <-served }
}

// readPreface reports whether a connection is for calls. If not, it returns one that still has all its bytes.
func readPreface(conn net.Conn) (_ net.Conn, forCalls bool, _ error) {
	first := make([]byte, 1)
	_ = conn.SetReadDeadline(time.Now().Add(handshakeTimeout))
	_, err := io.ReadFull(conn, first)
	if err = errors.Join(err, conn.SetReadDeadline(time.Time{})); err != nil || first[0] == callPreface {
		return conn, err == nil, err
	}
	return &peekedConn{conn, first}, false, nil
}

type peekedConn struct {
	net.Conn
	unread []byte
}

func (c *peekedConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}
