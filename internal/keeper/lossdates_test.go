package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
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
		due := time.Now().Add(trueDeadline)
		s.restartKeeperUntil(trueDeadline, func() bool { return false })
		time.Sleep(time.Until(due))
		if r := s.anyStatus(); !warns(r, "oldest loss") {
			t.Errorf("after a deadline the oldest loss is %.0f s old", r.OldestLoss)
		}

		for _, h := range s.hosts {
			s.start(h)
		}
		time.Sleep(s.deadline.Grace())
		stop(s.hosts...)
		s.restartKeeperUntil(s.deadline.Grace(), func() bool { return false })
		if r := s.anyStatus(); r.OldestLoss > s.deadline.Grace().Seconds() {
			t.Errorf("a new outage is %.0f s old", r.OldestLoss)
		}
	})
}

// B1561: no prober confirms its silences, so it has no downtime to date them by.
func TestALossAgesWhileTheOnlyHostIsMostlyDownAndTheKeeperKeepsRestarting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		host := s.awaitWhole(s.put(1000))[0]
		others := s.hostsBut(host)
		stop(others...)
		for began := time.Now(); time.Since(began) < trueDeadline; s.goAndCome(host) {
			stop(s.keeper, host)
			s.start(s.keeper)
		}
		stop(s.keeper, host)
		for _, n := range append(others, s.keeper) {
			s.start(n)
		}
		s.goAndCome(host)
		if r := s.anyStatus(); !warns(r, "oldest loss") {
			t.Errorf("the oldest loss is %.0f s old", r.OldestLoss)
		}
	})
}

// B1311: each run of the keeper began the grace again.
func TestRestartsOfTheKeeperDoNotPutOffTheVerdictOnADeadHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(1000)
		dead := s.awaitWhole(f)[0]
		dead.stop()
		if !s.restartKeeperUntil(2*s.deadline.Grace(), func() bool { return s.isWholeWithout(f, dead) }) {
			t.Error("the host has its seat after two graces")
		}
	})
}

func TestTwoSilencesWithAnUnseenReturnBetweenThemAreNotTakenForOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newSwarmWith(t, settings.DefaultDeadline))
		s.must(s.returnUnseenFor(s.deadline.Unobserved()))
	})
}

// B1567: the new holder had never been down, so the loss was dated from its silence.
func TestALossKeepsItsDateIfItsNewHolderVanishesAtOnce(t *testing.T) {
	t.Parallel()
	for name, stays := range map[string]time.Duration{"at once": 0, "but not after a grace": settings.DefaultDeadline.Grace()} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startSwarmOf(t, 4, 5, settings.DefaultDeadline, false)
			f := s.put(1000)
			holders := s.awaitWhole(f)
			spare, lost := s.hostsBut(holders...)[0], time.Now()
			holders[0].stop()
			s.must(s.refilledInTime(f, lost, holders[0]))
			time.Sleep(stays)
			spare.stop()
			time.Sleep(time.Until(lost.Add(s.deadline.LossLimit() + s.deadline.Move())))
			if r := s.anyStatus(); warns(r, "oldest loss") != (stays == 0) {
				t.Errorf("%v after the first loss, the oldest is %.0f s old", time.Since(lost), r.OldestLoss)
			}
		})
	}
}

func TestTwoSilencesAreNotJoinedAcrossAShortBreakOfTheKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newSwarmWith(t, settings.DefaultDeadline))
		s.must(s.returnUnseenFor(s.deadline.Unobserved() / 2))
	})
}

func TestTwoSilencesAreNotJoinedAcrossTheKeepersSecondBreak(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newSwarmWith(t, settings.DefaultDeadline))
		stop(s.holders[0], s.keeper)
		s.start(s.keeper)
		knownbug.Shows(t, "B2051", s.returnUnseenFor(s.deadline.Unobserved()/2))
	})
}

// returnUnseenFor has a holder go twice, for under a grace. Between those it runs, and the keeper does not.
// It returns an error if the host loses its seat.
func (s stored) returnUnseenFor(span time.Duration) error {
	host := s.holders[0]
	host.stop()
	time.Sleep(s.deadline.Grace() * 4 / 5)
	s.keeper.stop()
	s.start(host)
	time.Sleep(span)
	host.stop()
	s.start(s.keeper)
	time.Sleep(s.deadline.Grace() * 4 / 5)
	s.start(host)
	return s.keepsSeat(s.f, host, s.deadline.Grace())
}

// B175: the loss is young by its date, but a clock that was ahead would have given the same one.
func TestStatusWarnsOfALossFromBeforeATimeWithNoKeeper(t *testing.T) {
	const inherited = "when the keepers started"
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		f := s.put(1000)
		host := s.awaitWhole(f)[0]
		lose := func() {
			time.Sleep(s.deadline.Grace())
			host.stop()
			time.Sleep(s.deadline.Grace() + s.deadline.Move())
			if r := s.anyStatus(); r.SlotsLost == 0 || warns(r, inherited) {
				t.Errorf("the keeper has run throughout, %d slots are lost, and status warns of %q", r.SlotsLost, r.Warnings)
			}
		}
		lose()
		second := s.addKeeper()
		time.Sleep(s.deadline.Move())
		r, err := api.Status.Do(t.Context(), rpctest.Client(t, s.operator), second.peer(), rpc.None{})
		if s.must(err); r.SlotsLost == 0 || warns(r, inherited) {
			t.Errorf("a keeper that has joined a running one counts %d slots, and warns of %q", r.SlotsLost, r.Warnings)
		}
		stop(s.keeper, second)
		s.start(s.keeper)
		time.Sleep(s.deadline.Grace() + s.deadline.Move())
		if r := s.anyStatus(); !warns(r, inherited) || warns(r, "oldest loss") {
			t.Errorf("after a restart status warns of %q", r.Warnings)
		}
		s.start(host)
		s.awaitAllWell(f)
		host = s.hostsBut(host)[0]
		lose()
	})
}
