package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2430.
func TestAnIdleFrontOrGatewayLearnsOfAnAddedKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		idle := s.clientOf(s.operator)
		idle.FollowHosts()
		s.must(idle.Ping(t.Context()))
		added := s.addKeeper()
		if time.Sleep(time.Minute); !slices.Contains(wiring.Of(idle).Core.Keepers.Ranked(nil), added.peer()) {
			t.Error("it would have no keeper to turn to if the first one stopped")
		}
	})
}

// B2430. The first keeper stops between two of the client's questions. The client knows hosts, which the new keeper calls.
func TestAFrontOrGatewayThatHasMissedAnAddedKeeperLearnsOfIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		time.Sleep(time.Minute)
		idle := s.clientWith(s.operator, nil, func(o *wiring.Options) { o.KeepersOnly = false })
		s.must(idle.Ping(t.Context()))
		added := s.addKeeper()
		time.Sleep(time.Minute) // Hosts hear of it. The client asks nothing meanwhile.
		s.keeper.stop()
		idle.FollowHosts()
		if time.Sleep(time.Minute); !slices.Contains(wiring.Of(idle).Core.Keepers.Ranked(nil), added.peer()) {
			t.Error("it knows no keeper that runs")
		}
	})
}
