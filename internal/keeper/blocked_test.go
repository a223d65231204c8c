package keeper_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The only host that could take a lost seat must first hand a stray over, to a holder that is slow.
func TestASlowSuccessorHoldsUpNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newPatientSwarm(t)}
		s.f = s.put(ownGroup)
		old := s.awaitWhole(s.f)[0]
		old.stop()
		time.Sleep(s.deadline.Grace())
		s.holders = s.awaitWhole(s.f, old)
		stop(s.hostsBut(append(s.holders, old)...)...)
		s.corrupt(s.holders[0], liar.Conduct{Delay: s.deadline.Grace() / 2})
		dead := s.holders[1]
		dead.stop()
		s.start(old)
		time.Sleep(time.Duration(s.deadline))
		report, err := s.client.Stat(t.Context(), s.f.cid)
		if s.must(err); report.Slots[1].Host == dead.self.ID() {
			err = errors.New("a deadline after its loss, the seat has not been rebuilt")
		}
		knownbug.Shows(t, "B130", err)
	})
}
