package quorum

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/cpu"
	"github.com/ferrowood/holdfast/internal/system/pause"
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
	l := newClientConn(cfg, node)
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{"http://" + identity.KeeperDNSName}, // Only a name: the line dials, and does the TLS.
		Logger:    zap.NewNop(),
		DialOptions: []grpc.DialOption{
			grpc.WithContextDialer(l.dial),
			grpc.WithChainUnaryInterceptor(l.call),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 25 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: cfg.Deadline.Election() / 4},
				MinConnectTimeout: time.Duration(len(cfg.Members)+1) * handshakeTimeout,
			}),
		},
	})
	if err != nil {
		return nil, fmt.Errorf("make a client for etcd: %w", err)
	}
	probing := context.WithValue(client.Ctx(), probeKey{}, true)
	go l.watch(probing, client.KV) // Until the client is closed.
	go l.watchProgress(probing, client.KV)
	if node != nil {
		go l.returnHome(client.Ctx(), client.ActiveConnection())
	} else if len(cfg.Members) > 1 {
		go l.followLeader(probing, client)
	}
	return client, nil
}

// clientConn is a client's one connection.
type clientConn struct {
	cfg   Config
	node  *Node
	order []int         // of the members. Each keeper has its own, or all that lose one member would go to the same other
	next  atomic.Uint32 // counts tries, to go round the members
	conn  atomic.Pointer[watchedConn]

	calls sync.RWMutex              // held for reading by each call, so that [clientConn.leaveIfIdle] fails none
	ledAt atomic.Pointer[time.Time] // when a transaction, if only a probe, last succeeded

	warnOfVersion sync.Once
}

func newClientConn(cfg Config, node *Node) *clientConn {
	l := &clientConn{cfg: cfg, node: node, order: rand.Perm(len(cfg.Members))}
	l.ledAt.Store(new(time.Time))
	return l
}

// watchedConn is a connection that knows whether the other end has said anything.
type watchedConn struct {
	*tls.Conn
	home  bool // it is to our own member
	heard atomic.Bool
	bytes atomic.Int64
}

func (c *watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.heard.Store(true)
	c.bytes.Add(int64(n))
	return n, err
}

func (l *clientConn) homeIsLed() bool { return l.node != nil && l.node.Votes() }

// dial prefers our own member, which no partition can take from us.
func (l *clientConn) dial(ctx context.Context, _ string) (conn net.Conn, err error) {
	for range l.cfg.Members {
		index := l.order[l.next.Add(1)%uint32(len(l.order))]
		if l.homeIsLed() {
			index = l.node.index
		}
		if conn, err = l.connect(ctx, l.cfg.Members[index]); err == nil {
			return conn, nil
		}
	}
	return nil, err
}

func (c Config) dialer() *net.Dialer {
	d := &net.Dialer{Timeout: c.Deadline.Election()}
	if c.Listen.IsValid() {
		d.LocalAddr = &net.TCPAddr{IP: c.Listen.AsSlice(), Zone: c.Listen.Zone()}
	}
	return d
}

func (l *clientConn) connect(ctx context.Context, m Member) (net.Conn, error) {
	dialer := tls.Dialer{
		NetDialer: l.cfg.dialer(),
		Config: keepersOnly(l.cfg.Self, func(holder identity.Holder) error {
			if id := holder.ID; id != m.Peer.ID {
				return fmt.Errorf("%s is keeper %v, not %v", m.ClientAddr, id, m.Peer.ID)
			}
			return nil
		}),
	}
	l.cfg.requireProtocol(dialer.Config)
	addr := m.ClientAddr
	if l.node != nil && m.Peer.ID == l.cfg.Self.ID() {
		addr = l.cfg.localAddr(addr) // Its public address may need a name server, or a router that sends packets back.
	}
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if errors.As(err, new(rpc.OldPeerError)) {
		l.warnOfVersion.Do(func() {
			l.cfg.logger().Error("cannot use a member's catalog; upgrade all keepers together", "keeper", m.Peer.Addr, "error", err)
		})
	}
	if err != nil {
		return nil, err
	}
	c := &watchedConn{Conn: conn.(*tls.Conn), home: m.Peer.ID == l.cfg.Self.ID()}
	if len(l.cfg.Former) > 0 && c.ConnectionState().NegotiatedProtocol == bareProtocol {
		// Its folder may be from before the change, and its catalog a second one.
		return nil, errors.Join(fmt.Errorf("%s has other members", m.ClientAddr), c.Close())
	}
	l.conn.Store(c)
	return c, nil
}

// probeKey marks the context of a call that asks whether the member has a leader, and so waits for none.
type probeKey struct{}

// call makes a transaction again if an election has kept etcd from beginning it. A client that was refused would
// only go on to the keeper that has failed. Once the time of an election has passed there is no quorum, and calls fail at once.
func (l *clientConn) call(ctx context.Context, method string, req, reply any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	l.calls.RLock()
	defer l.calls.RUnlock()
	for {
		err := invoke(ctx, method, req, reply, cc, opts...)
		if _, ok := req.(*etcdserverpb.TxnRequest); !ok {
			return err
		} else if err == nil {
			l.ledAt.Store(new(time.Now()))
		}
		electing := rpctypes.Error(err) == rpctypes.ErrNoLeader || rpctypes.Error(err) == rpctypes.ErrLeaderChanged
		if !electing || ctx.Value(probeKey{}) != nil || time.Since(*l.ledAt.Load()) > l.cfg.Deadline.Election() || !pause.For(ctx, l.cfg.tick()/8) {
			return err
		}
	}
}

// returnHome leaves another keeper's member once our own has a leader, at a moment when no call is
// under way. Keepers that started together could otherwise all hang on the member that was first.
func (l *clientConn) returnHome(ctx context.Context, cc *grpc.ClientConn) {
	for pause.For(ctx, l.cfg.tick()) {
		if c := l.conn.Load(); c != nil && !c.home && l.homeIsLed() {
			l.leaveIfIdle(ctx, c, cc)
		}
	}
}

// leaveIfIdle hangs up unless a call is under way, and reports whether it has.
func (l *clientConn) leaveIfIdle(ctx context.Context, c *watchedConn, cc *grpc.ClientConn) bool {
	if !l.calls.TryLock() {
		return false
	}
	defer l.calls.Unlock()
	l.hangUp(c)
	noticed, cancel := context.WithTimeout(ctx, l.cfg.tick())
	defer cancel()
	cc.WaitForStateChange(noticed, connectivity.Ready)
	return true
}

// watch hangs up on a member that has been no use for the time of an election.
func (l *clientConn) watch(ctx context.Context, kv clientv3.KV) {
	for useful := time.Now(); pause.For(ctx, l.cfg.Deadline.Election()/4); {
		if c := l.conn.Load(); c == nil || l.probe(ctx, kv, c) || c != l.conn.Load() {
			useful = time.Now()
		} else if time.Since(useful) > l.cfg.Deadline.Election() {
			l.hangUp(c)
		}
	}
}

// watchProgress hangs up on another keeper's member that has stopped keeping up with its leader.
// One whose disk hangs goes on answering from its database, which satisfies [clientConn.probe].
func (l *clientConn) watchProgress(ctx context.Context, kv clientv3.KV) {
	const copying = 256 << 10                             // bytes in one wait, which show that the answer is queued behind the catalog
	limit := min(l.cfg.Deadline.Session(), 5*time.Second) // etcd gives up on a read soon after that
	for pause.For(ctx, limit/2) {
		if c := l.conn.Load(); c != nil && !c.home {
			// A read that fails at once, as in an election, is for watch to judge.
			before, asked := c.bytes.Load(), time.Now()
			if !keepsUp(ctx, kv, limit) && time.Since(asked) >= limit && c.bytes.Load()-before < copying {
				l.hangUp(c)
			}
		}
	}
}

// keepsUp makes a read that a member can answer only once it has applied all that is committed.
func keepsUp(ctx context.Context, kv clientv3.KV, within time.Duration) bool {
	ctx, cancel := cpu.WithTimeout(clientv3.WithRequireLeader(ctx), within)
	defer cancel()
	_, err := kv.Txn(ctx).Then(clientv3.OpGet("?")).Commit()
	return err == nil
}

// hangUp closes a connection, unless another has replaced it.
func (l *clientConn) hangUp(c *watchedConn) {
	if l.conn.CompareAndSwap(c, nil) {
		_ = c.NetConn().Close() // With no farewell, which could block.
	}
}

// probe reports whether the member has a leader, or is at worst too busy to
// say: the answer may be queued behind a copy of the whole catalog.
func (l *clientConn) probe(ctx context.Context, kv clientv3.KV, c *watchedConn) bool {
	if !c.home && l.homeIsLed() {
		// A member with a slow disk or a broken link still reads its own database, and finishes no
		// write. With our own member to go to, we stay only with one that keeps up with the leader.
		return keepsUp(ctx, kv, l.cfg.Deadline.Election())
	}
	ctx, cancel := cpu.WithTimeout(clientv3.WithRequireLeader(ctx), l.cfg.Deadline.Election())
	defer cancel()
	c.heard.Store(false)
	// In a transaction, because a plain read is retried until the error is lost.
	_, err := kv.Txn(ctx).Then(clientv3.OpGet("?", clientv3.WithSerializable())).Commit()
	return err == nil || c.home && l.homeIsLed() || c.heard.Load() && !errors.Is(err, rpctypes.ErrNoLeader)
}
