package proofs_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAHostThatWorksItsCellsOutFromOtherHostsLosesItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		s.F = s.Put(100_000)
		s.Holders = s.AwaitWhole(s.F)
		cheat, answered := s.Holders[0], s.HoldNothing(0)
		time.Sleep(2 * time.Duration(s.Deadline))
		if answered.Load() == 0 || len(s.ShelvesOn(cheat)) > 0 {
			t.Fatalf("the host has answered %d challenges, and has the shelves %q", answered.Load(), s.ShelvesOn(cheat))
		}

		var unnoticed error
		verdicts := slices.Collect(s.Client.Verify(t.Context(), []client.Stored{{CID: s.F.Cid}}, client.ProofsOnly))
		if s.Swarm.Holders(s.F)[0] == cheat && verdicts[0].Err == nil {
			unnoticed = fmt.Errorf("with an empty disk, a host has passed %d challenges and verify, and has kept its seat for two deadlines", answered.Load())
		}
		knownbug.Shows(t, "B52", unnoticed)
	})
}
