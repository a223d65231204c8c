package members_test

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The host joined from a public address, before records had a scope. Its name now leads to loopback.
func TestAKeeperDoesNotFollowANameToAPrivateAddress(t *testing.T) {
	peers := map[string]rpc.Peer{}
	t.Run("record", func(t *testing.T) {
		t.Run("on fake time", func(t *testing.T) { // The outer test waits for this one, which is parallel.
			simtest.Run(t, func(t *testing.T) {
				k := keepertest.Empty(t)
				h, err := k.Base.Catalog.AddHost(t.Context(), catalog.Host{
					Peer: rpc.Peer{ID: k.Network.Anyone().ID(), Addr: "localhost:1"}, Machine: "203.0.113.0/24", Standing: api.Good,
				})
				if err != nil {
					t.Fatal(err)
				}
				k.Recount()
				peers["a keeper"], peers["a reader"] = h.Peer, k.Base.View().Host(h.Num).Source(h).Peer
			})
		})
	})
	for _, caller := range []string{"a keeper", "a reader"} {
		var dialled atomic.Bool // The check is made on a real socket, which is prepared only if it passes.
		client := rpc.NewClient(rpctest.NewNetwork().Anyone(), rpc.ClientOptions{Prepare: func(context.Context, syscall.RawConn) error { dialled.Store(true); return nil }})
		_, err := api.Ping.Do(t.Context(), client, peers[caller], api.PingRequest{})
		if client.Close(); dialled.Load() || err == nil || !strings.Contains(err.Error(), "more private") {
			t.Errorf("%s dialled its own loopback for a host on the internet: %v", caller, err)
		}
	}
}
