package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The only host that could take a lost seat has a stray, whose successor is slow.
func TestASlowSuccessorHoldsUpNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newPatientSwarm(t)}
		s.f = s.put(ownGroup)
		old := s.awaitWhole(s.f)[0]
		old.stop()
		time.Sleep(s.deadline.Grace())
		s.holders = s.awaitWhole(s.f, old)
		stop(s.hostsBut(append(s.holders, old)...)...)
		slow := s.putFrontOn(s.holders[0]).proxy
		slow.Behave(liar.Conduct{Delay: s.deadline.Grace() / 2})
		dead := s.holders[1]
		dead.stop()
		s.start(old)
		time.Sleep(time.Duration(s.deadline))
		report, err := s.client.Stat(t.Context(), s.f.cid)
		if s.must(err); report.Slots[1].Host == dead.self.ID() {
			t.Fatal("a deadline after its loss, the seat has not been rebuilt")
		}
		slow.Behave(liar.Conduct{})
		s.await("the stray to be handed over", func() bool { return len(s.shelvesOn(old)) == 1 })
		s.awaitWhole(s.f, dead)
	})
}
