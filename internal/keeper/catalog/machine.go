package catalog

import (
	"net/netip"
	"strings"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// Family returns IPv4 if the host has answered over that, and IPv6 if it has answered only over that.
func (h Host) Family() rpc.Family { return rpc.FamilyOf(h.machineIP()) }

// Private reports whether the host was last reached at an address that the internet does not route.
func (h Host) Private() bool {
	ip := h.machineIP()
	return ip.IsValid() && rpc.ScopeOf(ip) != rpc.Internet
}

// machineIP returns the first address of the host's machine, which is an address or a subnet.
func (h Host) machineIP() netip.Addr {
	text, _, _ := strings.Cut(h.Machine, "/")
	ip, _ := netip.ParseAddr(text)
	return ip
}

// limitScope completes a record from before names had a [rpc.Peer.MinScope]. A name that led to a
// public address must go on doing so, until its host has joined again from a private one.
func (h *Host) limitScope() {
	if h.Peer.MinScope == rpc.NoScope && h.Peer.Named() && rpc.ScopeOf(h.machineIP()) == rpc.Internet {
		h.Peer.MinScope = rpc.Internet
	}
}
