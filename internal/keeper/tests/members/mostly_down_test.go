package members_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAKeeperThatHasJustRestartedWarnsOfAHostThatHasLongBeenSilent(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		dead := s.AwaitWhole(s.Put(1000))[0]
		dead.Stop()
		for began := time.Now(); time.Since(began) < s.Deadline.VerdictLimit(); s.Start(s.Keeper) {
			time.Sleep(s.Deadline.Grace() * 4 / 5) // too short for a verdict
			s.Keeper.Stop()
			time.Sleep(s.Deadline.Unobserved()) // so that the grace begins again
		}
		for began := time.Now(); time.Since(began) < 2*s.Deadline.Prompt(); time.Sleep(time.Second) {
			if r := s.AnyStatus(); r.VerdictsWithheld != 1 || r.OldestLoss < s.Deadline.VerdictLimit().Seconds() {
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
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			f := s.Put(1000)
			holders := s.AwaitWhole(f)
			owner, index := s.Keeper, 0
			if emptyDisk { // so another keeper must remember
				owner, index = s.AddKeeperOf(holders)
			}
			host := holders[index]
			time.Sleep(2 * s.Deadline.Grace()) // for the group to be sealed
			s.StandIn.SetFull(true)
			for began := time.Now(); time.Since(began) < rig.TrueDeadline; {
				s.GoAndCome(host)
			}
			owner.Stop()
			if emptyDisk {
				owner.Memory = rig.NewMemoryDisk()
			}
			s.StandIn.SetFull(false)
			s.Start(owner)
			time.Sleep(up)
			if r := s.AnyStatus(); (r.SlotsLost == 0 || !rig.Warns(r, "oldest loss")) && !s.IsWholeWithout(f, host) {
				t.Errorf("status counts %d lost slots, and warns of %q", r.SlotsLost, r.Warnings)
			}
			host.Stop()
			if time.Sleep(down); !s.IsWholeWithout(f, host) {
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
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			host := s.AwaitWhole(s.Put(1000))[0]
			time.Sleep(2 * s.Deadline.Grace()) // for the group to be sealed
			if restarts {
				s.GoAndCome(host) // so that the catalog has a date
			}
			others := s.HostsBut(host)
			rig.Stop(others...)
			for began := time.Now(); time.Since(began) < s.Deadline.LossLimit(); {
				s.GoAndCome(host)
			}
			for _, h := range others {
				s.Start(h)
			}
			if restarts {
				rig.Stop(host, s.Keeper)
				s.Start(s.Keeper)
			}
			s.GoAndCome(host)
			if r := s.AnyStatus(); !rig.Warns(r, "oldest loss") {
				t.Errorf("the oldest loss is %.0f s old, and status warns of %q", r.OldestLoss, r.Warnings)
			}
			time.Sleep(s.Deadline.Recheck())
			if r := s.AnyStatus(); r.OldestLoss != 0 {
				t.Errorf("the host has stayed, and the oldest loss is %.0f s old", r.OldestLoss)
			}
		})
	}
}

// Once it has lost its seats, such a host is good again as soon as it joins.
func TestALostSlotIsNotRebuiltOnAHostThatIsMostlyDown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(1000)
		flaky := s.AwaitWhole(f)[0]
		for !s.IsWholeWithout(f, flaky) {
			s.GoAndCome(flaky)
		}
		holders := s.Holders(f)
		rig.Stop(s.HostsBut(append(holders[1:], flaky)...)...)
		for range 6 {
			if s.GoAndCome(flaky); slices.Contains(s.Holders(f), flaky) {
				t.Fatal("the host has a seat again")
			}
		}
		time.Sleep(2 * s.Deadline.Grace())
		if !slices.Contains(s.Holders(f), flaky) {
			t.Error("the host has stayed for two graces, and has no seat")
		}
	})
}

// It has no shelf, so it is not watched once it is gone, and is good again as soon as it joins.
func TestAFreeHostThatWasMostlyDownUnderAFullCatalogGetsNoSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		free := s.HostsBut(holders...)
		flaky := free[0]
		rig.Stop(free[1:]...)
		time.Sleep(2 * s.Deadline.Grace()) // for the group to be sealed
		s.StandIn.SetFull(true)
		for range 5 {
			s.GoAndCome(flaky)
		}
		rig.Stop(flaky, holders[0])
		s.StandIn.SetFull(false)
		time.Sleep(s.Deadline.Grace() * 3 / 4)
		s.Start(flaky)
		time.Sleep(s.Deadline.Grace() / 12)
		for range 2 {
			if s.GoAndCome(flaky); slices.Contains(s.Holders(f), flaky) {
				t.Fatal("the host has a seat")
			}
		}
		time.Sleep(2 * s.Deadline.Grace())
		if !slices.Contains(s.Holders(f), flaky) {
			t.Error("the host has stayed for two graces, and has no seat")
		}
	})
}

// The host has no room at first. It gets a seat because the file is then down to k slots.
func TestASlotThatIsRebuiltOnAMostlyDownHostKeepsTheDateOfItsLoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		time.Sleep(2 * s.Deadline.Grace()) // for the group to be sealed
		spare := s.HostsBut(holders...)
		flaky, lost := spare[0], time.Now()
		rig.Stop(append(spare, holders[0])...)
		flaky.Memory.Files.SetCapacity(1)
		s.Start(flaky)
		time.Sleep(2 * s.Deadline.Grace())

		holders[1].Stop()
		s.GoAndCome(flaky)
		s.GoAndCome(flaky)
		flaky.Stop()
		flaky.Memory.Files.SetCapacity(1 << 40)
		s.Start(flaky)
		for time.Since(lost) < rig.TrueDeadline {
			s.GoAndCome(flaky)
		}
		if report, err := s.Client.Stat(t.Context(), f.Cid); err != nil || report.Slots[0].Host != flaky.Self.ID() {
			t.Fatalf("the host has not been given the older loss: %+v, %v", report, err)
		}
		if r := s.AnyStatus(); !rig.Warns(r, "oldest loss") {
			t.Errorf("%v after the loss, the oldest is %.0f s old", time.Since(lost), r.OldestLoss)
		}
	})
}

func TestAHostThatIsAlwaysBackWithinTheGraceKeepsItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		for range 6 {
			s.GoAndCome(s.Holders[0])
		}
		knownbug.Shows(t, "B1670", s.KeepsSeat(s.F, s.Holders[0], rig.TrueDeadline))
	})
}
