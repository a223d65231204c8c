package members

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestTheLagOfAKeeperOutOfReachIsBelievedForAGrace(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := nodetest.New(t).Node
		k, other := New(n, Deps{Load: load.New(n)}), rpc.Peer{ID: identity.ID{1}}
		v := &view.View{Keepers: []catalog.Keeper{{Peer: other}}}
		k.gossiped.Store(other.ID, gossip{ProofLag: time.Hour, heard: k.SteadyTime()})
		for _, want := range []time.Duration{time.Hour, 0} {
			if time.Sleep(k.Deadline.Grace() * 2 / 3); k.ProofLag(v) != want {
				t.Errorf("after %v the lag is %v, want %v", time.Since(k.Started), k.ProofLag(v), want)
			}
		}
	})
}
