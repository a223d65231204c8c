package repair_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The only host that could take a lost seat has a stray, whose successor is slow.
func TestASlowSuccessorHoldsUpNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewPatientSwarm(t)}
		s.F = s.Put(rig.OwnGroup)
		old := s.AwaitWhole(s.F)[0]
		old.Stop()
		time.Sleep(s.Deadline.Grace())
		s.Holders = s.AwaitWhole(s.F, old)
		rig.Stop(s.HostsBut(append(s.Holders, old)...)...)
		slow := s.PutFrontOn(s.Holders[0]).Proxy
		slow.Behave(liar.Conduct{Delay: s.Deadline.Grace() / 2})
		dead := s.Holders[1]
		dead.Stop()
		s.Start(old)
		time.Sleep(time.Duration(s.Deadline))
		report, err := s.Client.Stat(t.Context(), s.F.Cid)
		if s.Must(err); report.Slots[1].Host == dead.Self.ID() {
			t.Fatal("a deadline after its loss, the seat has not been rebuilt")
		}
		slow.Behave(liar.Conduct{})
		s.Await("the stray to be handed over", func() bool { return len(s.ShelvesOn(old)) == 1 })
		s.AwaitWhole(s.F, dead)
	})
}

// leaveBehindCutLink has a host leave its seat to the only free host, at HostIP, which it cannot call.
func leaveBehindCutLink(t *testing.T) (_ *rig.Swarm, _ rig.File, leaver *rig.Node, heal func()) {
	s := rig.StartSwarmOf(t, 4, 4, quorumtest.Deadline, false)
	f, leaverIP := s.Put(rig.OwnGroup), netip.MustParseAddr("127.0.2.1")
	holders, _, _ := s.AwaitIndexed(f)
	leaver = holders[0]
	s.MoveTo(leaver, leaverIP)
	s.AddHost()
	s.MoveTo(s.Hosts[4], rig.HostIP)
	s.AwaitGoodHosts()
	heal = s.CutLink(leaverIP, rig.HostIP)
	leaver.Stop()
	leaver.Leaving = true
	s.Start(leaver)
	s.Await("the seat to move", func() bool { return s.Holders(f)[0] == s.Hosts[4] })
	return s, f, leaver, heal
}

// B3281.
func TestALeavingHostThatCannotCallItsSuccessorGetsAnother(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, leaver, _ := leaveBehindCutLink(t)
		s.AddHost()
		time.Sleep(2 * time.Duration(s.Deadline))
		if !s.IsWholeWithout(f, leaver) || len(s.ShelvesOn(leaver)) > 0 || s.Holders(f)[0] != s.Hosts[5] {
			t.Errorf("after two deadlines, the host has %d shelves, and the seat is at %s", len(s.ShelvesOn(leaver)), s.Holders(f)[0].Addr)
		}
	})
}

func TestASuccessorThatIsBrieflyOutOfReachKeepsItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, leaver, heal := leaveBehindCutLink(t)
		s.AddHost()
		time.Sleep(2 * s.Deadline.Grace())
		heal()
		time.Sleep(2 * time.Duration(s.Deadline))
		if len(s.ShelvesOn(leaver)) > 0 || s.Holders(f)[0] != s.Hosts[4] {
			t.Errorf("the host has %d shelves, and the seat is at %s", len(s.ShelvesOn(leaver)), s.Holders(f)[0].Addr)
		}
	})
}

func TestALeavingHostsWordMovesASeatOnlyOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, leaver, _ := leaveBehindCutLink(t)
		s.AddHost()
		s.MoveTo(s.Hosts[5], rig.HostIP)
		var seen []*rig.Node
		for range 36 {
			seen = slices.Compact(append(seen, s.Holders(f)[0]))
			time.Sleep(s.Deadline.Grace())
		}
		if seen = slices.Compact(slices.DeleteFunc(seen, func(n *rig.Node) bool { return n == nil })); !slices.Equal(seen, s.Hosts[4:6]) {
			t.Errorf("the seat has had %d successors", len(seen))
		}
		if len(s.ShelvesOn(leaver)) != 1 {
			t.Error("the host has given up a shelf that it has not handed over")
		}
	})
}

func TestAnOldShelfIsDroppedOnceItsSuccessorHasTheSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(100_000)
		away := s.AwaitWhole(f)[0]
		away.Stop()
		successor := s.AwaitWhole(f, away)[0]
		if len(s.ShelvesOn(away)) != 1 || len(s.ShelvesOn(successor)) != 1 {
			t.Fatalf("shelves are %v and %v", s.ShelvesOn(away), s.ShelvesOn(successor))
		}
		s.Start(away)
		s.Await("the old shelf to be dropped", func() bool { return len(s.ShelvesOn(away)) == 0 })
		s.AwaitFile(f)
	})
}
