package locate_test

import (
	"context"
	"io"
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

// A full link drops packets, and a new connection backs off further than those that fill it.
// Here none gets through to one file's hosts until the read of another has ended, which takes two minutes.
func TestAReadWaitsForConnectionsThatOurOtherReadsCrowdOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, 2*N)
		writer := s.Client(Patient)
		first := s.MustPut(writer, RandomFile(K*4<<20))
		for _, host := range s.Hosts[:K] {
			serve := s.ReadShelf(host, nil)
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				return serve(ctx, from, req, SlowWriter{Writer: w})
			})
		}
		unlock := s.Lock()
		slices.Reverse(s.Hosts) // The second file has the other hosts.
		unlock()
		second := s.MustPut(writer, RandomFile(Small))
		for _, host := range s.Hosts[K : 2*N-K] {
			host.Stop()
		}
		free, dial := make(chan struct{}), rpctest.Dial(t)
		c := Connect(s.Network.Operator(), Peers(s.Keepers), client.WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			if slices.ContainsFunc(s.Hosts[:K], func(host *rpctest.Node) bool { return host.Peer.Addr == addr }) {
				select {
				case <-free:
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			return dial(ctx, network, addr)
		}))
		defer c.Close()
		go func() {
			defer close(free)
			if err := c.Get(t.Context(), first, io.Discard); err != nil {
				t.Errorf("the read that fills the link: %v", err)
			}
		}()
		time.Sleep(10 * time.Second)
		err := c.Get(t.Context(), second, io.Discard)
		<-free
		if err := c.Get(t.Context(), second, io.Discard); err != nil {
			t.Fatalf("with the link free: %v", err)
		}
		if err != nil {
			t.Errorf("with the link full: %v", err)
		}
	})
}

func TestAReadGetsPastKeptConnectionsThatARouterHasDropped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, storer := NewProvingSwarm(t)
		cid, dial := s.MustPut(storer, RandomFile(Small)), rpctest.Dial(t)
		var forgot atomic.Bool
		c := Connect(s.Network.Anyone(), Peers(s.Keepers), client.WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			if err != nil || forgot.Load() || addr == s.Keepers[0].Peer.Addr {
				return conn, err
			}
			return Droppable{Conn: conn, Dropped: forgot.Load}, nil
		}))
		defer c.Close()
		var calls errgroup.Group
		for _, host := range s.Hosts {
			api.Echo.Handle(host.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) {
				return rpc.None{}, Sleep(ctx, time.Second) // so that each call needs a connection of its own
			})
			for range 8 {
				calls.Go(func() error {
					_, err := api.Echo.Do(t.Context(), wiring.Of(c).Core.RPC, host.Peer, rpc.None{})
					return err
				})
			}
		}
		WantCode(t, calls.Wait(), "")

		forgot.Store(true)
		began := time.Now()
		if err := c.Get(t.Context(), cid, io.Discard); err != nil || time.Since(began) > time.Minute {
			t.Errorf("the read ended after %v: %v", time.Since(began), err)
		}
	})
}
