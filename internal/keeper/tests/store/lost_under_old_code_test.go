package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestALostFileThatIsStoredAgainUnderANewCodeNoLongerCountsAsLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartSwarmOf(t, 4, 9, quorumtest.Deadline, false))
		changeToLanes(s.Swarm)
		rig.Stop(s.Holders[1:]...)
		s.AwaitWarning("neither read nor repaired")
		s.PutData(s.F.Data)
		time.Sleep(2 * time.Duration(s.Deadline))
		wantWholeWith(s.Swarm, 6, s.F)
		var stale error
		if r := s.AnyStatus(); r.SlotsLost > 0 || rig.Warns(r, "neither read nor repaired") {
			stale = fmt.Errorf("the only file is whole, and status counts %d slots as lost", r.SlotsLost)
		}
		knownbug.Shows(t, "B5181", stale)
	})
}
