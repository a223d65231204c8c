package keepers_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// putInGroupOf stores files until one is in a group that k looks after, of two keepers.
func putInGroupOf(s *rig.Swarm, k *rig.Node) rig.File {
	for {
		f := s.Put(rig.OwnGroup)
		if id := s.ShelfOf(f, 0).Group; identity.First(id[:], []identity.ID{s.Keeper.Self.ID(), k.Self.ID()}) == k.Self.ID() {
			return f
		}
	}
}

// startWithSpareBehindCutLink returns a swarm with a file, whose group's keeper cannot reach the only free host.
func startWithSpareBehindCutLink(t *testing.T, deadline settings.Deadline) (_ *rig.Swarm, _ rig.File, holders []*rig.Node) {
	s := rig.StartSwarmOf(t, 4, 4, deadline, false)
	f := putInGroupOf(s, s.AddKeeperAt(rig.KeeperIP))
	holders, _, _ = s.AwaitIndexed(f)
	s.AddHost()
	s.MoveTo(s.Hosts[4], rig.HostIP)
	s.AwaitGoodHosts()
	s.CutLink(rig.KeeperIP, rig.HostIP)
	time.Sleep(s.Deadline.Grace())
	return s, f, holders
}

func TestAShelfIsRebuiltOnAHostThatItsGroupsKeeperCannotReach(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, holders := startWithSpareBehindCutLink(t, settings.DefaultDeadline)
		holders[0].Stop()
		s.Must(s.RefilledInTime(f, time.Now(), holders[0]))
		if rig.Warns(s.AnyStatus(), "has given its work") {
			t.Error("one host has made a keeper give up its work")
		}
	})
}

// A move of a leaving host's shelf that fails late is not tried again for hours.
func TestAHostCanLeaveItsShelfToOneThatItsGroupsKeeperCannotReach(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, holders := startWithSpareBehindCutLink(t, quorumtest.Deadline)
		leaver := holders[0]
		leaver.Stop()
		leaver.Leaving = true
		s.Start(leaver)
		time.Sleep(2 * time.Duration(s.Deadline))
		if !s.IsWholeWithout(f, leaver) || len(s.ShelvesOn(leaver)) > 0 {
			t.Errorf("after two deadlines, the host still has %d shelves", len(s.ShelvesOn(leaver)))
		}
	})
}

func TestAHostThatAGroupsKeeperCannotReachKeepsItsNewSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		s.MoveTo(s.Hosts[0], rig.HostIP)
		k := s.AddKeeperAt(rig.KeeperIP)
		s.AwaitGoodHosts()
		s.CutLink(rig.KeeperIP, rig.HostIP)
		time.Sleep(s.Deadline.Grace())
		f := putInGroupOf(s, k) // With n hosts, every store needs that one.
		holders := s.AwaitWhole(f)
		s.AddHost()
		time.Sleep(2 * time.Duration(s.Deadline))
		if !slices.Equal(s.Holders(f), holders) {
			t.Error("an honest host has lost its seat")
		}
	})
}

func TestAHostIsNotBlamedForAProofThatItsRelayHeldUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		k := s.AddKeeperAt(rig.KeeperIP)
		holders, _, _ := s.AwaitIndexed(putInGroupOf(s, k))
		s.AddHost()
		spare := s.Hosts[4]
		s.MoveTo(spare, rig.HostIP)
		front := s.PutFrontOn(spare, k.Self)
		s.AwaitGoodHosts()
		heal := s.CutLink(rig.KeeperIP, rig.HostIP)
		var heldUp atomic.Bool
		api.Prove.Handle(front.Server, func(ctx context.Context, from rpc.Caller, c api.Challenge) (api.Answer, error) {
			if from.ID == k.Self.ID() && !heldUp.Swap(true) { // To k, this is a relay that is paused as the link comes back.
				heal()
				<-ctx.Done()
			}
			return api.Prove.Do(ctx, front.Client, front.Real, c)
		})
		time.Sleep(s.Deadline.Grace())
		holders[0].Stop()
		s.Must(rig.InTime(time.Now(), heldUp.Load))
		time.Sleep(s.Deadline.Grace() * 3 / 2)
		if got := s.Standing(spare); got != api.Good {
			t.Errorf("the host is %s", got)
		}
	})
}

func TestTwoKeepersThatCannotReachEachOtherUseEachOthersHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		otherIP := rig.KeeperIP.Next()
		keepers := []*rig.Node{s.AddKeeperAt(rig.KeeperIP), s.AddKeeperAt(otherIP)}
		s.CutLink(rig.KeeperIP, otherIP)
		time.Sleep(2 * s.Deadline.Grace())
		for _, k := range keepers {
			through := *s
			through.Keeper = k
			through.WantAllHostsGood()
		}
	})
}

func TestAHostBehindACutLinkThatHasFailedReadersIsSeatedIfItServesThem(t *testing.T) {
	t.Parallel()
	for name, serves := range map[string]bool{"it serves": true, "it still garbles": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
			k := s.AddKeeperAt(rig.KeeperIP)
			f := putInGroupOf(s, k)
			holders, _, _ := s.AwaitIndexed(f)
			s.AddHost()
			spare := s.Hosts[4]
			s.MoveTo(spare, rig.HostIP)
			front := s.PutFrontOn(spare, k.Self)
			s.AwaitGoodHosts()
			for !slices.Contains(s.AwaitWhole(s.Put(rig.OwnGroup)), spare) { // It needs a shelf on which to fail readers.
			}
			front.Proxy.Behave(liar.Conduct{Vice: liar.Garble})
			anyone := rpctest.Client(t, s.Network.Anyone())
			s.Must(rig.InTime(time.Now(), func() bool {
				detail, _ := api.StatHost.Do(t.Context(), anyone, s.Keeper.Peer(), spare.Self.ID())
				return detail.FailedReads > 0
			}))
			if serves {
				front.Proxy.Behave(liar.Conduct{})
			}
			s.CutLink(rig.KeeperIP, rig.HostIP)
			holders[0].Stop()
			if err := s.RefilledInTime(f, time.Now(), holders[0]); (err == nil) != serves {
				t.Errorf("the repair's outcome is %v", err)
			}
		})
	}
}
