package upload_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// storeAfterDrop stores a file through a client that has idle connections to three keepers, which its router may have forgotten.
func storeAfterDrop(t *testing.T, drop bool) error {
	s, dial := StartSwarm(t, 3, N), rpctest.Dial(t)
	var forgot atomic.Bool
	self := s.Network.Operator()
	_, err := self.Trust().Adopt(s.Set)
	WantCode(t, err, "")
	c := Connect(self, Peers(s.Keepers), client.WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil || forgot.Load() || !slices.ContainsFunc(s.Keepers, func(k *rpctest.Node) bool { return k.Peer.Addr == addr }) {
			return conn, err
		}
		return Droppable{Conn: conn, Dropped: forgot.Load}, nil
	}))
	defer c.Close()
	s.MustPut(c, RandomFile(Small))
	for _, keeper := range s.Keepers {
		keepConnections(t, c, keeper)
	}
	forgot.Store(drop)
	_, err = Put(t.Context(), c, RandomFile(Small+1))
	return err
}

// keepConnections leaves a client with some idle connections to a node.
func keepConnections(t *testing.T, c *client.Client, node *rpctest.Node) {
	api.Echo.Handle(node.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) {
		return rpc.None{}, Sleep(ctx, 10*time.Millisecond) // so that each call needs a connection of its own
	})
	var calls errgroup.Group
	for range 8 {
		calls.Go(func() error {
			_, err := api.Echo.Do(t.Context(), wiring.Of(c).Core.RPC, node.Peer, rpc.None{})
			return err
		})
	}
	WantCode(t, calls.Wait(), "")
}

func TestAStoreUsesKeptConnections(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { WantCode(t, storeAfterDrop(t, false), "") })
}

func TestAStoreGetsPastKeptConnectionsThatARouterHasDropped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { WantCode(t, storeAfterDrop(t, true), "") })
}
