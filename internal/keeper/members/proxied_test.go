package members

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1715.
func TestAGuestThatJoinsThroughAProxyHasNoPrivateAddressDialled(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, network := newService(t)
		proxy := rpc.Caller{ID: network.Anyone().ID(), IP: netip.MustParseAddr("10.0.0.1")}
		dials := func(req api.JoinRequest) bool {
			peer, ok := dialable(proxy.ID, s.minScopeOf(proxy, req), req)
			return ok && peer.MinScope != rpc.Internet
		}
		for addr, private := range map[string]bool{
			"k1.example.org:7400": false, "K1.example.org.:7400": false, "198.51.100.1:7400": false,
			"10.0.0.9:7400": true, "[::1]:7400": true, "keeper:7400": true, "k1.Internal:7400": true,
		} {
			s.Addr = addr
			for _, claimed := range []string{"10.0.0.2:1", "neighbour:1"} {
				if dials(api.JoinRequest{Addr: claimed}) != private {
					t.Errorf("a keeper at %s would dial a guest's %s: %v", addr, claimed, !private)
				}
				if !dials(api.JoinRequest{Addr: claimed, Voucher: network.Voucher("friends", proxy.ID)}) {
					t.Errorf("a keeper at %s shuts out an invited host at %s", addr, claimed)
				}
			}
		}
	})
}

func TestAnInvitedHostThatJoinsThroughAProxyHasNoPrivateAddressDialled(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, network := newService(t)
		s.Addr = "k1.example.org:7400"
		proxy := rpc.Caller{ID: network.Anyone().ID(), IP: netip.MustParseAddr("10.0.0.1")}
		req := api.JoinRequest{Addr: "10.0.0.2:1", Voucher: network.Voucher("friends", proxy.ID)}
		var broken error
		if _, ok := dialable(proxy.ID, s.minScopeOf(proxy, req), req); ok {
			broken = errors.New("the keeper would dial the proxy's neighbour")
		}
		knownbug.Shows(t, "B1715", broken)
	})
}
