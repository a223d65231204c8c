package quorum

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/ferrowood/holdfast/internal/identity"
)

// Dial returns a client of the quorum, whether or not one is running yet. node
// is nil on a keeper that is not a member.
//
// The client talks to one member at a time, and hangs up on one that goes quiet
// or loses its leader, so no call or watch waits for long on a paused or
// cut-off member. gRPC's own keepalive would take ten seconds or more.
func Dial(cfg Config, node *Node) (*clientv3.Client, error) {
	if len(cfg.Members) == 0 {
		return nil, errors.New("the quorum has no members")
	}
	l := &line{cfg: cfg, node: node, next: rand.IntN(len(cfg.Members))}
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{"http://" + identity.KeeperDNSName}, // Only a name: the line dials, and does the TLS.
		Logger:    zap.NewNop(),
		DialOptions: []grpc.DialOption{
			grpc.WithContextDialer(l.dial),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 25 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: cfg.election() / 4},
				MinConnectTimeout: time.Duration(len(cfg.Members)+1) * handshakeTimeout,
			}),
		},
	})
	if err != nil {
		return nil, fmt.Errorf("make a client for etcd: %w", err)
	}
	go l.watch(client.Ctx(), client.KV) // Until the client is closed.
	return client, nil
}

// line is a client's one connection.
type line struct {
	cfg  Config
	node *Node

	mu    sync.Mutex
	next  int      // the member to try next
	conn  net.Conn // nil if we have hung up
	home  bool     // conn is to our own member
	heard time.Time
}

func (l *line) homeIsLed() bool { return l.node != nil && l.node.report().Phase == led }

// dial prefers our own member, which no partition can take from us.
func (l *line) dial(ctx context.Context, _ string) (conn net.Conn, err error) {
	for range l.cfg.Members {
		l.mu.Lock()
		seat := l.next
		l.next = (l.next + 1) % len(l.cfg.Members)
		l.mu.Unlock()
		if l.homeIsLed() {
			seat = l.node.seat
		}
		if conn, err = l.connect(ctx, l.cfg.Members[seat]); err == nil {
			return conn, nil
		}
	}
	return nil, err
}

func (l *line) connect(ctx context.Context, m Member) (net.Conn, error) {
	dialer := tls.Dialer{
		NetDialer: &net.Dialer{Timeout: l.cfg.election()},
		Config: keepersOnly(l.cfg.Self, func(id identity.ID) error {
			if id != m.Peer.ID {
				return fmt.Errorf("%s is keeper %v, not %v", m.ClientAddr, id, m.Peer.ID)
			}
			return nil
		}),
	}
	if source := l.cfg.source(); source.IsValid() {
		dialer.NetDialer.LocalAddr = &net.TCPAddr{IP: source.AsSlice(), Zone: source.Zone()}
	}
	conn, err := dialer.DialContext(ctx, "tcp", m.ClientAddr)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn, l.home, l.heard = conn.(*tls.Conn).NetConn(), m.Peer.ID == l.cfg.Self.ID(), time.Now()
	return conn, nil
}

// watch keeps asking the member at the other end whether it has a leader.
func (l *line) watch(ctx context.Context, kv clientv3.KV) {
	for sleep(ctx, l.cfg.election()/4) {
		ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(ctx), l.cfg.election())
		_, err := kv.Get(ctx, "?", clientv3.WithSerializable(), clientv3.WithCountOnly())
		cancel()
		l.note(err == nil)
	}
}

func (l *line) note(answered bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case answered, l.home && l.homeIsLed(): // Our own member can only be busy.
		l.heard = time.Now()
	case l.conn != nil && time.Since(l.heard) > l.cfg.election():
		_ = l.conn.Close()
		l.conn = nil
	}
}
