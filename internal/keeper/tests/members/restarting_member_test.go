package members_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Each restart ends the plain keeper's session too, so no keeper has the host for as long as a probe takes.
func TestADeadHostIsGivenUpWhileTheOnlyMemberKeepsRestarting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		s.AddKeeper()
		time.Sleep(s.Deadline.Grace())
		s.Holders[0].Stop()
		for began := time.Now(); time.Since(began) < rig.TrueDeadline; {
			s.Keeper.Stop()
			time.Sleep(8 * time.Second)
			s.Start(s.Keeper)
			time.Sleep(8 * time.Second)
		}
		if s.Standing(s.Holders[0]) != api.Gone {
			t.Error("the host is not gone after a deadline")
		}
		var late error
		if !slices.ContainsFunc(s.Spare, func(h *rig.Node) bool { return len(s.ShelvesOn(h)) > 0 }) {
			late = errors.New("no host has begun to rebuild its shelf after a deadline")
		}
		knownbug.Shows(t, "B5204", late)
	})
}
