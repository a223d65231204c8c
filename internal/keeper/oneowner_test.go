package keeper_test

import (
	"bytes"
	"context"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of one owner behind many hosts. Nobody can tell owners apart, only keys and addresses.

// The operator's config names both keepers, and the honest one is away for the length of the store.
func TestAKeepersKeyWithNHostsOfItsOwnCannotHaveAStoreAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		thief := *s
		thief.keeper, thief.cluster = s.newKeeper(s.network.Keeper())
		thief.hosts = nil
		s.start(thief.keeper)
		for range s.code.N {
			thief.addHost()
		}
		thief.client = thief.clientOf(s.operator)
		thief.awaitGoodHosts()

		path := filepath.Join(t.TempDir(), "client.toml")
		invitation := config.Invitation{Network: s.network.Admin.Network(), Keepers: []rpc.Peer{s.keeper.peer(), thief.keeper.peer()}, Set: s.set}
		s.must(config.Client{Self: s.operator, Invitation: invitation}.Save(path))
		operator, err := client.Open(path, client.WithDialer(rpctest.Dial(t)))
		s.must(err)
		defer operator.Close()

		s.keeper.stop()
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(s.deadline))
		defer cancel()
		cid, refusal := operator.Put(ctx, bytes.NewReader(random(1000)), 1000)
		stop(append(thief.hosts, thief.keeper)...)
		s.start(s.keeper)
		s.awaitGoodHosts()

		var lost error
		if refusal == nil {
			lost = s.client.Get(t.Context(), cid, io.Discard)
		}
		knownbug.Shows(t, "B54", lost)
	})
}
