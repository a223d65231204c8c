package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Fake time has no processor to take away. Here every message to or from the keeper waits, as it does
// for a starved one: for a part of its session, and for longer than that.
func TestAStarvedKeeperDoesNoHarm(t *testing.T) {
	t.Parallel()
	for name, share := range map[string]float64{"it is slow": 0.1, "it cannot keep a session": 1} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t)
			s.moveApart()
			f := s.put(1000)
			holders := s.awaitWhole(f)
			simtest.Network(t).SetDelay(s.keeper.source, time.Duration(share*float64(s.deadline.Session())))
			s.must(s.denial(f))
			simtest.Network(t).SetDelay(s.keeper.source, 0)

			s.awaitFile(f)
			if !slices.Equal(s.awaitWhole(f), holders) {
				t.Error("a sound host has lost its seat")
			}
			for _, h := range s.hosts {
				if standing := s.standing(h); standing == api.Gone || standing == api.Banned {
					t.Errorf("a sound host is %s", standing)
				}
			}
			s.put(1000)
		})
	}
}
