package api_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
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

func TestAMemberOfAnEarlierVersionIsWitnessByALookUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		network.Members = 3
		committer, old, operator := network.Keeper(), rpctest.Start(t, network.Keeper()), network.Operator()
		code := erasure.Code{Kind: erasure.ReedSolomon, K: 1, N: 2, D: 1, Symbol: erasure.StripeSize}
		if _, err := operator.Trust().Adopt(network.Set(1, code, settings.Deadline(time.Minute))); err != nil {
			t.Fatal(err)
		}
		hosts := []rpc.Peer{{ID: network.Anyone().ID()}, {ID: network.Anyone().ID()}}
		stored := api.Location{
			Group: group.NewID(), Place: group.Place{Entry: slot.Entry{Code: code}},
			Sources: api.Sources{{Index: 0, Peer: hosts[0]}, {Index: 1, Peer: hosts[1]}},
		}
		api.Lookup.Handle(old.Server, func(context.Context, rpc.Caller, api.LookupRequest) ([]api.Whereabouts, error) {
			return []api.Whereabouts{{Locations: []api.Location{stored}}}, nil
		})
		keepers := api.NewKeepers(rpctest.Client(t, operator), []rpc.Peer{old.Peer})
		for name, change := range map[string]func(*api.Copy){
			"":              func(*api.Copy) {},
			"another group": func(c *api.Copy) { c.Group = group.NewID() },
			"another host":  func(c *api.Copy) { c.Hosts[1].ID = operator.ID() },
			"another place": func(c *api.Copy) { c.Places[0].Offset += slot.Align },
		} {
			c := api.Copy{Group: stored.Group, Hosts: slices.Clone(hosts), Places: group.List{stored.Place}}
			change(&c)
			if err := api.AskWitness(t.Context(), keepers, committer.ID(), c); (err == nil) != (name == "") {
				t.Errorf("with %q: %v", name, err)
			}
		}
	})
}
