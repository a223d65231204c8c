package keeper_test

import (
	"context"
	"net"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// It has nothing to repair, and almost always no host of its own, so only the stores can tell it.
func TestAKeeperThatReachesNoHostLeavesStoresToTheOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 2, quorumtest.Deadline, false)
		self := s.network.Keeper()
		owns := func(id identity.ID) bool {
			return identity.Rank(id[:], []identity.ID{s.keeper.self.ID(), self.ID()})[0] == self.ID()
		}
		for spare := 12; spare > 0 && (owns(s.hosts[0].self.ID()) || owns(s.hosts[1].self.ID())); spare-- {
			self = s.network.Keeper()
		}
		for len(s.hosts) < 7 {
			if h := s.network.Anyone(); !owns(h.ID()) {
				s.hosts = append(s.hosts, s.startHost(h))
			}
		}
		s.awaitGoodHosts()
		ip, _, _ := net.SplitHostPort(s.keeper.addr)
		cutOff := s.newNode(self, net.JoinHostPort(ip, "0"))
		cutOff.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr != s.keeper.addr {
				return nil, syscall.EHOSTUNREACH
			}
			return rpctest.Dial(t)(ctx, network, addr)
		}
		cutOff.run = s.runKeeper(cutOff, s.cluster)
		s.start(cutOff)
		s.await("the second keeper to work", func() bool { return s.isWorking(cutOff) })

		operator := rpctest.Client(t, s.operator)
		s.await("it to give up its work", func() bool { // No file is stored yet, so no repair can fall to it.
			entry, _ := s.encode(random(1000))
			_, _ = api.Offer.Do(t.Context(), operator, cutOff.peer(), api.OfferRequest{Files: []slot.Entry{entry}})
			return !s.isWorking(cutOff)
		})
		s.client = s.clientOf(s.operator)
		for range 20 {
			s.put(ownGroup)
		}
		s.awaitWarning("cannot reach many of its hosts")
	})
}
