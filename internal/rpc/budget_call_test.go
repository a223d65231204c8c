package rpc_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
