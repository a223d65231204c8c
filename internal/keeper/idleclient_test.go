package keeper_test

import (
	"slices"
	"testing"
	"time"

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
		if time.Sleep(time.Minute); !slices.Contains(idle.Keepers().Ranked(nil), added.peer()) {
			t.Error("it would have no keeper to turn to if the first one stopped")
		}
	})
}
