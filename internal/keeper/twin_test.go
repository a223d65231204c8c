package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestACopyOfAHostJoinsOnlyOnceTheHostHasStopped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		first := s.hosts[0]
		isAt := func(n *node) bool {
			return slices.ContainsFunc(s.anyStatus().Hosts, func(h api.HostReport) bool { return h.Addr == n.addr })
		}
		twin := s.startHost(first.self)
		for end := time.Now().Add(time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Beat()) {
			if !isAt(first) {
				t.Fatal("the copy took the place of a host that is running")
			}
		}
		first.stop()
		s.await("the copy to take its place", func() bool { return isAt(twin) })
	})
}
