package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1982.
func TestARestoredKeeperListsNoOperatorUntilItKnowsWhoIsRevoked(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		admin, restore := rpctest.Client(t, s.network.Admin), s.backup(s.keeper)
		_, err := api.Revoke.Do(t.Context(), admin, s.keeper.peer(), identity.Sign(s.network.Admin, identity.Revocations{Keys: []identity.ID{s.operator.ID()}}))
		s.must(err)
		lists := func() bool {
			_, err := api.ListOperators.Do(t.Context(), admin, s.keeper.peer(), rpc.None{})
			if revoked, _ := api.Revoked.Do(t.Context(), admin, s.keeper.peer(), rpc.None{}); err == nil && len(revoked) == 0 {
				t.Fatal("the operators are listed, and none as revoked")
			}
			return err == nil
		}
		s.keeper.stop()
		for _, h := range s.hosts {
			h.stop()
		}
		restore()
		s.start(s.keeper)
		time.Sleep(s.deadline.Grace())
		lists()
		for _, h := range s.hosts {
			s.start(h)
		}
		s.await("a list of operators", lists)
	})
}
