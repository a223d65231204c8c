package rpc_test

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func TestCallsAndLargeRepliesStayWithinTheirBudget(t *testing.T) {
	type bytes = []byte
	call := rpc.Call[int, bytes]{Path: "/fill", Limit: 1 << 20}
	network := rpctest.NewNetwork()
	node := rpctest.Start(t, network.Anyone())
	call.Handle(node.Server, func(_ context.Context, _ rpc.Caller, size int) (bytes, error) { return make(bytes, size), nil })
	budget := rpc.NewBudget(4, 1<<20, time.Hour)
	client := rpc.NewClient(network.Anyone(), rpc.ClientOptions{Payer: func(rpc.Peer) rpc.Payer { return rpc.Payer{Budget: budget} }})
	defer client.Close()

	for size, most := range map[int]int32{10: 4, 400 << 10: 2} {
		var wg sync.WaitGroup
		var held atomic.Int32
		for range 12 {
			wg.Go(func() {
				err := call.Borrow(t.Context(), client, node.Peer, size, func(bytes) {
					if n := held.Add(1); n > most {
						t.Errorf("%d replies of %d bytes are held at once", n, size)
					}
					time.Sleep(10 * time.Millisecond)
					held.Add(-1)
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
		wg.Wait()
	}
}

func TestADialIsCheckedAfterItsNameIsResolved(t *testing.T) {
	network := rpctest.NewNetwork()
	node, client := rpctest.Start(t, network.Anyone()), rpctest.Client(t, network.Anyone())
	api.Echo.Handle(node.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
	_, port, _ := net.SplitHostPort(node.Peer.Addr)
	byName := rpc.Peer{ID: node.Peer.ID, Addr: "localhost:" + port}
	for _, loopback := range []bool{false, true} {
		ctx := rpc.WithDialCheck(t.Context(), func(ip netip.Addr) bool { return loopback || !ip.IsLoopback() })
		if _, err := api.Echo.Do(ctx, client, byName, rpc.None{}); (err == nil) != loopback {
			t.Errorf("with loopback allowed %v: %v", loopback, err)
		}
	}
}
