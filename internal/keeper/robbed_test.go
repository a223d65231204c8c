package keeper_test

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
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of sound hosts that lose a seat through no fault of theirs.

func TestAHostThatOnlyOtherHostsCanReachKeepsItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		empty := newSwarmWith(t, settings.DefaultDeadline)
		for i, h := range empty.hosts {
			empty.moveTo(h, netip.AddrFrom4([4]byte{127, 0, byte(1 + i), 1}))
		}
		empty.awaitGoodHosts()
		s := storeIn(empty)
		s.must(s.keepsSeat(s.f, s.holders[0], trueDeadline))
		simtest.Network(t).Cut([]netip.Addr{netip.MustParseAddrPort(s.keeper.addr).Addr()}, []netip.Addr{s.holders[0].source})
		knownbug.Shows(t, "B1621", s.keepsSeat(s.f, s.holders[0], trueDeadline))
	})
}

func TestALabelOfAnInventedHistoryTakesNoSeatAtARestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newSwarmWith(t, settings.DefaultDeadline))
		holder, heir, id := s.holders[0], s.spare[0], s.shelfOf(s.f, 0)
		s.awaitSealed(holder, id)
		stop(s.keeper)
		s.start(s.keeper)
		s.must(s.keepsSeat(s.f, holder, trueDeadline))

		stop(s.keeper)
		label := group.Label{Mark: s.markOf(holder), Shelf: id, Code: s.code, Host: heir.self.ID(), Order: math.MaxUint16, Assigned: true}
		label.Mark.Revision += 1 << 20
		_, err := askAsKeeper(s.swarm, api.OpenShelf, heir, identity.Sign(s.network.Keeper(), label))
		s.must(err)
		_, err = askAsKeeper(s.swarm, api.CopySlots, heir, api.CopyOrder{Shelf: id, Places: s.describe(holder, id).Places, From: holder.peer()})
		s.must(err)
		s.start(s.keeper)
		knownbug.Shows(t, "B1425", s.keepsSeat(s.f, holder, trueDeadline))
	})
}

// A copy of the keepers has seated the successor, in a generation that is numbered below the first holder's.
func TestAShelfThatComesBackFromTheTrashDoesNotDisplaceItsSuccessor(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		first, successor, id := holders[0], s.hostsBut(holders...)[0], s.shelfOf(f, 0)
		stop(s.keeper)
		shown := s.describe(first, id)
		own, _ := shown.Label.Peek()
		label := own
		label.Host, label.Order, label.Mark.Generation = successor.self.ID(), label.Order+1, label.Mark.Generation-1
		_, err := askAsKeeper(s, api.OpenShelf, successor, identity.Sign(s.network.Keeper(), label))
		s.must(err)
		_, err = askAsKeeper(s, api.CopySlots, successor, api.CopyOrder{Shelf: id, Places: shown.Places, From: first.peer()})
		s.must(err)
		_, err = askAsKeeper(s, api.DropShelf, first, identity.Sign(s.network.Keeper(), api.Drop{Label: own, Successor: new(successor.peer())}))
		s.must(err)
		s.awaitTrash(1, first)
		s.loseCatalog()
		time.Sleep(time.Duration(s.deadline))
		knownbug.Shows(t, "B2462", s.keepsSeat(f, successor, s.deadline.Grace()))
	})
}

// B2012: the order of a second copy of the keepers had taken the place of the shelf's assignment.
func TestAVacantSeatGoesBackToAShelfThatHasLostItsAssignment(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newSwarmWith(t, settings.DefaultDeadline))
		s.addHosts(s.code.N)
		var shelves []group.ShelfID
		for i, h := range s.most {
			shelves = append(shelves, s.shelfOf(s.f, i))
			s.awaitSealed(h, shelves[i])
		}
		s.keeper.stop()
		for i, h := range s.most {
			label := group.Label{Mark: s.markOf(h), Shelf: shelves[i], Code: s.code, Host: h.self.ID(), Order: 9}
			label.Mark.Revision += 100
			_, err := askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(s.network.Keeper(), label))
			s.must(err)
			if shown, _ := s.describe(h, shelves[i]).Label.Peek(); shown.Assigned {
				t.Fatal("the shelf still has its assignment")
			}
		}
		s.loseCatalog()
		time.Sleep(trueDeadline)
		if !slices.Equal(s.awaitWhole(s.f), s.holders) {
			t.Error("a host has lost the seat whose shelf it has")
		}
	})
}

func TestAKeeperThatIsCutOffFromMostHostsBelievesNoFewLiarsAboutThem(t *testing.T) {
	t.Parallel()
	// Of the hosts that the keeper still reaches, some say that they miss every host that they are asked about.
	keepsSeat := func(t *testing.T, liars int) error {
		const inReach = 3
		empty := startSwarmOf(t, 8, 10, settings.DefaultDeadline, false)
		for i, h := range empty.hosts {
			empty.moveTo(h, netip.AddrFrom4([4]byte{127, 0, byte(1 + i), 1}))
		}
		empty.awaitGoodHosts()
		s := storeIn(empty)
		for _, h := range s.holders[:liars] {
			api.PingProbe.Handle(s.putFrontOn(h).Server, func(_ context.Context, _ rpc.Caller, req api.PingProbeRequest) ([]bool, error) {
				return make([]bool, len(req.Hosts)), nil
			})
		}
		s.awaitGoodHosts()
		var hidden []netip.Addr
		for _, h := range s.holders[inReach:] {
			hidden = append(hidden, h.source)
		}
		simtest.Network(t).Cut([]netip.Addr{netip.MustParseAddrPort(s.keeper.addr).Addr()}, hidden)
		return s.keepsSeat(s.f, s.holders[inReach], 3*s.deadline.Grace())
	}
	simtest.RunNamed(t, "with no liar", func(t *testing.T) {
		if err := keepsSeat(t, 0); err != nil {
			t.Error(err)
		}
	})
	simtest.RunNamed(t, "with two", func(t *testing.T) { knownbug.Shows(t, "B2844", keepsSeat(t, 2)) })
}
