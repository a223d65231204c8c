package devswarm

import (
	"net/netip"
	"testing"

	"github.com/ferrowood/holdfast/internal/app/admin"
)

func TestTheLargestSwarmFitsItsBlock(t *testing.T) {
	for _, c := range []struct {
		first string
		ips   int
	}{{"127.254.240.1", 1 + maxKeepers + maxHosts}, {"127.0.0.1", 1}} {
		b := Block{netip.AddrPortFrom(netip.MustParseAddr(c.first), highestPort)}
		addrs, ips := map[netip.AddrPort]bool{}, map[netip.Addr]bool{}
		for _, addr := range b.addrs(maxKeepers, maxHosts) {
			addrs[addr], ips[addr.Addr()] = true, true
			if addr.Port() >= 32768 || !netip.PrefixFrom(b.First.Addr(), 20).Contains(addr.Addr()) {
				t.Fatalf("%v is outside the block of %v", addr, b.First)
			}
		}
		if len(addrs) != 1+maxKeepers*admin.MemberPorts+maxHosts || len(ips) != c.ips {
			t.Errorf("%v: %d addresses on %d IPs", b.First, len(addrs), len(ips))
		}
	}
}
