package keeper_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// leaveBehindCutLink has a host leave its seat to the only free host, at hostIP, which it cannot call.
func leaveBehindCutLink(t *testing.T) (_ *swarm, _ file, leaver *node, heal func()) {
	s := startSwarmOf(t, 4, 4, quorumtest.Deadline, false)
	f, leaverIP := s.put(ownGroup), netip.MustParseAddr("127.0.2.1")
	holders, _, _ := s.awaitIndexed(f)
	leaver = holders[0]
	s.moveTo(leaver, leaverIP)
	s.addHost()
	s.moveTo(s.hosts[4], hostIP)
	s.awaitGoodHosts()
	heal = s.cutLink(leaverIP, hostIP)
	leaver.stop()
	leaver.leaving = true
	s.start(leaver)
	s.await("the seat to move", func() bool { return s.holders(f)[0] == s.hosts[4] })
	return s, f, leaver, heal
}

// B3281.
func TestALeavingHostThatCannotCallItsSuccessorGetsAnother(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, leaver, _ := leaveBehindCutLink(t)
		s.addHost()
		time.Sleep(2 * time.Duration(s.deadline))
		if !s.isWholeWithout(f, leaver) || len(s.shelvesOn(leaver)) > 0 || s.holders(f)[0] != s.hosts[5] {
			t.Errorf("after two deadlines, the host has %d shelves, and the seat is at %s", len(s.shelvesOn(leaver)), s.holders(f)[0].addr)
		}
	})
}

func TestASuccessorThatIsBrieflyOutOfReachKeepsItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, leaver, heal := leaveBehindCutLink(t)
		s.addHost()
		time.Sleep(2 * s.deadline.Grace())
		heal()
		time.Sleep(2 * time.Duration(s.deadline))
		if len(s.shelvesOn(leaver)) > 0 || s.holders(f)[0] != s.hosts[4] {
			t.Errorf("the host has %d shelves, and the seat is at %s", len(s.shelvesOn(leaver)), s.holders(f)[0].addr)
		}
	})
}

func TestALeavingHostsWordMovesASeatOnlyOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, leaver, _ := leaveBehindCutLink(t)
		s.addHost()
		s.moveTo(s.hosts[5], hostIP)
		var seen []*node
		for range 36 {
			seen = slices.Compact(append(seen, s.holders(f)[0]))
			time.Sleep(s.deadline.Grace())
		}
		if seen = slices.Compact(slices.DeleteFunc(seen, func(n *node) bool { return n == nil })); !slices.Equal(seen, s.hosts[4:6]) {
			t.Errorf("the seat has had %d successors", len(seen))
		}
		if len(s.shelvesOn(leaver)) != 1 {
			t.Error("the host has given up a shelf that it has not handed over")
		}
	})
}
