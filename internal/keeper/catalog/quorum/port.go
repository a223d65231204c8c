package quorum

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const handshakeTimeout = 5 * time.Second

// keepersOnly returns TLS settings for either end of a connection between
// keepers. admit has the last word on the key at the other end.
func keepersOnly(self *identity.Self, admit func(identity.Holder) error) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{self.TLSCertificate()},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // We go by the network's key, below, and not by names.
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := rpc.CheckChain(state); err != nil {
				return err
			}
			holder, err := self.Trust().Identify(state.PeerCertificates[0].Raw)
			switch {
			case err != nil:
				return err
			case holder.Role != identity.Keeper || self.Trust().Check(holder) != nil:
				return fmt.Errorf("%v is not a keeper in good standing", holder.ID)
			}
			return admit(holder)
		},
	}
}

// port is one of etcd's two listening sockets. It stays bound from one run of
// etcd to the next, and in between hangs up on everybody.
type port struct {
	cfg        Config
	listener   net.Listener
	forClients bool // and not for the other members' etcd
	current    atomic.Pointer[portListener]
	calls      *portListener // of the peer port; see fallback.go
	guests     sync.Map      // *guest to identity.Holder
}

// localAddr returns where this machine listens for what others send to addr.
func (c Config) localAddr(addr string) string {
	if _, number, err := net.SplitHostPort(addr); err == nil {
		return hostOf(c.Listen) + ":" + number
	}
	return addr
}

func listen(cfg Config, addr string, forClients bool) (*port, error) {
	listener, err := net.Listen("tcp", cfg.localAddr(addr))
	if err != nil {
		return nil, fmt.Errorf("open a port for etcd: %w", err)
	}
	p := &port{cfg: cfg, listener: listener, forClients: forClients, calls: newPortListener(listener.Addr())}
	go p.accept()
	return p, nil
}

func (p *port) close() { _, _ = p.listener.Close(), p.calls.Close() }

func (p *port) accept() {
	for {
		conn, err := p.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(100 * time.Millisecond) // Out of descriptors, most likely.
			continue
		}
		go func() {
			if !p.admit(conn) {
				_ = conn.Close()
			}
		}()
	}
}

func (p *port) admit(conn net.Conn) bool {
	if !p.forClients {
		peeked, forCalls, err := readPreface(conn)
		if conn = peeked; err != nil || forCalls {
			return forCalls && p.calls.admit(conn)
		}
		conn = acceptedConn{conn}
	}
	g := &trackedConn{conn, p}
	limited, lift := rpc.LimitHandshake(g)
	config := keepersOnly(p.cfg.Self, func(holder identity.Holder) error {
		p.guests.Store(g, holder)
		lift()
		return nil
	})
	if p.forClients {
		p.cfg.requireProtocol(config)
	}
	d := p.current.Load()
	return d != nil && d.admit(tls.Server(limited, config))
}

// open returns the listener for one run of etcd.
func (p *port) open() net.Listener {
	d := newPortListener(p.listener.Addr())
	p.current.Store(d)
	return d
}

func (p *port) evictRevoked() {
	for g, holder := range p.guests.Range {
		if p.cfg.Self.Trust().Check(holder.(identity.Holder)) != nil {
			_ = g.(*trackedConn).Close()
		}
	}
}

// trackedConn is a connection that its port keeps track of.
type trackedConn struct {
	net.Conn
	port *port
}

func (c *trackedConn) Close() error {
	c.port.guests.Delete(c)
	return c.Conn.Close()
}

// portListener is a [net.Listener] that can be closed without closing its port.
type portListener struct {
	addr  net.Addr
	conns chan net.Conn
	open  context.Context
	shut  context.CancelFunc
}

func newPortListener(addr net.Addr) *portListener {
	l := &portListener{addr: addr, conns: make(chan net.Conn)}
	l.open, l.shut = context.WithCancel(context.Background())
	return l
}

func (l *portListener) admit(conn net.Conn) bool {
	select {
	case l.conns <- conn:
		return true
	case <-l.open.Done():
		return false
	}
}

func (l *portListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *portListener) Close() error   { l.shut(); return nil }
func (l *portListener) Addr() net.Addr { return l.addr }
