package cli

import (
	"fmt"
	"net"
	"net/netip"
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
