package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"
)

const (
	// connectHeadStart is how long a peer's first address has to accept a connection before the second is
	// tried too. It is the delay that RFC 8305 recommends.
	connectHeadStart = 250 * time.Millisecond
	// handshakeHeadStart is how much longer it has once it has accepted. A slow handshake usually means a
	// busy peer, to which a second one would only add work.
	handshakeHeadStart = 2 * time.Second
)

// internetSegment fills a packet of 1,280 bytes, which every path must carry for IPv6. A badly set tunnel drops larger ones without
// a word, so a handshake succeeds and every transfer then stalls. The price is 1% of a link. See journal/bugs/b3251.
const internetSegment = 1280 - 40 - 20

var errTooPrivate = errors.New("that address is more private than the one that the host joined from")

type minScopeKey struct{}

func withMinScope(ctx context.Context, least Scope) context.Context {
	return context.WithValue(ctx, minScopeKey{}, least)
}

func minScopeIn(ctx context.Context) Scope {
	least, _ := ctx.Value(minScopeKey{}).(Scope)
	return least
}

// dialTCP returns the real dialer. It checks [Peer.MinScope] on each socket before that connects,
// so a name cannot resolve its way past the check.
func dialTCP(opts ClientOptions) Dial {
	unbound := net.Dialer{KeepAlive: keepAliveAfter}
	unbound.ControlContext = func(ctx context.Context, _, address string, socket syscall.RawConn) error {
		to, _ := netip.ParseAddrPort(address)
		if ScopeOf(to.Addr()) < minScopeIn(ctx) {
			return errTooPrivate
		}
		if ScopeOf(to.Addr()) == Internet {
			limitSegments(socket, internetSegment)
		}
		if opts.Source.IsValid() {
			sharePorts(socket)
		}
		if opts.Prepare != nil {
			return opts.Prepare(ctx, socket)
		}
		return nil
	}
	if !opts.Source.IsValid() {
		return unbound.DialContext
	}
	bound := unbound
	bound.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(opts.Source, 0))
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := bound.DialContext(ctx, network, addr)
		if _, otherFamily := errors.AsType[*net.AddrError](err); otherFamily {
			return unbound.DialContext(ctx, network, addr)
		}
		return conn, err
	}
}

// reach connects to a peer, and returns what finish makes of the connection. If the peer has two addresses,
// the first at which finish succeeds is used, and discard is given any other success. finish must close the
// connection if it fails.
func reach[T any](ctx context.Context, connect Dial, to Peer, finish func(context.Context, net.Conn) (T, error), discard func(T)) (none T, _ error) {
	family, addrs := familyIn(ctx), []string{to.Addr}
	if to.Alt != "" {
		addrs = append(addrs, to.Alt)
	}
	ctx = withMinScope(ctx, to.MinScope)
	try := func(ctx context.Context, addr string, connected func()) (T, error) {
		if at, err := netip.ParseAddrPort(addr); err == nil && ScopeOf(at.Addr()) < to.MinScope {
			return none, errTooPrivate // A caller's own dialer would not check.
		}
		tcp, err := connect(ctx, "tcp"+string(family), addr)
		if err != nil {
			return none, err
		}
		connected()
		return finish(ctx, tcp)
	}
	switch addrs = slices.DeleteFunc(addrs, func(addr string) bool { return !family.admits(addr) }); len(addrs) {
	case 0:
		return none, fmt.Errorf("it has no IPv%s address", family)
	case 1:
		return try(ctx, addrs[0], func() {})
	}
	return race(ctx, addrs[0], addrs[1], try, discard)
}

// race tries the second address once the first has failed or has used up its head start. It returns when both
// attempts have ended, with the first one's error if both have failed.
func race[T any](ctx context.Context, first, second string, try func(context.Context, string, func()) (T, error), discard func(T)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		preferred        T
		preferredErr     error
		connected, ended = make(chan struct{}), make(chan struct{})
	)
	go func() {
		defer close(ended)
		if preferred, preferredErr = try(ctx, first, func() { close(connected) }); preferredErr == nil {
			cancel()
		}
	}()
	select {
	case <-ended:
	case <-time.After(connectHeadStart):
	case <-connected:
		select {
		case <-ended:
		case <-time.After(handshakeHeadStart):
		}
	}
	var other T
	err := ctx.Err()
	if err == nil {
		if other, err = try(ctx, second, func() {}); err == nil {
			cancel()
		}
	}
	if <-ended; err == nil && preferredErr != nil {
		return other, nil
	} else if err == nil {
		discard(other)
	}
	return preferred, preferredErr
}

// connectTime returns how long a new connection took to make. The kernel knows that best, unless the connection is to a proxy.
func connectTime(tcp net.Conn, to Peer, measured time.Duration) time.Duration {
	if counted, ok := tcp.(*countedConn); ok {
		tcp = counted.Conn
	}
	if conn, ok := tcp.(syscall.Conn); ok && remoteOf(tcp).String() == to.Addr {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { measured = KernelRoundTrip(fd, measured) })
		}
	}
	return measured
}
