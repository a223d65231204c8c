package locate_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestKeepersThatAreDownAreNotAskedAgainForEachNumberOfAName(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startRosterSwarm(t, 1)
		var alone atomic.Int32 // the calls that are not shared
		api.Lookup.Handle(s.Keepers[0].Server, func(_ context.Context, _ rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
			if req.Fresh {
				alone.Add(1)
			}
			return nil, rpc.Errorf(rpc.Unavailable, "restarting")
		})
		name, err := s.Client(Patient, client.WithHosts(s.Hosts[0].Peer.Addr)).OpenName("history")
		if err != nil {
			t.Fatal(err)
		}
		_, err = name.Highest(t.Context())
		if WantCode(t, err, client.Unavailable); alone.Load() > 10 || s.questions.Load() < 3 {
			t.Errorf("the keeper was asked %d times, and the host %d", alone.Load(), s.questions.Load())
		}
	})
}
