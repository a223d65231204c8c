package keepers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2430.
func TestAnIdleFrontOrGatewayLearnsOfAnAddedKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		idle := s.ClientOf(s.Operator)
		idle.FollowHosts()
		s.Must(idle.Ping(t.Context()))
		added := s.AddKeeper()
		if time.Sleep(time.Minute); !slices.Contains(wiring.Of(idle).Core.Keepers.Ranked(nil), added.Peer()) {
			t.Error("it would have no keeper to turn to if the first one stopped")
		}
	})
}

// B2430. The first keeper stops between two of the client's questions. The client knows hosts, which the new keeper calls.
func TestAFrontOrGatewayThatHasMissedAnAddedKeeperLearnsOfIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		time.Sleep(time.Minute)
		idle := s.ClientWith(s.Operator, nil, func(o *wiring.Options) { o.KeepersOnly = false })
		s.Must(idle.Ping(t.Context()))
		added := s.AddKeeper()
		time.Sleep(time.Minute) // Hosts hear of it. The client asks nothing meanwhile.
		s.Keeper.Stop()
		idle.FollowHosts()
		if time.Sleep(time.Minute); !slices.Contains(wiring.Of(idle).Core.Keepers.Ranked(nil), added.Peer()) {
			t.Error("it knows no keeper that runs")
		}
	})
}
