// Package nat works out where others can call a host, and has its router
// let them through. Nothing here is taken on trust: a keeper calls the address
// back before anyone relies on it.
package nat

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strconv"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// Config is what a host knows of its own place in the network.
type Config struct {
	Listening netip.AddrPort
	Advertise string // the owner's word, which overrules all else; optional
	UPnP      bool   // whether a router may be asked to forward the port
	Log       *slog.Logger
}

// Address is where to call a host.
type Address struct {
	Addr   string
	Alt    string // its IPv6 address, if Addr is an IPv4 one and it has both
	Advice string // for its owner, in case that fails
}

// Locator follows a host's address as it changes.
type Locator struct {
	cfg     Config
	routeTo func(family rpc.Family, addr string) (net.IP, error)
	router  *router // nil without UPnP
}

// New returns a locator. It sends nothing yet.
func New(cfg Config) *Locator {
	l := &Locator{cfg: cfg, routeTo: routeTo}
	if cfg.UPnP && !cfg.Listening.Addr().IsLoopback() {
		l.router = newRouter(ssdpGroup, cfg.Log)
	}
	return l
}

// Run keeps a forwarded port open until ctx ends, and then closes it.
func (l *Locator) Run(ctx context.Context) {
	if l.router != nil {
		l.router.run(ctx)
	}
}

// Locate returns the host's addresses now, given the one that a keeper has just
// seen it call from, and the keepers that it knows of. A router is looked for only if those show that there is
// one in the way.
func (l *Locator) Locate(ctx context.Context, seen netip.Addr, keepers []rpc.Peer) (Address, error) {
	own, err := l.ownName(rpc.IPv4, keepers)
	own6, err6 := l.ownName(rpc.IPv6, keepers)
	if err != nil && err6 == nil {
		own, err = own6, nil
	}
	if err != nil && l.cfg.Advertise == "" {
		return Address{}, fmt.Errorf("cannot tell this machine's address: %w; check its network, or give one with --advertise", err)
	}
	a := l.firstAddress(ctx, own, seen)
	first, _ := netip.ParseAddrPort(a.Addr)
	if ip, _ := netip.ParseAddr(own6); first.Addr().Is6() {
		a.Advice += ". If the keepers have IPv4, it needs an IPv4 address too"
	} else if l.cfg.Advertise == "" && first.Addr().Is4() && ip.Is6() && ip.IsGlobalUnicast() {
		a.Alt = netip.AddrPortFrom(ip, l.cfg.Listening.Port()).String()
	}
	return a, nil
}

// firstAddress returns where to call a machine that knows itself as own, and is seen as seen.
func (l *Locator) firstAddress(ctx context.Context, own string, seen netip.Addr) Address {
	port := l.cfg.Listening.Port()
	inside, _ := netip.ParseAddr(own)
	if isPublic(seen) && seen.Is4() && inside.Is4() && !inside.IsLoopback() && inside != seen && !providers.Contains(inside) {
		return l.behindRouter(ctx, netip.AddrPortFrom(inside, port), seen)
	}
	a := Address{
		Addr:   net.JoinHostPort(own, strconv.Itoa(int(port))),
		Advice: fmt.Sprintf("let TCP port %d through this machine's firewall, or give another address with --advertise", port),
	}
	if l.cfg.Advertise != "" {
		a.Addr, a.Advice = l.cfg.Advertise, fmt.Sprintf("check that --advertise leads to this machine's TCP port %d, and that no firewall is in the way", port)
	} else if providers.Contains(inside) && isPublic(seen) && inside != seen {
		a.Addr, a.Advice = netip.AddrPortFrom(seen, port).String(), behindProvider(inside)
	}
	return a
}

// providers is the range that providers use behind a NAT of their own (RFC 6598), where a customer can forward no port.
var providers = netip.MustParsePrefix("100.64.0.0/10")

func behindProvider(addr netip.Addr) string {
	return fmt.Sprintf("%v is behind your provider's NAT, which no setting of yours can open: ask the provider for a public IPv4 address, "+
		"or use a tunnel and give its address with --advertise", addr)
}

func (l *Locator) behindRouter(ctx context.Context, inside netip.AddrPort, seen netip.Addr) Address {
	ports := portsFrom(inside.Port())
	if _, digits, err := net.SplitHostPort(l.cfg.Advertise); err == nil {
		port, _ := strconv.ParseUint(digits, 10, 16)
		ports = []uint16{uint16(port)}
	}
	port, advice := ports[0], fmt.Sprintf("have your router forward TCP port %d to %v", ports[0], inside)
	if l.router != nil {
		switch outside, err := l.router.forward(ctx, inside, ports); {
		case err != nil:
			advice += fmt.Sprintf(", or turn on its UPnP (%v)", err)
		case providers.Contains(outside.Addr()) && outside.Addr() != seen:
			port, advice = outside.Port(), behindProvider(outside.Addr())
		case outside.Addr().IsValid() && outside.Addr() != seen:
			port, advice = outside.Port(), fmt.Sprintf("your router (%v) is behind another (%v): have that one forward TCP port %d to it, or ask your provider for a public address", outside.Addr(), seen, outside.Port())
		default:
			port, advice = outside.Port(), fmt.Sprintf("your router says that it forwards the port, so let TCP port %d through this machine's firewall", inside.Port())
		}
	}
	return Address{Addr: cmp.Or(l.cfg.Advertise, netip.AddrPortFrom(seen, port).String()), Advice: advice}
}

// portsFrom returns the outside ports to ask a router for. Another host in the
// house may have the first.
func portsFrom(first uint16) (ports []uint16) {
	for port := first; port != 0 && len(ports) < 8; port++ {
		ports = append(ports, port)
	}
	return ports
}

// isPublic reports whether an IP is reachable from the internet. A keeper behind a proxy sees one that is
// not.
func isPublic(ip netip.Addr) bool { return ip.IsGlobalUnicast() && !ip.IsPrivate() }

// ownName returns the IP listened on, or else the one of a family that leads to some
// keeper. Loopback is of no use to others, but shows that the keeper's name is
// this machine's own.
func (l *Locator) ownName(family rpc.Family, keepers []rpc.Peer) (name string, err error) {
	if ip := l.cfg.Listening.Addr().Unmap(); !ip.IsUnspecified() {
		return ip.String(), nil
	}
	for _, keeper := range keepers {
		var ip net.IP
		if ip, err = l.routeTo(family, keeper.Addr); ip.IsLoopback() {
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
func routeTo(family rpc.Family, addr string) (net.IP, error) {
	conn, err := net.Dial("udp"+string(family), addr)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).IP, nil
}
