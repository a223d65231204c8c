package members_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestACopyOfAHostJoinsOnlyOnceTheHostHasStopped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		first := s.Hosts[0]
		isAt := func(n *rig.Node) bool {
			return slices.ContainsFunc(s.AnyStatus().Hosts, func(h api.HostReport) bool { return h.Addr == n.Addr })
		}
		twin := s.StartHost(first.Self)
		for end := time.Now().Add(time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
			if !isAt(first) {
				t.Fatal("the copy took the place of a host that is running")
			}
		}
		first.Stop()
		s.Await("the copy to take its place", func() bool { return isAt(twin) })
	})
}
