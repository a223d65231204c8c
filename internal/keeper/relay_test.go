package keeper_test

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Tests that cut one link give each of its ends a machine of its own.
var keeperIP, hostIP = netip.MustParseAddr("127.0.9.2"), netip.MustParseAddr("127.0.1.1")

// addKeeperAt starts one more keeper, on a machine of its own.
func (s *swarm) addKeeperAt(ip netip.Addr) *node {
	k := s.newNode(s.network.Keeper(), netip.AddrPortFrom(ip, 0).String())
	k.dial, k.run = s.dialFrom(ip), s.runKeeper(k, s.cluster)
	s.start(k)
	s.await("the keeper to work", func() bool { return s.isWorking(k) })
	return k
}

// cutLink drops all packets between two machines.
func (s *swarm) cutLink(a, b netip.Addr) (heal func()) {
	return simtest.Network(s.T).Cut([]netip.Addr{a}, []netip.Addr{b})
}

// putInGroupOf stores files until one is in a group that k looks after, of two keepers.
func (s *swarm) putInGroupOf(k *node) file {
	for {
		f := s.put(ownGroup)
		if id := s.shelfOf(f, 0).Group; identity.First(id[:], []identity.ID{s.keeper.self.ID(), k.self.ID()}) == k.self.ID() {
			return f
		}
	}
}

// startWithSpareBehindCutLink returns a swarm with a file, whose group's keeper cannot reach the only free host.
func startWithSpareBehindCutLink(t *testing.T, deadline settings.Deadline) (_ *swarm, _ file, holders []*node) {
	s := startSwarmOf(t, 4, 4, deadline, false)
	f := s.putInGroupOf(s.addKeeperAt(keeperIP))
	holders, _, _ = s.awaitIndexed(f)
	s.addHost()
	s.moveTo(s.hosts[4], hostIP)
	s.awaitGoodHosts()
	s.cutLink(keeperIP, hostIP)
	time.Sleep(s.deadline.Grace())
	return s, f, holders
}

func TestAShelfIsRebuiltOnAHostThatItsGroupsKeeperCannotReach(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, holders := startWithSpareBehindCutLink(t, settings.DefaultDeadline)
		holders[0].stop()
		s.must(s.refilledInTime(f, time.Now(), holders[0]))
		if warns(s.anyStatus(), "has given its work") {
			t.Error("one host has made a keeper give up its work")
		}
	})
}

// A move of a leaving host's shelf that fails late is not tried again for hours.
func TestAHostCanLeaveItsShelfToOneThatItsGroupsKeeperCannotReach(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, holders := startWithSpareBehindCutLink(t, quorumtest.Deadline)
		leaver := holders[0]
		leaver.stop()
		leaver.leaving = true
		s.start(leaver)
		time.Sleep(2 * time.Duration(s.deadline))
		if !s.isWholeWithout(f, leaver) || len(s.shelvesOn(leaver)) > 0 {
			t.Errorf("after two deadlines, the host still has %d shelves", len(s.shelvesOn(leaver)))
		}
	})
}

func TestAHostThatAGroupsKeeperCannotReachKeepsItsNewSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		s.moveTo(s.hosts[0], hostIP)
		k := s.addKeeperAt(keeperIP)
		s.awaitGoodHosts()
		s.cutLink(keeperIP, hostIP)
		time.Sleep(s.deadline.Grace())
		f := s.putInGroupOf(k) // With n hosts, every store needs that one.
		holders := s.awaitWhole(f)
		s.addHost()
		time.Sleep(2 * time.Duration(s.deadline))
		if !slices.Equal(s.holders(f), holders) {
			t.Error("an honest host has lost its seat")
		}
	})
}

func TestAHostIsNotBlamedForAProofThatItsRelayHeldUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		k := s.addKeeperAt(keeperIP)
		holders, _, _ := s.awaitIndexed(s.putInGroupOf(k))
		s.addHost()
		spare := s.hosts[4]
		s.moveTo(spare, hostIP)
		front := s.putFrontOn(spare, k.self)
		s.awaitGoodHosts()
		heal := s.cutLink(keeperIP, hostIP)
		var heldUp atomic.Bool
		api.Prove.Handle(front.Server, func(ctx context.Context, from rpc.Caller, c api.Challenge) (api.Answer, error) {
			if from.ID == k.self.ID() && !heldUp.Swap(true) { // To k, this is a relay that is paused as the link comes back.
				heal()
				<-ctx.Done()
			}
			return api.Prove.Do(ctx, front.client, front.real, c)
		})
		time.Sleep(s.deadline.Grace())
		holders[0].stop()
		s.must(inTime(time.Now(), heldUp.Load))
		time.Sleep(s.deadline.Grace() * 3 / 2)
		if got := s.standing(spare); got != api.Good {
			t.Errorf("the host is %s", got)
		}
	})
}

func TestTwoKeepersThatCannotReachEachOtherUseEachOthersHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		otherIP := keeperIP.Next()
		keepers := []*node{s.addKeeperAt(keeperIP), s.addKeeperAt(otherIP)}
		s.cutLink(keeperIP, otherIP)
		time.Sleep(2 * s.deadline.Grace())
		for _, k := range keepers {
			through := *s
			through.keeper = k
			through.wantAllHostsGood()
		}
	})
}

// wantAllHostsGood asks the swarm's keeper, and no other.
func (s *swarm) wantAllHostsGood() {
	s.Helper()
	status, err := api.Status.Do(s.Context(), rpctest.Client(s.T, s.operator), s.keeper.peer(), rpc.None{})
	s.must(err)
	for _, h := range status.Hosts {
		if h.Standing != api.Good {
			s.Errorf("host %s is %s", h.ID.Short(), h.Standing)
		}
	}
}
