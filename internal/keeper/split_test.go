package keeper_test

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// keepersByKey starts keepers until there are count, and returns them with the lowest key first.
func (s *swarm) keepersByKey(count int) []*node {
	keepers := []*node{s.keeper}
	for len(keepers) < count {
		keepers = append(keepers, s.addKeeperAt(keeperIP))
	}
	slices.SortFunc(keepers, func(a, b *node) int {
		x, y := a.self.ID(), b.self.ID()
		return bytes.Compare(x[:], y[:])
	})
	return keepers
}

// refuseCalls restarts some keepers so that they cannot call some nodes, which can still call them.
func (s *swarm) refuseCalls(from, to []*node) {
	var refused []string
	for _, n := range to {
		refused = append(refused, n.addr)
	}
	for _, k := range from {
		k.stop()
		k.dial = s.dialAllBut(netip.MustParseAddrPort(k.addr).Addr(), refused)
		s.start(k)
	}
}

// dialAllBut returns the dialler of a machine that has no route to some addresses.
func (s *swarm) dialAllBut(from netip.Addr, refused []string) func(context.Context, string, string) (net.Conn, error) {
	dial := s.dialFrom(from)
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		if slices.Contains(refused, addr) {
			return nil, syscall.EHOSTUNREACH
		}
		return dial(ctx, network, addr)
	}
}

// makeRest fills a keeper's disk, so that it gives up its work.
func (s *swarm) makeRest(k *node) {
	k.memory.index.SetCapacity(1)
	if time.Sleep(s.deadline.Grace()); s.isWorking(k) {
		s.Fatal("a keeper with a full disk works")
	}
}

// splits are ways to break the links between some keepers, all of which still reach etcd and the hosts.
var splits = map[string]struct {
	keepers int
	cut     func(*swarm, []*node)
}{
	"two keepers":                     {2, func(s *swarm, k []*node) { s.refuseCalls(k, k) }},
	"halves (B691)":                   {4, func(s *swarm, k []*node) { s.refuseCalls(k[:2], k[2:]); s.refuseCalls(k[2:], k[:2]) }},
	"two call nobody (B700)":          {3, func(s *swarm, k []*node) { s.refuseCalls([]*node{k[0], k[2]}, k) }},
	"halves, one way (B772)":          {4, func(s *swarm, k []*node) { s.refuseCalls(k[:2], k[2:]) }},
	"one calls nobody, and one rests": {3, func(s *swarm, k []*node) { s.makeRest(k[1]); s.refuseCalls(k[:1], k[1:]) }},
	"five, one way (B773)":            {5, func(s *swarm, k []*node) { s.refuseCalls(k[:3], k[3:]) }},
	"one way, and one rests (B773)":   {4, func(s *swarm, k []*node) { s.makeRest(k[2]); s.refuseCalls(k[:2], k[2:]) }},
	"two relays apart (B776)": {4, func(s *swarm, k []*node) {
		s.refuseCalls(k[:1], k[2:])
		s.refuseCalls(k[1:2], k[3:])
		s.refuseCalls(k[2:3], k[:1])
		s.refuseCalls(k[3:], k[:2])
	}},
	"no keeper can call another": {4, func(s *swarm, k []*node) { s.refuseCalls(k, k) }},
}

// The group is the first keeper's, and the only free host is the last one's.
func TestAShelfIsRebuiltHoweverTheKeepersAreSplit(t *testing.T) {
	t.Parallel()
	for name, split := range splits {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
			k := s.keepersByKey(split.keepers)
			f, holders := s.addFileOf(k[0], slices.Clone(k[1:])...)
			s.addHostOf(k[len(k)-1], slices.Clone(k[:len(k)-1])...)
			split.cut(s, k)
			time.Sleep(2 * s.deadline.Grace())
			if status := s.anyStatus(); !warns(status, "needs etcd to exchange news of hosts") {
				t.Errorf("status warns: %q", status.Warnings)
			}
			holders[0].stop()
			s.must(s.refilledInTime(f, time.Now(), holders[0]))
		})
	}
}

// B775: a keeper took the proofs that it had not heard of for overdue.
func TestAKeeperThatIsSplitOffCallsNoWholeFileUnavailable(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		k, f := s.keepersByKey(4), s.put(ownGroup)
		s.awaitIndexed(f)
		s.refuseCalls(k[:2], k[2:])
		time.Sleep(2 * time.Duration(s.deadline))
		for i, keeper := range k {
			report, err := api.Stat.Do(s.Context(), rpctest.Client(t, s.operator), keeper.peer(), f.cid)
			if err != nil || report.State != api.FileWhole {
				t.Errorf("keeper %d calls the file %q: %v", i, report.State, err)
			}
		}
	})
}

// The first keeper has itself checked proofs of every slot, before the second took some of the hosts.
func TestLastProofsDoNotStandStillOnTheHostsOfAKeeperThatCannotBeCalled(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		f, second := s.put(1000), s.network.Keeper()
		takes := func(h *node) bool {
			id := h.self.ID()
			return identity.First(id[:], []identity.ID{s.keeper.self.ID(), second.ID()}) == second.ID()
		}
		for !slices.ContainsFunc(s.hosts, takes) {
			second = s.network.Keeper()
		}
		s.startWithClosedPort(s.newNode(second, netip.AddrPortFrom(keeperIP, 0).String()), new(atomic.Bool))
		time.Sleep(time.Duration(s.deadline))
		report, err := api.Stat.Do(s.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), f.cid)
		s.must(err)
		for _, slot := range report.Slots {
			if age := time.Since(slot.ProvedSince()); age > 5*s.deadline.Grace() {
				t.Errorf("slot %d was last proved %v ago, which is over a period and a grace", slot.Index, age)
			}
		}
	})
}

func TestAHostThatOnlyARestingKeeperReachesKeepsItsShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		k := s.keepersByKey(2)
		f, holders := s.addFileOf(k[0], k[1])
		s.makeRest(k[1])
		s.refuseCalls(k[:1], holders[:1])
		time.Sleep(time.Duration(s.deadline))
		if !slices.Contains(s.holders(f), holders[0]) {
			t.Error("a sound host has lost its seat")
		}
	})
}

func TestAHostThatOnlyARestingKeeperReachesIsStillChallenged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		k := s.keepersByKey(2)
		f, holders := s.addFileOf(k[0], k[1])
		time.Sleep(2 * s.deadline.Grace())
		front := s.putFrontOn(holders[0])
		s.makeRest(k[1])
		front.refusePingsOf(func(id identity.ID) bool { return id == k[0].self.ID() })
		s.must(s.keepsSeat(f, holders[0], trueDeadline))
		deleted := front.stallAfterNextProof(s.shelfOf(f, 0))
		s.must(inTime(time.Now(), func() bool { return deleted.Load() != nil }))
		s.must(s.refilledInTime(f, *deleted.Load(), holders[0]))
	})
}
