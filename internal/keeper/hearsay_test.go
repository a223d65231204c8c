package keeper_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// enrolFalseReaders enrols keys that hold nothing, and that report one finding of
// every host that they are asked to read from.
func (s *swarm) enrolFalseReaders(count int, finding api.Finding) {
	for range count {
		stranger, _ := s.enrol(answerPing)
		api.ReadProbe.Handle(stranger.Server, func(context.Context, rpc.Caller, api.ReadProbeRequest) (api.Finding, error) { return finding, nil })
	}
}

func (s *swarm) join(c *rpc.Client, req api.JoinRequest) {
	s.Helper()
	s.await("a stranger to join", func() bool {
		_, err := api.Join.Do(s.Context(), c, s.keeper.peer(), req)
		return err == nil
	})
}

// complainOf returns what sends one anonymous complaint of a file's slot.
func (s *swarm) complainOf(f file, index int, holder *node) func(stripe int64) {
	c, id := rpctest.Client(s.T, s.network.Anyone()), s.shelfOf(f, index).Group
	return func(stripe int64) {
		complaint := api.Complaint{Host: holder.self.ID(), Group: id, Stripe: stripe, Finding: api.Wrong}
		if _, err := api.Complain.Do(s.Context(), c, s.keeper.peer(), complaint); rpc.CodeOf(err) != rpc.Unavailable {
			s.must(err)
		}
	}
}

// corrupt puts a liar at a host's address, with the real host behind it.
func (s *swarm) corrupt(h *node, conduct liar.Conduct) { s.putFrontOn(h).proxy.Behave(conduct) }

func TestTheWordOfManyKeysCostsAnHonestHostNothing(t *testing.T) {
	t.Parallel()
	for name, finding := range map[string]api.Finding{"wrong": api.Wrong, "withheld": api.Withheld} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t)
			f := s.put(3 << 20)
			holders := s.awaitWhole(f)
			s.enrolFalseReaders(30, finding)
			complain := s.complainOf(f, 0, holders[0])
			for n, end := int64(0), time.Now().Add(quorumtest.Deadline.Grace()); time.Now().Before(end); n++ {
				complain(n % 12)
				time.Sleep(50 * time.Millisecond)
			}
			detail, err := api.StatHost.Do(t.Context(), rpctest.Client(t, s.network.Anyone()), s.keeper.peer(), holders[0].self.ID())
			s.must(err)
			if now := s.awaitWhole(f); detail.Lies+detail.FailedReads > 0 || !slices.Equal(now, holders) {
				t.Fatalf("it has %d lies and %d failed reads, and its seat is with %v", detail.Lies, detail.FailedReads, now[0].peer())
			}
		})
	}
}

func TestTheWordOfManyKeysSavesNoHostThatFailsItsReaders(t *testing.T) {
	t.Parallel()
	for name, vice := range map[string]liar.Vice{"garbles": liar.Garble, "trickles": liar.Trickle, "spoils shares": liar.Sabotage} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t)
			f := s.put(3 << 20)
			cheat := s.awaitWhole(f)[0]
			complain := s.complainOf(f, 0, cheat)
			s.enrolFalseReaders(30, api.Served)
			s.corrupt(cheat, liar.Conduct{Vice: vice})
			s.await("its seat to move", func() bool {
				complain(0)
				holder := s.holders(f)[0]
				return holder != nil && holder != cheat
			})
		})
	}
}

// Its own complaints of a shelf that it serves well use up all that anonymous ones may start.
func TestALiarCannotHideBehindItsOwnComplaints(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t) // whose first routine probes are minutes apart, and whose allowances do not come back
		sound, spoiled := s.put(3<<20), s.put(3<<20)
		holders, others := s.awaitWhole(sound), s.awaitWhole(spoiled)
		cheat := holders[slices.IndexFunc(holders, func(h *node) bool { return slices.Contains(others, h) })] // twice four of seven
		s.corrupt(cheat, liar.Conduct{Vice: liar.Garble, Groups: []group.ID{s.shelfOf(spoiled, 0).Group}})
		complain := s.complainOf(sound, 0, cheat)
		for stripe := range int64(12) {
			complain(stripe)
			time.Sleep(100 * time.Millisecond)
		}
		operator := rpctest.Client(t, s.operator)
		_, err := api.Complain.Do(t.Context(), operator, s.keeper.peer(), api.Complaint{Host: cheat.self.ID(), Group: s.shelfOf(spoiled, 0).Group})
		s.must(err)
		s.await("a recorded lie", func() bool {
			detail, _ := api.StatHost.Do(t.Context(), operator, s.keeper.peer(), cheat.self.ID())
			return detail.Lies > 0
		})
	})
}

// With no host free, the holder is asked to repair the shelf in place, and it passes every proof.
func TestAProofAloneGivesNoSeatBackToAHostThatFailsItsReaders(t *testing.T) {
	t.Parallel()
	for name, vice := range map[string]liar.Vice{"garbles": liar.Garble, "trickles": liar.Trickle} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startSwarmOf(t, 4, 4, quorumtest.Deadline, false)
			f := s.put(3 << 20)
			cheat := s.awaitWhole(f)[0]
			complain, front := s.complainOf(f, 0, cheat), s.putFrontOn(cheat)
			front.proxy.Behave(liar.Conduct{Vice: vice})
			s.await("the loss to be counted", func() bool { complain(0); return s.anyStatus().SlotsLost > 0 })
			for end := time.Now().Add(3 * time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Beat()) {
				if s.anyStatus().SlotsLost == 0 {
					t.Fatal("the loss is no longer counted")
				}
			}
			if status := s.anyStatus(); !warns(status, "oldest loss") {
				t.Errorf("the warnings are %q", status.Warnings)
			}
			front.proxy.Behave(liar.Conduct{})
			s.awaitWhole(f)
		})
	}
}

func TestAHostThatComesBackAndFailsItsReadersDoesNotEndItsLoss(t *testing.T) {
	t.Parallel()
	for name, vice := range map[string]liar.Vice{"garbles": liar.Garble, "trickles": liar.Trickle} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startSwarmOf(t, 4, 4, quorumtest.Deadline, false)
			f := s.put(3 << 20)
			cheat := s.awaitWhole(f)[0]
			stop(cheat)
			s.awaitWarning("oldest loss")
			front := s.putFrontOn(s.start(cheat))
			front.proxy.Behave(liar.Conduct{Vice: vice})
			for end := time.Now().Add(time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Beat()) {
				if status := s.anyStatus(); status.SlotsLost == 0 || !warns(status, "oldest loss") {
					t.Fatalf("%d slots are lost, and the warnings are %q", status.SlotsLost, status.Warnings)
				}
			}
			front.proxy.Behave(liar.Conduct{})
			s.awaitWhole(f)
		})
	}
}
