package status_test

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestASurgeOfGoneHostsIsWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		holders := s.AwaitWhole(s.Put(3 << 20))
		holders[0].Stop()
		status := s.AwaitStatus("one host to go", func(r api.SwarmReport) bool { return rig.LineOf(r, holders[0]).Standing == api.Gone })
		if status.GoneSurge || status.GoneShare == 0 {
			t.Fatalf("one host, with a share of %v, brought the warnings %q", status.GoneShare, status.Warnings)
		}
		holders[1].Stop()
		holders[2].Stop()
		s.AwaitStatus("the warning", func(r api.SwarmReport) bool { return r.GoneSurge && rig.Warns(r, "3 hosts with") })
	})
}

func TestStatusWarnsOfALossThatIsNotRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		holders := s.AwaitWhole(s.Put(1000))
		for _, h := range s.Hosts {
			if h == holders[0] || !slices.Contains(holders, h) {
				h.Stop() // so that no host is free to take the slot
			}
		}
		if status := s.AwaitWarning("oldest loss"); status.SlotsLost != 1 {
			t.Errorf("%d slots are lost", status.SlotsLost)
		}
	})
}
