package client

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// droppable is a connection whose bytes go nowhere once its router has forgotten it.
type droppable struct {
	net.Conn
	dropped func() bool
}

func (c droppable) Write(p []byte) (int, error) {
	if c.dropped() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAReadGetsPastKeptConnectionsThatARouterHasDropped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, storer := newProvingSwarm(t)
		cid, dial := s.mustPut(storer, randomFile(small)), rpctest.Dial(t)
		var forgot atomic.Bool
		c := newClient(s.network.Anyone(), peers(s.keepers), WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			if err != nil || forgot.Load() || addr == s.keepers[0].Peer.Addr {
				return conn, err
			}
			return droppable{conn, forgot.Load}, nil
		}))
		defer c.Close()
		var calls errgroup.Group
		for _, host := range s.hosts {
			api.Echo.Handle(host.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) {
				return rpc.None{}, sleep(ctx, time.Second) // so that each call needs a connection of its own
			})
			for range 8 {
				calls.Go(func() error { _, err := api.Echo.Do(t.Context(), c.rpc, host.Peer, rpc.None{}); return err })
			}
		}
		wantCode(t, calls.Wait(), "")

		forgot.Store(true)
		began := time.Now()
		if err := c.Get(t.Context(), cid, io.Discard); err != nil || time.Since(began) > time.Minute {
			t.Errorf("the read ended after %v: %v", time.Since(began), err)
		}
	})
}

// storeAfterDrop stores a file through a client that has idle connections to three keepers, which its router may have forgotten.
func storeAfterDrop(t *testing.T, drop bool) error {
	s, dial := startSwarm(t, 3, testN), rpctest.Dial(t)
	var forgot atomic.Bool
	self := s.network.Operator()
	_, err := self.Trust().Adopt(s.set)
	wantCode(t, err, "")
	c := newClient(self, peers(s.keepers), WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil || forgot.Load() || !slices.ContainsFunc(s.keepers, func(k *rpctest.Node) bool { return k.Peer.Addr == addr }) {
			return conn, err
		}
		return droppable{conn, forgot.Load}, nil
	}))
	defer c.Close()
	s.mustPut(c, randomFile(small))
	for _, keeper := range s.keepers {
		keepConnections(t, c, keeper)
	}
	forgot.Store(drop)
	_, err = put(t.Context(), c, randomFile(small+1))
	return err
}

// keepConnections leaves a client with some idle connections to a node.
func keepConnections(t *testing.T, c *Client, node *rpctest.Node) {
	api.Echo.Handle(node.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) {
		return rpc.None{}, sleep(ctx, 10*time.Millisecond) // so that each call needs a connection of its own
	})
	var calls errgroup.Group
	for range 8 {
		calls.Go(func() error { _, err := api.Echo.Do(t.Context(), c.rpc, node.Peer, rpc.None{}); return err })
	}
	wantCode(t, calls.Wait(), "")
}

func TestAStoreUsesKeptConnections(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { wantCode(t, storeAfterDrop(t, false), "") })
}

func TestAStoreGetsPastKeptConnectionsThatARouterHasDropped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { wantCode(t, storeAfterDrop(t, true), "") })
}
