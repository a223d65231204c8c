package api_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

var whoami = rpc.Call[rpc.None, string]{Path: "/whoami"}

// keeperSaying answers whoami with err, or else with "here".
func keeperSaying(t *testing.T, network rpctest.Network, err error) rpc.Peer {
	node := rpctest.Start(t, network.Keeper())
	whoami.Handle(node.Server, func(context.Context, rpc.Caller, rpc.None) (string, error) { return "here", err })
	return node.Peer
}

func deadKeeper(t *testing.T, network rpctest.Network) rpc.Peer {
	node := rpctest.Start(t, network.Keeper())
	node.Stop()
	return node.Peer
}

func TestAskGoesOnPastKeepersThatCannotAnswer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		good := keeperSaying(t, network, nil)
		silent := rpc.Peer{ID: network.Keeper().ID(), Addr: rpctest.Listen(t).Addr().String()}
		keepers := api.NewKeepers(rpctest.Client(t, network.Anyone()), []rpc.Peer{good})
		keepers.Learn([]rpc.Peer{silent, deadKeeper(t, network), keeperSaying(t, network, rpc.Errorf(rpc.Unavailable, "behind"))})

		if got, err := api.Ask(t.Context(), keepers, whoami, rpc.None{}); got != "here" || err != nil {
			t.Fatalf("got %q, %v", got, err)
		}
		if ranked := keepers.Ranked(nil); len(ranked) != 4 || ranked[0] != good {
			t.Errorf("the next call would go to %v, not first to %v", ranked, good)
		}
	})
}

func TestAskStopsAtAnAnswer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		keepers := api.NewKeepers(rpctest.Client(t, network.Anyone()), []rpc.Peer{keeperSaying(t, network, nil)})
		keepers.Learn([]rpc.Peer{keeperSaying(t, network, rpc.Errorf(rpc.NotFound, "never"))})
		if _, err := api.Ask(t.Context(), keepers, whoami, rpc.None{}); rpc.CodeOf(err) != rpc.NotFound {
			t.Errorf("got %v", err)
		}
	})
}

func TestNoKeeperIsUnavailable(t *testing.T) {
	network := rpctest.NewNetwork()
	for _, seeds := range [][]rpc.Peer{nil, {deadKeeper(t, network), deadKeeper(t, network)}} {
		keepers := api.NewKeepers(rpctest.Client(t, network.Anyone()), seeds)
		if _, err := keepers.Welcome(t.Context()); rpc.CodeOf(err) != rpc.Unavailable {
			t.Errorf("%d dead keepers: %v", len(seeds), err)
		}
	}
}

func TestWelcomeIsKeptUntilAKeeperFails(t *testing.T) {
	network := rpctest.NewNetwork()
	seed := rpctest.Start(t, network.Keeper())
	live := []rpc.Peer{deadKeeper(t, network), deadKeeper(t, network), deadKeeper(t, network)}
	var hellos atomic.Int64
	api.Hello.Handle(seed.Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
		hellos.Add(1)
		return api.Welcome{Keepers: live}, nil
	})
	keepers := api.NewKeepers(rpctest.Client(t, network.Anyone()), []rpc.Peer{seed.Peer})
	welcome := func(wantHellos int64) {
		t.Helper()
		if got, err := keepers.Welcome(t.Context()); err != nil || !slices.Equal(got.Keepers, live) || hellos.Load() != wantHellos {
			t.Fatalf("got %v, %v after %d hellos, not %d", got, err, hellos.Load(), wantHellos)
		}
	}
	welcome(1)
	welcome(1)
	ranked := keepers.Ranked([]byte("key"))
	if first := identity.First([]byte("key"), []identity.ID{live[0].ID, live[1].ID, live[2].ID}); ranked[0].ID != first || ranked[3] != seed.Peer {
		t.Errorf("ranked %v; want %s first and the seed last", ranked, first.Short())
	}
	keepers.Failed(live[0])
	welcome(2)
	seed.Stop()
	keepers.Failed(live[0])
	welcome(2)
}
