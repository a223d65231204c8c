package wire_test

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

func TestCallsAndLargeRepliesStayWithinTheirBudget(t *testing.T) {
	type bytes = []byte
	call := wire.Call[int, bytes]{Path: "/fill", Limit: 1 << 20}
	network := wiretest.NewNetwork()
	node := wiretest.Start(t, network.Anyone())
	call.Handle(node.Server, func(_ context.Context, _ wire.Caller, size int) (bytes, error) { return make(bytes, size), nil })
	budget := wire.NewBudget(4, 1<<20, time.Hour)
	client := wire.NewClient(network.Anyone(), wire.ClientOptions{Payer: func(wire.Peer) wire.Payer { return wire.Payer{Budget: budget} }})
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
	network := wiretest.NewNetwork()
	node, client := wiretest.Start(t, network.Anyone()), wiretest.Client(t, network.Anyone())
	wire.Echo.Handle(node.Server, func(context.Context, wire.Caller, wire.None) (wire.None, error) { return wire.None{}, nil })
	_, port, _ := net.SplitHostPort(node.Peer.Addr)
	byName := wire.Peer{ID: node.Peer.ID, Addr: "localhost:" + port}
	for _, loopback := range []bool{false, true} {
		ctx := wire.WithDialCheck(t.Context(), func(ip netip.Addr) bool { return loopback || !ip.IsLoopback() })
		if _, err := wire.Echo.Do(ctx, client, byName, wire.None{}); (err == nil) != loopback {
			t.Errorf("with loopback allowed %v: %v", loopback, err)
		}
	}
}
