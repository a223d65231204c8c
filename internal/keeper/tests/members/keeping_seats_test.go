package members_test

import (
	"context"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of sound hosts that lose a seat through no fault of theirs.

func TestAHostThatOnlyOtherHostsCanReachKeepsItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		empty := rig.NewSwarmWith(t, settings.DefaultDeadline)
		for i, h := range empty.Hosts {
			empty.MoveTo(h, netip.AddrFrom4([4]byte{127, 0, byte(1 + i), 1}))
		}
		empty.AwaitGoodHosts()
		s := rig.StoreIn(empty)
		s.Must(s.KeepsSeat(s.F, s.Holders[0], rig.TrueDeadline))
		simtest.Network(t).Cut([]netip.Addr{netip.MustParseAddrPort(s.Keeper.Addr).Addr()}, []netip.Addr{s.Holders[0].Source})
		knownbug.Shows(t, "B1621", s.KeepsSeat(s.F, s.Holders[0], rig.TrueDeadline))
	})
}

func TestALabelOfAnInventedHistoryTakesNoSeatAtARestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		holder, heir, id := s.Holders[0], s.Spare[0], s.ShelfOf(s.F, 0)
		s.AwaitSealed(holder, id)
		rig.Stop(s.Keeper)
		s.Start(s.Keeper)
		s.Must(s.KeepsSeat(s.F, holder, rig.TrueDeadline))

		rig.Stop(s.Keeper)
		label := group.Label{Mark: s.MarkOf(holder), Shelf: id, Code: s.Code, Host: heir.Self.ID(), Order: math.MaxUint16, Assigned: true}
		label.Mark.Revision += 1 << 20
		_, err := rig.AskAsKeeper(s.Swarm, api.OpenShelf, heir, identity.Sign(s.Network.Keeper(), label))
		s.Must(err)
		_, err = rig.AskAsKeeper(s.Swarm, api.CopySlots, heir, api.CopyOrder{Shelf: id, Places: s.Describe(holder, id).Places, From: holder.Peer()})
		s.Must(err)
		s.Start(s.Keeper)
		knownbug.Shows(t, "B1425", s.KeepsSeat(s.F, holder, rig.TrueDeadline))
	})
}

// A copy of the keepers has seated the successor, in a generation that is numbered below the first holder's.
func TestAShelfThatComesBackFromTheTrashDoesNotDisplaceItsSuccessor(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		first, successor, id := holders[0], s.HostsBut(holders...)[0], s.ShelfOf(f, 0)
		rig.Stop(s.Keeper)
		shown := s.Describe(first, id)
		own, _ := shown.Label.Peek()
		label := own
		label.Host, label.Order, label.Mark.Generation = successor.Self.ID(), label.Order+1, label.Mark.Generation-1
		_, err := rig.AskAsKeeper(s, api.OpenShelf, successor, identity.Sign(s.Network.Keeper(), label))
		s.Must(err)
		_, err = rig.AskAsKeeper(s, api.CopySlots, successor, api.CopyOrder{Shelf: id, Places: shown.Places, From: first.Peer()})
		s.Must(err)
		_, err = rig.AskAsKeeper(s, api.DropShelf, first, identity.Sign(s.Network.Keeper(), api.Drop{Label: own, Successor: new(successor.Peer())}))
		s.Must(err)
		s.AwaitTrash(1, first)
		s.LoseCatalog()
		time.Sleep(time.Duration(s.Deadline))
		knownbug.Shows(t, "B2462", s.KeepsSeat(f, successor, s.Deadline.Grace()))
	})
}

// B2012: the order of a second copy of the keepers had taken the place of the shelf's assignment.
func TestAVacantSeatGoesBackToAShelfThatHasLostItsAssignment(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		s.AddHosts(s.Code.N)
		var shelves []group.ShelfID
		for i, h := range s.Most {
			shelves = append(shelves, s.ShelfOf(s.F, i))
			s.AwaitSealed(h, shelves[i])
		}
		s.Keeper.Stop()
		for i, h := range s.Most {
			label := group.Label{Mark: s.MarkOf(h), Shelf: shelves[i], Code: s.Code, Host: h.Self.ID(), Order: 9}
			label.Mark.Revision += 100
			_, err := rig.AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(s.Network.Keeper(), label))
			s.Must(err)
			if shown, _ := s.Describe(h, shelves[i]).Label.Peek(); shown.Assigned {
				t.Fatal("the shelf still has its assignment")
			}
		}
		s.LoseCatalog()
		time.Sleep(rig.TrueDeadline)
		if !slices.Equal(s.AwaitWhole(s.F), s.Holders) {
			t.Error("a host has lost the seat whose shelf it has")
		}
	})
}

func TestAKeeperThatIsCutOffFromMostHostsBelievesNoFewLiarsAboutThem(t *testing.T) {
	t.Parallel()
	// Of the hosts that the keeper still reaches, some say that they miss every host that they are asked about.
	keepsSeat := func(t *testing.T, liars int) error {
		const inReach = 3
		empty := rig.StartSwarmOf(t, 8, 10, settings.DefaultDeadline, false)
		for i, h := range empty.Hosts {
			empty.MoveTo(h, netip.AddrFrom4([4]byte{127, 0, byte(1 + i), 1}))
		}
		empty.AwaitGoodHosts()
		s := rig.StoreIn(empty)
		for _, h := range s.Holders[:liars] {
			api.PingProbe.Handle(s.PutFrontOn(h).Server, func(_ context.Context, _ rpc.Caller, req api.PingProbeRequest) ([]bool, error) {
				return make([]bool, len(req.Hosts)), nil
			})
		}
		s.AwaitGoodHosts()
		var hidden []netip.Addr
		for _, h := range s.Holders[inReach:] {
			hidden = append(hidden, h.Source)
		}
		simtest.Network(t).Cut([]netip.Addr{netip.MustParseAddrPort(s.Keeper.Addr).Addr()}, hidden)
		return s.KeepsSeat(s.F, s.Holders[inReach], 3*s.Deadline.Grace())
	}
	simtest.RunNamed(t, "with no liar", func(t *testing.T) {
		if err := keepsSeat(t, 0); err != nil {
			t.Error(err)
		}
	})
	simtest.RunNamed(t, "with two", func(t *testing.T) { knownbug.Shows(t, "B2844", keepsSeat(t, 2)) })
}
