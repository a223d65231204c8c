package keeper_test

import (
	"net"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestVerifyPassesOverAKeeperThatIsCutOffFromTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		farIP, clientIP := netip.MustParseAddr("127.0.2.1"), netip.MustParseAddr("127.0.3.1")
		far := s.newNode(s.network.Keeper(), net.JoinHostPort(farIP.String(), "0"))
		far.dial, far.run = s.dialFrom(farIP), s.runKeeper(far, s.cluster)
		s.start(far)
		s.await("the second keeper to work", func() bool { return s.isWorking(far) })
		simtest.Network(t).Cut([]netip.Addr{farIP}, []netip.Addr{simtest.Loopback})
		s.await("it to lose its session", func() bool { return !s.isWorking(far) })
		s.awaitGoodHosts()
		f := s.put(1000)

		path := filepath.Join(t.TempDir(), "client.toml")
		keepers := []rpc.Peer{far.peer(), s.keeper.peer()}
		s.must(config.Client{Self: s.operator, Invitation: config.Invitation{Network: s.network.Admin.Network(), Keepers: keepers, Set: s.set}}.Save(path))
		for range 12 { // Each client draws its own order of keepers.
			c, err := client.Open(path, client.WithDialer(s.dialFrom(clientIP)))
			s.must(err)
			for v := range c.Verify(t.Context(), []client.Stored{{CID: f.cid}}, client.ProofsOnly) {
				if v.Err != nil {
					t.Error(v.Err)
				}
			}
			c.Close()
		}
	})
}
