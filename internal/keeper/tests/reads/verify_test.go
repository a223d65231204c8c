package reads_test

import (
	"net"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestVerifyPassesOverAKeeperThatIsCutOffFromTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		farIP, clientIP := netip.MustParseAddr("127.0.2.1"), netip.MustParseAddr("127.0.3.1")
		far := s.NewNode(s.Network.Keeper(), net.JoinHostPort(farIP.String(), "0"))
		far.Dial, far.Run = s.DialFrom(farIP), s.RunKeeper(far, s.Cluster)
		s.Start(far)
		s.Await("the second keeper to work", func() bool { return s.IsWorking(far) })
		simtest.Network(t).Cut([]netip.Addr{farIP}, []netip.Addr{simtest.Loopback})
		s.Await("it to lose its session", func() bool { return !s.IsWorking(far) })
		s.AwaitGoodHosts()
		f := s.Put(1000)

		path := filepath.Join(t.TempDir(), "client.toml")
		keepers := []rpc.Peer{far.Peer(), s.Keeper.Peer()}
		s.Must(config.Client{Self: s.Operator, Invitation: config.Invitation{Network: s.Network.Admin.Network(), Keepers: keepers, Set: s.Set}}.Save(path))
		for range 12 { // Each client draws its own order of keepers.
			c, err := client.Open(path, client.WithDialer(s.DialFrom(clientIP)))
			s.Must(err)
			for v := range c.Verify(t.Context(), []client.Stored{{CID: f.Cid}}, client.ProofsOnly) {
				if v.Err != nil {
					t.Error(v.Err)
				}
			}
			c.Close()
		}
	})
}
