package keepers_test

import (
	"context"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// It has nothing to repair, and almost always no host of its own, so only the stores can tell it.
func TestAKeeperThatReachesNoHostLeavesStoresToTheOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 2, quorumtest.Deadline, false)
		self := s.Network.Keeper()
		owns := func(id identity.ID) bool {
			return identity.Rank(id[:], []identity.ID{s.Keeper.Self.ID(), self.ID()})[0] == self.ID()
		}
		for spare := 12; spare > 0 && (owns(s.Hosts[0].Self.ID()) || owns(s.Hosts[1].Self.ID())); spare-- {
			self = s.Network.Keeper()
		}
		for len(s.Hosts) < 7 {
			if h := s.Network.Anyone(); !owns(h.ID()) {
				s.Hosts = append(s.Hosts, s.StartHost(h))
			}
		}
		s.AwaitGoodHosts()
		ip, _, _ := net.SplitHostPort(s.Keeper.Addr)
		cutOff := s.NewNode(self, net.JoinHostPort(ip, "0"))
		cutOff.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr != s.Keeper.Addr {
				return nil, syscall.EHOSTUNREACH
			}
			return rpctest.Dial(t)(ctx, network, addr)
		}
		cutOff.Run = s.RunKeeper(cutOff, s.Cluster)
		s.Start(cutOff)
		s.Await("the second keeper to work", func() bool { return s.IsWorking(cutOff) })

		operator := rpctest.Client(t, s.Operator)
		s.Await("it to give up its work", func() bool { // No file is stored yet, so no repair can fall to it.
			entry, _ := s.Encode(rig.Random(1000))
			_, _ = api.Offer.Do(t.Context(), operator, cutOff.Peer(), api.OfferRequest{Files: []slot.Entry{entry}})
			return !s.IsWorking(cutOff)
		})
		s.Client = s.ClientOf(s.Operator)
		for range 20 {
			s.Put(rig.OwnGroup)
		}
		s.AwaitWarning("cannot reach many of its hosts")
	})
}

// It has handed its hosts to a keeper that reaches them, or never had any. Either
// way no silence shows it that it is cut off, and it still has its share of the groups.
func TestAKeeperThatIsCutOffAndHasNoHostsGivesUpItsGroups(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		second := s.AddKeeper()
		keepers := []identity.ID{s.Keeper.Self.ID(), second.Self.ID()}
		s.SpreadOverOneRegion()
		witnesses := s.StartFullHosts(func() *identity.Self {
			for {
				self := s.Network.Anyone()
				if id := self.ID(); identity.First(id[:], keepers) == keepers[0] {
					return self
				}
			}
		})
		// New keys, until every host is the first keeper's.
		for _, h := range s.Hosts {
			for id := h.Self.ID(); identity.First(id[:], keepers) != keepers[0]; id = h.Self.ID() {
				h.Stop()
				h.Self = s.Network.Anyone()
				s.PlaceHost(h)
				s.Erase(h)
				s.Start(h)
			}
		}
		time.Sleep(time.Duration(s.Deadline))
		var files, seconds []rig.File
		for len(files) < 16 || len(seconds) == 0 { // in groups of their own
			f := s.Put(1000)
			files = append(files, f)
			if id := s.ShelfOf(f, 0).Group; identity.First(id[:], keepers) == second.Self.ID() {
				seconds = append(seconds, f)
			}
			time.Sleep(time.Duration(s.Deadline))
		}
		// The hosts to stop are those with most of the second keeper's shelves, so that it has something to repair.
		shelves := map[*rig.Node]int{}
		for _, f := range seconds {
			for _, h := range s.AwaitWhole(f) {
				shelves[h]++
			}
		}
		slices.SortFunc(s.Hosts, func(a, b *rig.Node) int { return shelves[b] - shelves[a] })
		second.Stop()
		second.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if slices.ContainsFunc(slices.Concat(s.Hosts, witnesses), func(h *rig.Node) bool { return h.Addr == addr }) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return rpctest.Dial(t)(ctx, network, addr)
		}
		s.Start(second)
		s.Await("the second keeper to work", func() bool { return s.IsWorking(second) })

		s.Hosts[0].Stop()
		s.Hosts[1].Stop()
		s.AwaitWarning("cannot reach many of its hosts")
		for _, f := range files {
			s.AwaitWhole(f, s.Hosts[0], s.Hosts[1])
		}
	})
}
