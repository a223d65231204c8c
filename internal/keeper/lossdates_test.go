package keeper_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1312: the host may have erased its slot just after its last proof.
func TestStatusWarnsThatAGoneHostsSlotsMayHaveBeenLostForADeadline(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		s.awaitWhole(s.put(1000))[0].stop()
		time.Sleep(s.deadline.Grace() + s.deadline.Move())
		if r := s.anyStatus(); r.SlotsLost == 0 || warns(r, "last proof") {
			t.Errorf("when most repairs have just ended, %d slots are lost, and status warns of %q", r.SlotsLost, r.Warnings)
		}
		time.Sleep(s.deadline.Move())
		if r := s.anyStatus(); !warns(r, "last proof") {
			t.Errorf("status warns of %q", r.Warnings)
		}
	})
}

func TestALossAgesWhileNoHostAnswersAndTheKeeperKeepsRestarting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		s.awaitWhole(s.put(1000))
		stop(s.hosts...)
		s.restartKeeperUntil(trueDeadline+s.deadline.Move(), func() bool { return false })
		var unwarned error
		if r := s.anyStatus(); !warns(r, "oldest loss") {
			unwarned = fmt.Errorf("after a deadline the oldest loss is %.0f s old", r.OldestLoss)
		}
		knownbug.Shows(t, "B1561", unwarned)
	})
}

func TestRestartsOfTheKeeperDoNotPutOffTheVerdictOnADeadHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(1000)
		dead := s.awaitWhole(f)[0]
		dead.stop()
		var late error
		if !s.restartKeeperUntil(2*s.deadline.Grace(), func() bool { return s.isWholeWithout(f, dead) }) {
			late = errors.New("the host has its seat after two graces")
		}
		knownbug.Shows(t, "B1311", late)
	})
}
