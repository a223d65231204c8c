package cli

import (
	"fmt"
	"net"
	"net/netip"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/wire"
)

// listen also returns the address for the node's own connections to come from:
// the one that it listens on, unless it listens on all.
func listen(addr string) (listener net.Listener, source netip.Addr, err error) {
	if listener, err = net.Listen("tcp", addr); err != nil {
		return nil, netip.Addr{}, fmt.Errorf("%w; choose another address with --listen", err)
	}
	if ip := listener.Addr().(*net.TCPAddr).AddrPort().Addr().Unmap(); !ip.IsUnspecified() {
		source = ip
	}
	return listener, source, nil
}

// listenAddrFor returns where to listen so as to be reached at addr. That is
// addr itself only if it is one of this machine's IPs. A public IP may belong to
// a router, and a name often means loopback on the very machine that bears it.
func listenAddrFor(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	if host == "localhost" || net.ParseIP(host) != nil {
		if probe, err := net.Listen("tcp", net.JoinHostPort(host, "0")); err == nil {
			probe.Close()
			return addr
		}
	}
	return ":" + port
}

// reachableAt returns the address at which others can call a listener.
func reachableAt(listener net.Listener, keepers []wire.Peer) (string, error) {
	host, port, err := net.SplitHostPort(listener.Addr().String())
	if config.IsWildcard(host) {
		if host, err = thisMachine(keepers, routeTo); err != nil {
			return "", fmt.Errorf("cannot tell this machine's address: %w; give it with --advertise", err)
		}
	}
	return net.JoinHostPort(host, port), err
}

// thisMachine returns the IP that leads to some keeper. Loopback is of no use
// to others, but shows that the keeper's name is this machine's own.
func thisMachine(keepers []wire.Peer, routeTo func(addr string) (net.IP, error)) (name string, err error) {
	for _, keeper := range keepers {
		var ip net.IP
		if ip, err = routeTo(keeper.Addr); ip.IsLoopback() {
			name, _, _ = net.SplitHostPort(keeper.Addr)
		} else if err == nil {
			return ip.String(), nil
		}
	}
	if name != "" {
		return name, nil
	}
	return "", err
}

// routeTo returns the IP that packets to addr would come from. It sends none.
func routeTo(addr string) (net.IP, error) {
	conn, err := net.Dial("udp", addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).IP, nil
}
