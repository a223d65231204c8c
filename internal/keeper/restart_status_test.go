package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAKeeperThatHasJustRestartedWarnsOfAHostThatHasLongBeenSilent(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		dead := s.awaitWhole(s.put(1000))[0]
		dead.stop()
		for began := time.Now(); time.Since(began) < s.deadline.VerdictLimit(); s.start(s.keeper) {
			time.Sleep(s.deadline.Grace() * 4 / 5) // too short for a verdict
			s.keeper.stop()
		}
		for began := time.Now(); time.Since(began) < 2*s.deadline.Prompt(); time.Sleep(time.Second) {
			if r := s.anyStatus(); r.VerdictsWithheld != 1 || r.OldestLoss < s.deadline.VerdictLimit().Seconds() {
				t.Fatalf("%v after the restart, status warns of %d silent hosts, and its oldest loss is %.0f s old", time.Since(began), r.VerdictsWithheld, r.OldestLoss)
			}
		}
	})
}
