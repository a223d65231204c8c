package keeper_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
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

// The first keeper stops between two of the client's questions. The client knows hosts, which the new keeper calls.
func TestAFrontOrGatewayThatHasMissedAnAddedKeeperLearnsOfIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.put(1000)
		time.Sleep(time.Minute)
		added := s.addKeeper()
		s.keeper.stop()
		s.client.FollowHosts()
		var cutOff error
		if time.Sleep(time.Minute); !slices.Contains(wiring.Of(s.client).Core.Keepers.Ranked(nil), added.peer()) {
			cutOff = errors.New("it knows no keeper that runs")
		}
		knownbug.Shows(t, "B2430", cutOff)
	})
}
