package config

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// The ports that an address without one stands for.
const (
	KeeperPort = 7400
	HostPort   = 7500
)

// WithPort adds a port to a bare name or IP address.
func WithPort(addr string, port int) string {
	if _, err := netip.ParseAddr(addr); err != nil && strings.Contains(addr, ":") {
		return addr
	}
	return net.JoinHostPort(addr, strconv.Itoa(port))
}

// HostAddr checks the address of a host that a user has given, and adds the usual port if it has none.
func HostAddr(text string) (string, error) {
	addr := WithPort(text, HostPort)
	if name, port, err := SplitAddr(addr); err != nil || IsWildcard(name) || port == 0 || strings.ContainsAny(name, " ,/") {
		return "", fmt.Errorf("%.100q is not a host's address, like example.org or 192.0.2.1:%d", text, HostPort)
	}
	return addr, nil
}

// IsWildcard reports whether the host part of an address means all of a
// machine's addresses, and so is no use to another machine.
func IsWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// SplitAddr splits an address into its name or IP, which may be empty, and its port.
func SplitAddr(addr string) (host string, port int, err error) {
	host, digits, splitErr := net.SplitHostPort(addr)
	number, err := strconv.ParseUint(digits, 10, 16)
	if splitErr != nil || err != nil {
		return "", 0, fmt.Errorf("%.100q is not an address like example.org:7400 or 192.0.2.1:7400", addr)
	}
	return host, int(number), nil
}

// ShiftPort returns the address that lies n ports after addr.
func ShiftPort(addr string, n int) (string, error) {
	host, port, err := SplitAddr(addr)
	if err != nil {
		return "", err
	}
	if port == 0 || port+n > 65535 {
		return "", fmt.Errorf("%s cannot be the first of %d ports in a row", addr, n+1)
	}
	return net.JoinHostPort(host, strconv.Itoa(port+n)), nil
}
