package keepers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Fake time has no processor to take away. Here every message to or from the keeper waits, as it does
// for a starved one: for a part of its session, and for longer than that.
func TestAStarvedKeeperDoesNoHarm(t *testing.T) {
	t.Parallel()
	for name, share := range map[string]float64{"it is slow": 0.1, "it cannot keep a session": 1} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarm(t)
			s.MoveApart()
			f := s.Put(1000)
			holders := s.AwaitWhole(f)
			simtest.Network(t).SetDelay(s.Keeper.Source, time.Duration(share*float64(s.Deadline.Session())))
			s.Must(s.Denial(f))
			simtest.Network(t).SetDelay(s.Keeper.Source, 0)

			s.AwaitFile(f)
			if !slices.Equal(s.AwaitWhole(f), holders) {
				t.Error("a sound host has lost its seat")
			}
			for _, h := range s.Hosts {
				if standing := s.Standing(h); standing == api.Gone || standing == api.Banned {
					t.Errorf("a sound host is %s", standing)
				}
			}
			s.Put(1000)
		})
	}
}
