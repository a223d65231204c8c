package keeper_test

import (
	"fmt"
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

// The host passes its proofs, so nothing but its downtime shows the loss.
func TestAMostlyDownHostThatAFullCatalogCouldNotRecordOutlivesItsKeeper(t *testing.T) {
	const down, up = 270 * time.Second, 15 * time.Second
	for _, emptyDisk := range []bool{false, true} {
		simtest.RunNamed(t, fmt.Sprint("emptyDisk=", emptyDisk), func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			f := s.put(1000)
			holders := s.awaitWhole(f)
			owner, index := s.keeper, 0
			if emptyDisk { // so another keeper must remember
				owner, index = s.addKeeperOf(holders)
			}
			host := holders[index]
			time.Sleep(2 * s.deadline.Grace()) // for the group to be sealed
			s.standIn.SetFull(true)
			for began := time.Now(); time.Since(began) < trueDeadline; time.Sleep(up) {
				host.stop()
				time.Sleep(down)
				s.start(host)
			}
			owner.stop()
			if emptyDisk {
				owner.memory = newMemoryDisk()
			}
			s.standIn.SetFull(false)
			s.start(owner)
			time.Sleep(up)
			if r := s.anyStatus(); (r.SlotsLost == 0 || !warns(r, "oldest loss")) && !s.isWholeWithout(f, host) {
				t.Errorf("status counts %d lost slots, and warns of %q", r.SlotsLost, r.Warnings)
			}
			host.stop()
			if time.Sleep(down); !s.isWholeWithout(f, host) {
				t.Error("the host has its seat after one more absence")
			}
		})
	}
}
