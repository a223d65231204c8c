package rpc_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// A paused peer's kernel still takes connections, and keeps what is sent on them.
func TestAPausedPeerWakesToFewHandshakes(t *testing.T) {
	t.Parallel()
	const calls, hold = 40, 4 * time.Second
	network := rpctest.NewNetwork()
	for name, c := range map[string]struct {
		class rpc.Class
		want  int
	}{"reads": {rpc.Read, 8}, "heartbeats": {rpc.Control, calls}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, client := rpctest.Listen(t), rpctest.Client(t, network.Anyone())
			paused := rpc.Peer{ID: network.Anyone().ID(), Addr: listener.Addr().String()}
			ctx, cancel := context.WithCancel(t.Context())
			var callers sync.WaitGroup
			defer callers.Wait()
			defer cancel()
			started := time.Now()
			for range calls {
				callers.Go(func() {
					rpc.Call[rpc.None, rpc.None]{Path: "/call", Class: c.class}.Do(ctx, client, paused, rpc.None{})
				})
			}
			begun := make(chan time.Time, calls)
			for range calls {
				conn, err := listener.Accept()
				if err != nil {
					t.Fatal(err)
				}
				defer conn.Close()
				go func() {
					if _, err := conn.Read(make([]byte, 1)); err == nil {
						begun <- time.Now()
					}
				}()
			}
			// The rest begin only once the first are presumed dead.
			early := 0
			for range min(c.want+1, calls) {
				if (<-begun).Sub(started) < hold {
					early++
				}
			}
			if early != c.want {
				t.Errorf("%d handshakes began at once, want %d", early, c.want)
			}
		})
	}
}
