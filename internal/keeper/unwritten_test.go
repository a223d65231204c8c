package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// A restart is the runbook's cure for a full catalog.
func TestALossThatAFullCatalogRefusedOutlivesItsOnlyKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1 << 20)
		cheat := s.awaitWhole(f)[0]
		complain := s.complainOf(f, 0, cheat)
		s.standIn.SetFull(true)
		s.awaitWarning("quota")
		s.corrupt(cheat, liar.Conduct{Vice: liar.Trickle})
		s.awaitStatus("an old loss", func(r api.SwarmReport) bool { complain(0); return r.SlotsLost > 0 && warns(r, "oldest loss") })

		s.keeper.stop()
		s.standIn.SetFull(false)
		s.start(s.keeper)
		s.awaitComplete()
		for end := time.Now().Add(s.deadline.Grace()); time.Now().Before(end); time.Sleep(s.deadline.Beat()) {
			if r := s.awaitStatus("a status", anyReport); r.SlotsLost+int64(r.ComplaintsOverdue) == 0 && s.holders(f)[0] == cheat {
				t.Fatalf("the host still has its seat, and status counts no loss and warns of %q", r.Warnings)
			}
		}
		s.awaitWhole(f, cheat)
	})
}
