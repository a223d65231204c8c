package fitness

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Where all rest, all work. So until the slow keeper wakes, half of the groups stay with one that can do nothing.
func TestAKeeperThatWasBehindRestsNoLongerOnceNoOtherIsFit(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := keepertest.Empty(t)
		k := New(s.Base, s.Load, s.Members, nil)
		v, other := *k.View(), identity.ID{1}
		v.Working = []identity.ID{v.Self, other}
		v.Keepers = []catalog.Keeper{{Peer: rpc.Peer{ID: v.Self}, Resting: node.FarBehind}, {Peer: rpc.Peer{ID: other}, Resting: "it has run out of descriptors"}}
		if k.othersHaveRoom(&v) {
			t.Error("a keeper that has given up its work has room for more")
		}
		for k.Health.UnfitReason() == "" {
			time.Sleep(k.Deadline.Beat())
			k.Health.Observe(k.SteadyTime(), k.Deadline.LateTick(), node.FarBehind)
		}
		for end := time.Now().Add(k.Deadline.Grace()); time.Now().Before(end); time.Sleep(k.Deadline.Beat()) {
			k.review(&v)
		}
		if why := k.Health.UnfitReason(); why != "" {
			t.Errorf("after a grace it still rests, as %s", why)
		}
	})
}
