package cli

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"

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

// reachableAt returns the address at which the keepers can call a listener.
func reachableAt(listener net.Listener, keepers []wire.Peer) (addr string, err error) {
	host, port, _ := config.SplitAddr(listener.Addr().String())
	if !config.IsWildcard(host) {
		return listener.Addr().String(), nil
	}
	for _, keeper := range keepers {
		var route net.Conn
		if route, err = net.Dial("udp", keeper.Addr); err == nil { // This sends nothing.
			defer route.Close()
			return net.JoinHostPort(route.LocalAddr().(*net.UDPAddr).IP.String(), strconv.Itoa(port)), nil
		}
	}
	return "", fmt.Errorf("cannot tell this machine's address: %w; give it with --advertise", err)
}
