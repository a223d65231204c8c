package recovery_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5164. To the keeper this is the same as its own pause, or a cut in its own link.
func TestAShortSilenceOfTheWitnessesEndsNoWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		s.Put(1000)
		s.AwaitNotFound()
		rig.Stop(s.Hosts...)
		time.Sleep(s.Deadline.Grace() / 2)
		if ended, _ := s.TryEndWait(api.EndWaitRequest{AcceptLoss: true}); ended.CatalogLost {
			t.Fatalf("the wait has ended: %+v", ended)
		}
		s.StartEach(s.Hosts)
		s.AwaitNotFound()
	})
}

// B5164. The hosts answer again, but no heartbeat has shown that yet.
func TestWitnessesThatAnswerAgainAreNotGoneWithout(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		cut := s.MoveApart()
		s.AwaitNotFound()
		heal := cut()
		time.Sleep(2 * s.Deadline.Grace())
		heal()
		if ended, _ := s.TryEndWait(api.EndWaitRequest{AcceptLoss: true}); ended.CatalogLost {
			t.Fatalf("the wait has ended: %+v", ended)
		}
		s.AwaitNotFound()
	})
}
