package api_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAskAllSaysHowEachKeeperFailed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		stuck := rpc.Peer{ID: network.Keeper().ID(), Addr: rpctest.Listen(t).Addr().String()}
		behind := keeperSaying(t, network, rpc.Errorf(rpc.Unavailable, "behind"))
		good := keeperSaying(t, network, nil)
		dead := deadKeeper(t, network)
		keepers := api.NewKeepers(rpctest.Client(t, network.Anyone()), []rpc.Peer{stuck, dead, behind})

		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := api.AskAll(ctx, keepers, whoami, rpc.None{})
		if !errors.Is(err, api.ErrNoKeeper) {
			t.Fatalf("got %v", err)
		}
		for _, want := range []string{stuck.Addr + " took the connection and never answered", dead.Addr + " refused", behind.Addr + " says: behind"} {
			if !strings.Contains(err.Error(), want) {
				t.Errorf("%q is not in %q", want, err)
			}
		}

		keepers.Learn([]rpc.Peer{good})
		began := time.Now()
		if got, err := api.AskAll(t.Context(), keepers, whoami, rpc.None{}); got != "here" || err != nil || time.Since(began) > time.Second {
			t.Errorf("with one good keeper: %q, %v, after %v", got, err, time.Since(began))
		}
	})
}

// A host empties its trash on one keeper's word if it knows of no other.
func TestAKeeperCannotHaveAnotherForgotten(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		thief, honest := deadKeeper(t, network), deadKeeper(t, network)
		keepers := api.NewKeepers(rpctest.Client(t, network.Anyone()), []rpc.Peer{thief})
		keepers.Learn([]rpc.Peer{thief, honest})
		keepers.Learn(slices.Repeat([]rpc.Peer{thief}, identity.MaxKeepers))
		keepers.Learn([]rpc.Peer{{ID: identity.ID{1}, Addr: thief.Addr}})
		if !slices.Contains(keepers.Ranked(nil), honest) {
			t.Error("the honest keeper is forgotten")
		}
	})
}
