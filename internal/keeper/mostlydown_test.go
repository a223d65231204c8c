package keeper_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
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
			time.Sleep(s.deadline.Unobserved()) // so that the grace begins again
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
	t.Parallel()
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
			for began := time.Now(); time.Since(began) < trueDeadline; {
				s.goAndCome(host)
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

// With every other host away, nobody can confirm its silences, so they add nothing to its downtime.
func TestTheLossOfAMostlyDownHostIsDatedFromItsFirstSilence(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		simtest.RunNamed(t, fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			host := s.awaitWhole(s.put(1000))[0]
			time.Sleep(2 * s.deadline.Grace()) // for the group to be sealed
			if restarts {
				s.goAndCome(host) // so that the catalog has a date
			}
			others := s.hostsBut(host)
			stop(others...)
			for began := time.Now(); time.Since(began) < s.deadline.LossLimit(); {
				s.goAndCome(host)
			}
			for _, h := range others {
				s.start(h)
			}
			if restarts {
				stop(host, s.keeper)
				s.start(s.keeper)
			}
			s.goAndCome(host)
			if r := s.anyStatus(); !warns(r, "oldest loss") {
				t.Errorf("the oldest loss is %.0f s old, and status warns of %q", r.OldestLoss, r.Warnings)
			}
			time.Sleep(s.deadline.Recheck())
			if r := s.anyStatus(); r.OldestLoss != 0 {
				t.Errorf("the host has stayed, and the oldest loss is %.0f s old", r.OldestLoss)
			}
		})
	}
}

// Once it has lost its seats, such a host is good again as soon as it joins.
func TestALostSlotIsNotRebuiltOnAHostThatIsMostlyDown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(1000)
		flaky := s.awaitWhole(f)[0]
		for !s.isWholeWithout(f, flaky) {
			s.goAndCome(flaky)
		}
		holders := s.holders(f)
		stop(s.hostsBut(append(holders[1:], flaky)...)...)
		for range 6 {
			if s.goAndCome(flaky); slices.Contains(s.holders(f), flaky) {
				t.Fatal("the host has a seat again")
			}
		}
		time.Sleep(2 * s.deadline.Grace())
		if !slices.Contains(s.holders(f), flaky) {
			t.Error("the host has stayed for two graces, and has no seat")
		}
	})
}

// It has no shelf, so it is not watched once it is gone, and is good again as soon as it joins.
func TestAFreeHostThatWasMostlyDownUnderAFullCatalogGetsNoSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		free := s.hostsBut(holders...)
		flaky := free[0]
		stop(free[1:]...)
		time.Sleep(2 * s.deadline.Grace()) // for the group to be sealed
		s.standIn.SetFull(true)
		for range 5 {
			s.goAndCome(flaky)
		}
		stop(flaky, holders[0])
		s.standIn.SetFull(false)
		time.Sleep(s.deadline.Grace() * 3 / 4)
		s.start(flaky)
		time.Sleep(s.deadline.Grace() / 12)
		for range 2 {
			if s.goAndCome(flaky); slices.Contains(s.holders(f), flaky) {
				t.Fatal("the host has a seat")
			}
		}
		time.Sleep(2 * s.deadline.Grace())
		if !slices.Contains(s.holders(f), flaky) {
			t.Error("the host has stayed for two graces, and has no seat")
		}
	})
}

// goAndCome has a host be down for most of a grace, and then up for a moment.
func (s *swarm) goAndCome(h *node) {
	h.stop()
	time.Sleep(s.deadline.Grace() * 9 / 10)
	s.start(h)
	time.Sleep(s.deadline.Grace() / 12)
}

// The host has no room at first. It gets a seat because the file is then down to k slots.
func TestASlotThatIsRebuiltOnAMostlyDownHostKeepsTheDateOfItsLoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		time.Sleep(2 * s.deadline.Grace()) // for the group to be sealed
		spare := s.hostsBut(holders...)
		flaky, lost := spare[0], time.Now()
		stop(append(spare, holders[0])...)
		flaky.memory.files.SetCapacity(1)
		s.start(flaky)
		time.Sleep(2 * s.deadline.Grace())

		holders[1].stop()
		s.goAndCome(flaky)
		s.goAndCome(flaky)
		flaky.stop()
		flaky.memory.files.SetCapacity(1 << 40)
		s.start(flaky)
		for time.Since(lost) < trueDeadline {
			s.goAndCome(flaky)
		}
		if report, err := s.client.Stat(t.Context(), f.cid); err != nil || report.Slots[0].Host != flaky.self.ID() {
			t.Fatalf("the host has not been given the older loss: %+v, %v", report, err)
		}
		if r := s.anyStatus(); !warns(r, "oldest loss") {
			t.Errorf("%v after the loss, the oldest is %.0f s old", time.Since(lost), r.OldestLoss)
		}
	})
}

func TestAHostThatIsAlwaysBackWithinTheGraceKeepsItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newSwarmWith(t, settings.DefaultDeadline))
		for range 6 {
			s.goAndCome(s.holders[0])
		}
		knownbug.Shows(t, "B1670", s.keepsSeat(s.f, s.holders[0], trueDeadline))
	})
}
