package rpc

import (
	"context"
	"net"
	"net/netip"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Peer is a node's key, and where to find it.
type Peer struct {
	ID   identity.ID `toml:"id" cbor:"1,keyasint"`
	Addr string      `toml:"addr" cbor:"2,keyasint"`
	// Alt, if set, is a second address of a host, which is tried when Addr fails or is slow.
	Alt string `toml:"alt,omitempty" json:",omitempty" cbor:"3,keyasint,omitempty"`
	// MinScope, if set, is the most private kind of address that may be dialled for the peer. A host that
	// goes by a name has one, since it could point the name at its callers' own networks.
	MinScope Scope `toml:"min_scope,omitzero" json:",omitempty" cbor:"4,keyasint,omitempty"`
}

// String names the peer in a log.
func (p Peer) String() string { return p.ID.Short() + "@" + p.Addr }

// Named reports whether Addr has to be looked up, and so may lead elsewhere each time.
func (p Peer) Named() bool {
	_, err := netip.ParseAddrPort(p.Addr)
	return err != nil
}

// A Scope is how far away an address can be reached from.
type Scope uint8

// The scopes, narrowest first. Their numbers are stored in the catalog.
const (
	NoScope Scope = iota // not one machine's address
	ThisMachine
	ThisLink
	PrivateNetwork
	Internet
)

// sharedSpace is what carriers and overlay networks number their private sides from.
var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

// ScopeOf returns the scope of an address.
func ScopeOf(ip netip.Addr) Scope {
	switch ip = ip.Unmap(); {
	case ip.IsLoopback():
		return ThisMachine
	case ip.IsLinkLocalUnicast():
		return ThisLink
	case ip.IsPrivate() || sharedSpace.Contains(ip):
		return PrivateNetwork
	case ip.WithZone("").IsGlobalUnicast():
		return Internet
	}
	return NoScope
}

// A Family is a version of IP.
type Family string

// The families. Each is the suffix that package net gives to the name of a network.
const (
	AnyFamily Family = ""
	IPv4      Family = "4"
	IPv6      Family = "6"
)

// FamilyOf returns the family of an address, or AnyFamily for the zero address.
func FamilyOf(ip netip.Addr) Family {
	switch {
	case !ip.IsValid():
		return AnyFamily
	case ip.Unmap().Is4():
		return IPv4
	}
	return IPv6
}

// admits reports whether host:port may lead to an address of the family, as any name may.
func (f Family) admits(addr string) bool {
	if f == AnyFamily {
		return true
	}
	at, err := netip.ParseAddrPort(addr)
	return err != nil || FamilyOf(at.Addr()) == f
}

type familyKey struct{}

// WithFamily has the calls that are made in ctx use only one version of IP, unless they go through a relay.
func WithFamily(ctx context.Context, family Family) context.Context {
	return context.WithValue(ctx, familyKey{}, family)
}

func familyIn(ctx context.Context) Family {
	family, _ := ctx.Value(familyKey{}).(Family)
	return family
}

func remoteOf(conn net.Conn) netip.AddrPort {
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	return netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port())
}

// OnInternet reports whether nodes that have these addresses between them can be called from the internet. IPv6 decides only
// if none has IPv4 beyond loopback, since routers give public IPv6 addresses to machines that nobody outside is meant to call.
func OnInternet(ips []netip.Addr) bool {
	hasIPv4 := slices.ContainsFunc(ips, func(ip netip.Addr) bool { return FamilyOf(ip) == IPv4 && ScopeOf(ip) > ThisMachine })
	return slices.ContainsFunc(ips, func(ip netip.Addr) bool { return ScopeOf(ip) == Internet && (FamilyOf(ip) == IPv4 || !hasIPv4) })
}

// SplitAddrs returns the IP addresses and the names among some peers' addresses.
func SplitAddrs(peers []Peer) (ips []netip.Addr, names []string) {
	for _, peer := range peers {
		if at, err := netip.ParseAddrPort(peer.Addr); err == nil {
			ips = append(ips, at.Addr())
		} else if name, _, _ := net.SplitHostPort(peer.Addr); name != "" {
			names = append(names, name)
		}
	}
	return ips, names
}
