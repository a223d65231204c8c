package keepers_test

import (
	"bytes"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// keepersByKey starts keepers until there are count, and returns them with the lowest key first.
func keepersByKey(s *rig.Swarm, count int) []*rig.Node {
	keepers := []*rig.Node{s.Keeper}
	for len(keepers) < count {
		keepers = append(keepers, s.AddKeeperAt(rig.KeeperIP))
	}
	slices.SortFunc(keepers, func(a, b *rig.Node) int {
		x, y := a.Self.ID(), b.Self.ID()
		return bytes.Compare(x[:], y[:])
	})
	return keepers
}

// refuseCalls restarts some keepers so that they cannot call some nodes, which can still call them.
func refuseCalls(s *rig.Swarm, from, to []*rig.Node) {
	var refused []string
	for _, n := range to {
		refused = append(refused, n.Addr)
	}
	for _, k := range from {
		k.Stop()
		k.Dial = s.DialAllBut(netip.MustParseAddrPort(k.Addr).Addr(), refused)
		s.Start(k)
	}
}

// makeRest fills a keeper's disk, so that it gives up its work.
func makeRest(s *rig.Swarm, k *rig.Node) {
	k.Memory.Index.SetCapacity(1)
	if time.Sleep(s.Deadline.Grace()); s.IsWorking(k) {
		s.Fatal("a keeper with a full disk works")
	}
}

// splits are ways to break the links between some keepers, all of which still reach etcd and the hosts.
var splits = map[string]struct {
	keepers int
	cut     func(*rig.Swarm, []*rig.Node)
}{
	"two keepers":                     {2, func(s *rig.Swarm, k []*rig.Node) { refuseCalls(s, k, k) }},
	"halves (B691)":                   {4, func(s *rig.Swarm, k []*rig.Node) { refuseCalls(s, k[:2], k[2:]); refuseCalls(s, k[2:], k[:2]) }},
	"two call nobody (B700)":          {3, func(s *rig.Swarm, k []*rig.Node) { refuseCalls(s, []*rig.Node{k[0], k[2]}, k) }},
	"halves, one way (B772)":          {4, func(s *rig.Swarm, k []*rig.Node) { refuseCalls(s, k[:2], k[2:]) }},
	"one calls nobody, and one rests": {3, func(s *rig.Swarm, k []*rig.Node) { makeRest(s, k[1]); refuseCalls(s, k[:1], k[1:]) }},
	"five, one way (B773)":            {5, func(s *rig.Swarm, k []*rig.Node) { refuseCalls(s, k[:3], k[3:]) }},
	"one way, and one rests (B773)":   {4, func(s *rig.Swarm, k []*rig.Node) { makeRest(s, k[2]); refuseCalls(s, k[:2], k[2:]) }},
	"two relays apart (B776)": {4, func(s *rig.Swarm, k []*rig.Node) {
		refuseCalls(s, k[:1], k[2:])
		refuseCalls(s, k[1:2], k[3:])
		refuseCalls(s, k[2:3], k[:1])
		refuseCalls(s, k[3:], k[:2])
	}},
	"no keeper can call another": {4, func(s *rig.Swarm, k []*rig.Node) { refuseCalls(s, k, k) }},
}

// The group is the first keeper's, and the only free host is the last one's.
func TestAShelfIsRebuiltHoweverTheKeepersAreSplit(t *testing.T) {
	t.Parallel()
	for name, split := range splits {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
			k := keepersByKey(s, split.keepers)
			f, holders := addFileOf(s, k[0], slices.Clone(k[1:])...)
			addHostOf(s, k[len(k)-1], slices.Clone(k[:len(k)-1])...)
			split.cut(s, k)
			time.Sleep(2 * s.Deadline.Grace())
			if status := s.AnyStatus(); !rig.Warns(status, "needs etcd to exchange news of hosts") {
				t.Errorf("status warns: %q", status.Warnings)
			}
			holders[0].Stop()
			s.Must(s.RefilledInTime(f, time.Now(), holders[0]))
		})
	}
}

// B775: a keeper took the proofs that it had not heard of for overdue.
func TestAKeeperThatIsSplitOffCallsNoWholeFileUnavailable(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		k, f := keepersByKey(s, 4), s.Put(rig.OwnGroup)
		s.AwaitIndexed(f)
		refuseCalls(s, k[:2], k[2:])
		time.Sleep(2 * time.Duration(s.Deadline))
		for i, keeper := range k {
			report, err := api.Stat.Do(s.Context(), rpctest.Client(t, s.Operator), keeper.Peer(), f.Cid)
			if err != nil || report.State != api.FileWhole {
				t.Errorf("keeper %d calls the file %q: %v", i, report.State, err)
			}
		}
	})
}

// The first keeper has itself checked proofs of every slot, before the second took some of the hosts.
func TestLastProofsDoNotStandStillOnTheHostsOfAKeeperThatCannotBeCalled(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		f, second := s.Put(1000), s.Network.Keeper()
		takes := func(h *rig.Node) bool {
			id := h.Self.ID()
			return identity.First(id[:], []identity.ID{s.Keeper.Self.ID(), second.ID()}) == second.ID()
		}
		for !slices.ContainsFunc(s.Hosts, takes) {
			second = s.Network.Keeper()
		}
		startWithClosedPort(s, s.NewNode(second, netip.AddrPortFrom(rig.KeeperIP, 0).String()), new(atomic.Bool))
		time.Sleep(time.Duration(s.Deadline))
		report, err := api.Stat.Do(s.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), f.Cid)
		s.Must(err)
		for _, slot := range report.Slots {
			if age := time.Since(slot.ProvedSince()); age > 5*s.Deadline.Grace() {
				t.Errorf("slot %d was last proved %v ago, which is over a period and a grace", slot.Index, age)
			}
		}
	})
}

func TestAHostThatOnlyARestingKeeperReachesKeepsItsShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		k := keepersByKey(s, 2)
		f, holders := addFileOf(s, k[0], k[1])
		makeRest(s, k[1])
		refuseCalls(s, k[:1], holders[:1])
		time.Sleep(time.Duration(s.Deadline))
		if !slices.Contains(s.Holders(f), holders[0]) {
			t.Error("a sound host has lost its seat")
		}
	})
}

func TestAHostThatOnlyARestingKeeperReachesIsStillChallenged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		k := keepersByKey(s, 2)
		f, holders := addFileOf(s, k[0], k[1])
		time.Sleep(2 * s.Deadline.Grace())
		front := s.PutFrontOn(holders[0])
		makeRest(s, k[1])
		front.RefusePingsOf(func(id identity.ID) bool { return id == k[0].Self.ID() })
		s.Must(s.KeepsSeat(f, holders[0], rig.TrueDeadline))
		deleted := front.StallAfterNextProof(s.ShelfOf(f, 0))
		s.Must(rig.InTime(time.Now(), func() bool { return deleted.Load() != nil }))
		s.Must(s.RefilledInTime(f, *deleted.Load(), holders[0]))
	})
}
