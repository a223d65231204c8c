package wire_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// keeperSaying answers whoami with err, or else with "here".
func keeperSaying(t *testing.T, network wiretest.Network, err error) wire.Peer {
	node := wiretest.Start(t, network.Keeper())
	whoami.Handle(node.Server, func(context.Context, wire.Caller, wire.None) (string, error) { return "here", err })
	return node.Peer
}

func deadKeeper(t *testing.T, network wiretest.Network) wire.Peer {
	node := wiretest.Start(t, network.Keeper())
	node.Stop()
	return node.Peer
}

func TestAskGoesOnPastKeepersThatCannotAnswer(t *testing.T) {
	network := wiretest.NewNetwork()
	good := keeperSaying(t, network, nil)
	silent := wire.Peer{ID: network.Keeper().ID(), Addr: wiretest.Listen(t).Addr().String()}
	keepers := wire.NewKeepers(wiretest.Client(t, network.Anyone()), []wire.Peer{good})
	keepers.Learn([]wire.Peer{silent, deadKeeper(t, network), keeperSaying(t, network, wire.Errorf(wire.Unavailable, "behind"))})

	if got, err := wire.Ask(t.Context(), keepers, whoami, wire.None{}); got != "here" || err != nil {
		t.Fatalf("got %q, %v", got, err)
	}
	if ranked := keepers.Ranked(nil); len(ranked) != 4 || ranked[0] != good {
		t.Errorf("the next call would go to %v, not first to %v", ranked, good)
	}
}

func TestAskStopsAtAnAnswer(t *testing.T) {
	network := wiretest.NewNetwork()
	keepers := wire.NewKeepers(wiretest.Client(t, network.Anyone()), []wire.Peer{keeperSaying(t, network, nil)})
	keepers.Learn([]wire.Peer{keeperSaying(t, network, wire.Errorf(wire.NotFound, "never"))})
	if _, err := wire.Ask(t.Context(), keepers, whoami, wire.None{}); wire.CodeOf(err) != wire.NotFound {
		t.Errorf("got %v", err)
	}
}

func TestNoKeeperIsUnavailable(t *testing.T) {
	network := wiretest.NewNetwork()
	for _, seeds := range [][]wire.Peer{nil, {deadKeeper(t, network), deadKeeper(t, network)}} {
		keepers := wire.NewKeepers(wiretest.Client(t, network.Anyone()), seeds)
		if _, err := keepers.Welcome(t.Context()); wire.CodeOf(err) != wire.Unavailable {
			t.Errorf("%d dead keepers: %v", len(seeds), err)
		}
	}
}

func TestWelcomeIsKeptUntilAKeeperFails(t *testing.T) {
	network := wiretest.NewNetwork()
	seed := wiretest.Start(t, network.Keeper())
	live := []wire.Peer{deadKeeper(t, network), deadKeeper(t, network), deadKeeper(t, network)}
	var hellos atomic.Int64
	wire.Hello.Handle(seed.Server, func(context.Context, wire.Caller, wire.None) (wire.Welcome, error) {
		hellos.Add(1)
		return wire.Welcome{Keepers: live}, nil
	})
	keepers := wire.NewKeepers(wiretest.Client(t, network.Anyone()), []wire.Peer{seed.Peer})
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
