package keeper_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// It has handed its hosts to a keeper that reaches them, or never had any. Either
// way no silence shows it that it is cut off, and it still has its share of the groups.
func TestAKeeperThatIsCutOffAndHasNoHostsGivesUpItsGroups(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		second := s.addKeeper()
		keepers := []identity.ID{s.keeper.self.ID(), second.self.ID()}
		s.spreadOverOneRegion()
		witnesses := s.startFullHosts(func() *identity.Self {
			for {
				self := s.network.Anyone()
				if id := self.ID(); identity.First(id[:], keepers) == keepers[0] {
					return self
				}
			}
		})
		// New keys, until every host is the first keeper's.
		for _, h := range s.hosts {
			for id := h.self.ID(); identity.First(id[:], keepers) != keepers[0]; id = h.self.ID() {
				h.stop()
				h.self = s.network.Anyone()
				s.placeHost(h)
				s.erase(h)
				s.start(h)
			}
		}
		time.Sleep(time.Duration(s.deadline))
		var files, seconds []file
		for len(files) < 16 || len(seconds) == 0 { // in groups of their own
			f := s.put(1000)
			files = append(files, f)
			if id := s.shelfOf(f, 0).Group; identity.First(id[:], keepers) == second.self.ID() {
				seconds = append(seconds, f)
			}
			time.Sleep(time.Duration(s.deadline))
		}
		// The hosts to stop are those with most of the second keeper's shelves, so that it has something to repair.
		shelves := map[*node]int{}
		for _, f := range seconds {
			for _, h := range s.awaitWhole(f) {
				shelves[h]++
			}
		}
		slices.SortFunc(s.hosts, func(a, b *node) int { return shelves[b] - shelves[a] })
		second.stop()
		second.dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if slices.ContainsFunc(slices.Concat(s.hosts, witnesses), func(h *node) bool { return h.addr == addr }) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return rpctest.Dial(t)(ctx, network, addr)
		}
		s.start(second)
		s.await("the second keeper to work", func() bool { return s.isWorking(second) })

		s.hosts[0].stop()
		s.hosts[1].stop()
		s.awaitWarning("cannot reach many of its hosts")
		for _, f := range files {
			s.awaitWhole(f, s.hosts[0], s.hosts[1])
		}
	})
}
