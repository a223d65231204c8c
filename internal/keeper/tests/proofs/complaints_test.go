package proofs_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// enrolFalseReaders enrols keys that hold nothing, and that report one finding of
// every host that they are asked to read from.
func enrolFalseReaders(s *rig.Swarm, count int, finding api.Finding) {
	for range count {
		stranger, _ := s.Enrol(rig.AnswerPing)
		api.ReadProbe.Handle(stranger.Server, func(context.Context, rpc.Caller, api.ReadProbeRequest) (api.Finding, error) { return finding, nil })
	}
}

func TestTheWordOfManyKeysCostsAnHonestHostNothing(t *testing.T) {
	t.Parallel()
	for name, finding := range map[string]api.Finding{"wrong": api.Wrong, "withheld": api.Withheld} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarm(t)
			f := s.Put(3 << 20)
			holders := s.AwaitWhole(f)
			enrolFalseReaders(s, 30, finding)
			complain := s.ComplainOf(f, 0, holders[0])
			for n, end := int64(0), time.Now().Add(quorumtest.Deadline.Grace()); time.Now().Before(end); n++ {
				complain(n % 12)
				time.Sleep(50 * time.Millisecond)
			}
			detail, err := api.StatHost.Do(t.Context(), rpctest.Client(t, s.Network.Anyone()), s.Keeper.Peer(), holders[0].Self.ID())
			s.Must(err)
			if now := s.AwaitWhole(f); detail.Lies+detail.FailedReads > 0 || !slices.Equal(now, holders) {
				t.Fatalf("it has %d lies and %d failed reads, and its seat is with %v", detail.Lies, detail.FailedReads, now[0].Peer())
			}
		})
	}
}

func TestTheWordOfManyKeysSavesNoHostThatFailsItsReaders(t *testing.T) {
	t.Parallel()
	for name, vice := range map[string]liar.Vice{"garbles": liar.Garble, "trickles": liar.Trickle, "spoils shares": liar.Sabotage} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarm(t)
			f := s.Put(3 << 20)
			cheat := s.AwaitWhole(f)[0]
			complain := s.ComplainOf(f, 0, cheat)
			enrolFalseReaders(s, 30, api.Served)
			s.Corrupt(cheat, liar.Conduct{Vice: vice})
			s.Await("its seat to move", func() bool {
				complain(0)
				holder := s.Holders(f)[0]
				return holder != nil && holder != cheat
			})
		})
	}
}

// Its own complaints of a shelf that it serves well use up all that anonymous ones may start.
func TestALiarCannotHideBehindItsOwnComplaints(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t) // whose first routine probes are minutes apart, and whose allowances do not come back
		sound, spoiled := s.Put(3<<20), s.Put(3<<20)
		holders, others := s.AwaitWhole(sound), s.AwaitWhole(spoiled)
		cheat := holders[slices.IndexFunc(holders, func(h *rig.Node) bool { return slices.Contains(others, h) })] // twice four of seven
		s.Corrupt(cheat, liar.Conduct{Vice: liar.Garble, Groups: []group.ID{s.ShelfOf(spoiled, 0).Group}})
		complain := s.ComplainOf(sound, 0, cheat)
		for stripe := range int64(12) {
			complain(stripe)
			time.Sleep(100 * time.Millisecond)
		}
		operator := rpctest.Client(t, s.Operator)
		_, err := api.Complain.Do(t.Context(), operator, s.Keeper.Peer(), api.Complaint{Host: cheat.Self.ID(), Group: s.ShelfOf(spoiled, 0).Group})
		s.Must(err)
		s.Await("a recorded lie", func() bool {
			detail, _ := api.StatHost.Do(t.Context(), operator, s.Keeper.Peer(), cheat.Self.ID())
			return detail.Lies > 0
		})
	})
}

// With no host free, the holder is asked to repair the shelf in place, and it passes every proof.
func TestAProofAloneGivesNoSeatBackToAHostThatFailsItsReaders(t *testing.T) {
	t.Parallel()
	for name, vice := range map[string]liar.Vice{"garbles": liar.Garble, "trickles": liar.Trickle} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartSwarmOf(t, 4, 4, quorumtest.Deadline, false)
			f := s.Put(3 << 20)
			cheat := s.AwaitWhole(f)[0]
			complain, front := s.ComplainOf(f, 0, cheat), s.PutFrontOn(cheat)
			front.Proxy.Behave(liar.Conduct{Vice: vice})
			s.Await("the loss to be counted", func() bool { complain(0); return s.AnyStatus().SlotsLost > 0 })
			for end := time.Now().Add(3 * time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
				if s.AnyStatus().SlotsLost == 0 {
					t.Fatal("the loss is no longer counted")
				}
			}
			if status := s.AnyStatus(); !rig.Warns(status, "oldest loss") {
				t.Errorf("the warnings are %q", status.Warnings)
			}
			front.Proxy.Behave(liar.Conduct{})
			s.AwaitWhole(f)
		})
	}
}

func TestAHostThatComesBackAndFailsItsReadersDoesNotEndItsLoss(t *testing.T) {
	t.Parallel()
	for name, vice := range map[string]liar.Vice{"garbles": liar.Garble, "trickles": liar.Trickle} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartSwarmOf(t, 4, 4, quorumtest.Deadline, false)
			f := s.Put(3 << 20)
			cheat := s.AwaitWhole(f)[0]
			rig.Stop(cheat)
			s.AwaitWarning("oldest loss")
			front := s.PutFrontOn(s.Start(cheat))
			front.Proxy.Behave(liar.Conduct{Vice: vice})
			for end := time.Now().Add(time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
				if status := s.AnyStatus(); status.SlotsLost == 0 || !rig.Warns(status, "oldest loss") {
					t.Fatalf("%d slots are lost, and the warnings are %q", status.SlotsLost, status.Warnings)
				}
			}
			front.Proxy.Behave(liar.Conduct{})
			s.AwaitWhole(f)
		})
	}
}

func TestFalseComplaintsCostAnHonestHostNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(3 << 20)
		holders, c := s.AwaitWhole(f), rpctest.Client(t, s.Network.Anyone())
		complaint := api.Complaint{Host: holders[0].Self.ID(), Group: s.ShelfOf(f, 0).Group, Finding: api.Wrong, Evidence: &api.Evidence{}}
		for end := time.Now().Add(3 * quorumtest.Deadline.Grace()); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			complaint.Stripe = (complaint.Stripe + 1) % 12
			if _, err := api.Complain.Do(t.Context(), c, s.Keeper.Peer(), complaint); rpc.CodeOf(err) != rpc.Unavailable {
				s.Must(err)
			}
		}
		if s.AwaitWhole(f)[0] != holders[0] || s.Standing(holders[0]) == api.Banned {
			t.Fatalf("it is %s, and its seat is with %v", s.Standing(holders[0]), s.Holders(f)[0].Peer())
		}
	})
}
