package gather

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// crowdedSwarm returns real servers with one file, whose only turns are taken for some time.
func crowdedSwarm(t *testing.T, takenFor time.Duration) *swarm {
	code, err := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	must(t, err)
	s, network := newSwarm(t, code), rpctest.NewNetwork()
	s.store(mib, nil)
	s.Gatherer = New(rpctest.Client(t, network.Anyone()), Options{})
	occupy, other := rpc.Download[rpc.None]{Path: "/occupy", Class: rpc.Read}, rpctest.Client(t, network.Anyone())
	for _, h := range s.hosts {
		node := rpctest.StartOn(t, network.Anyone(), rpctest.Listen(t), rpc.ServerOptions{Turns: map[rpc.Queue]int{{Class: rpc.Read}: 1}})
		api.ReadShelf.Handle(node.Server, func(_ context.Context, _ rpc.Caller, req api.ReadRequest, w io.Writer) error {
			return (&Reply{Slot: h.shelf.Slot}).Send(w, req)
		})
		occupy.Handle(node.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None, _ io.Writer) error {
			pause.For(ctx, takenFor)
			return nil
		})
		h.Peer = node.Peer
		go occupy.Do(t.Context(), other, node.Peer, rpc.None{})
	}
	time.Sleep(time.Second)
	return s
}

func TestAFetchWaitsForItsTurnAtCrowdedHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := crowdedSwarm(t, 5*time.Minute)
		if took := s.fetch(0); took < 4*time.Minute {
			t.Errorf("the fetch took %v, so it was not queued", took)
		}
		s.settle()
	})
}

func TestAFetchDoesNotWaitForEverForATurn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := crowdedSwarm(t, 2*maxQueueWait)
		s.wantFetchError(0, ErrLate)
		s.settle()
	})
}
