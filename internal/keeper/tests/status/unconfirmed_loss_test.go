package status_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B3979. A host dies while all the others are away, so nobody can confirm its silence, and the keeper keeps restarting. No host is free.
func TestTheWarningOfAnOldLossOutlastsItsHostsVerdict(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const late = "the oldest loss is"
		s := rig.StoreIn(rig.StartSwarmOf(t, 4, 4, quorumtest.Deadline, false))
		rig.Stop(s.Hosts...)
		for range 6 {
			time.Sleep(s.Deadline.Grace())
			s.Keeper.Stop()
			s.Start(s.Keeper)
		}
		s.AwaitWarning(late)
		s.StartEach(s.Holders[1:])
		for end := time.Now().Add(time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
			if r := s.AnyStatus(); !rig.Warns(r, late) {
				t.Fatalf("the host is %s, and its loss is said to be %.0f s old", s.Standing(s.Holders[0]), r.OldestLoss)
			}
		}
		if standing := s.Standing(s.Holders[0]); standing != api.Gone {
			t.Errorf("the host is still %s", standing)
		}
	})
}
