package rpc_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1702: of peers that are polled in turn, the one that has waited longest is the next to be needed.
func TestPolledPeersShareWhatRegularOnesLeaveOfAFullPool(t *testing.T) {
	withEitherRoom(t, func(t *testing.T, lent bool) {
		const regular, polled, room = 10, 30, 31
		r := newRounds(t, regular, polled, room, lent)
		r.polling = rpc.WithBudget(t.Context(), rpc.NewBudget(1, 1<<20, time.Second), rpc.Polled)
		r.call(r.others...)
		r.call(r.regular...)
		for range 3 {
			if dials := r.call(r.others...); dials > regular+polled-room+2 {
				t.Errorf("%d of %d polled peers were dialled again", dials, polled)
			}
			if dials := r.call(r.regular...); dials != 0 {
				t.Errorf("polls pushed out the connections of %d regular peers", dials)
			}
		}
	})
}

var padding = rpc.Call[int, []byte]{Path: "/test/padding"}

func TestIdleConnectionsAreBoundedByTheirMemory(t *testing.T) {
	const peers = 12
	for size, kept := range map[int]int64{10: peers, 60_000: 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				network := rpctest.NewNetwork()
				var open atomic.Int64
				client := rpc.NewClient(network.Anyone(), rpc.ClientOptions{Dial: rpctest.Dial(t), MaxIdleBytes: 160 << 10, Watch: func(c net.Conn) net.Conn {
					open.Add(1)
					return slowToClose{c, sync.OnceFunc(func() { open.Add(-1) })}
				}})
				defer client.Close()
				for range peers {
					node := rpctest.Start(t, network.Anyone())
					padding.Handle(node.Server, func(_ context.Context, _ rpc.Caller, size int) ([]byte, error) { return make([]byte, size), nil })
					if reply, err := padding.Do(t.Context(), client, node.Peer, size); err != nil || len(reply) != size {
						t.Fatal(len(reply), err)
					}
				}
				if open.Load() != kept {
					t.Errorf("after replies of %d bytes, %d connections are kept, and not %d", size, open.Load(), kept)
				}
			})
		})
	}
}

func TestAServerMakesRoomForMoreCallersWhenToldTo(t *testing.T) {
	t.Parallel()
	const callers = 6
	f := newFixture(t, rpc.ServerOptions{MaxConns: 2, MoreConns: func() int { return callers - 2 }})
	var dials atomic.Int64
	var clients []*rpc.Client
	for range callers {
		client := rpc.NewClient(f.network.Anyone(), rpc.ClientOptions{Watch: func(c net.Conn) net.Conn { dials.Add(1); return c }})
		defer client.Close()
		clients = append(clients, client)
	}
	for _, client := range append(clients, clients...) {
		if _, err := whoami.Do(t.Context(), client, f.Peer, rpc.None{}); err != nil {
			t.Fatal(err)
		}
	}
	if dials.Load() != callers {
		t.Errorf("%d callers dialled %d times", callers, dials.Load())
	}
}
