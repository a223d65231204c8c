package rpc_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

type slowToClose struct {
	net.Conn
	closing func()
}

func (c slowToClose) Close() error {
	c.closing()
	return c.Conn.Close()
}

func TestClosingASurplusConnectionHoldsUpNoOtherCall(t *testing.T) {
	t.Parallel()
	first, second := newFixture(t, rpc.ServerOptions{}), newFixture(t, rpc.ServerOptions{})
	var client *rpc.Client
	call := func(f *fixture) {
		if _, err := whoami.Do(t.Context(), client, f.Peer, rpc.None{}); err != nil {
			t.Error(err)
		}
	}
	var closed atomic.Bool
	closing := func() {
		if closed.Swap(true) {
			return
		}
		done := make(chan struct{})
		go func() { call(second); close(done) }()
		select {
		case <-done:
		case <-time.After(30 * time.Second):
			t.Error("a call waited for the close")
		}
	}
	client = rpc.NewClient(first.network.Anyone(), rpc.ClientOptions{
		MaxIdle: 1, Watch: func(c net.Conn) net.Conn { return slowToClose{c, closing} },
	})
	defer client.Close()
	call(first)
	if call(second); !closed.Load() {
		t.Error("it kept two connections")
	}
}

func TestAClientCallsOnAfterClosingItsIdleConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rpc.ServerOptions{})
	var closed atomic.Int32
	client := rpc.NewClient(f.network.Anyone(), rpc.ClientOptions{
		Watch: func(c net.Conn) net.Conn { return slowToClose{c, sync.OnceFunc(func() { closed.Add(1) })} },
	})
	defer client.Close()
	for round := range int32(2) {
		if _, err := whoami.Do(t.Context(), client, f.Peer, rpc.None{}); err != nil {
			t.Fatal(err)
		}
		before := closed.Load()
		if client.CloseIdle(); before != round || closed.Load() != round+1 {
			t.Errorf("in round %d, %d connections had been closed before, and %d after", round, before, closed.Load())
		}
	}
}

func TestAClientCallsMorePeersThanItHasDescriptors(t *testing.T) {
	t.Parallel()
	const descriptors = 2
	var open atomic.Int32
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		if open.Add(1) > descriptors {
			open.Add(-1)
			return nil, syscall.EMFILE
		}
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return slowToClose{conn, sync.OnceFunc(func() { open.Add(-1) })}, err
	}
	network := rpctest.NewNetwork()
	client := rpc.NewClient(network.Anyone(), rpc.ClientOptions{Dial: dial, MaxConns: descriptors})
	defer client.Close()
	var calls sync.WaitGroup
	for range 3 * descriptors {
		peer := rpctest.Start(t, network.Anyone())
		whoami.Handle(peer.Server, func(context.Context, rpc.Caller, rpc.None) (string, error) { return "", nil })
		calls.Go(func() {
			for range 10 {
				if _, err := whoami.Do(t.Context(), client, peer.Peer, rpc.None{}); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	calls.Wait()
}

func TestANewConnectionTakesThePlaceOfIdleOnesThatHaveLostTheirRoom(t *testing.T) {
	t.Parallel()
	first := newFixture(t, rpc.ServerOptions{})
	var room, closed atomic.Int32
	client := rpc.NewClient(first.network.Anyone(), rpc.ClientOptions{
		IdleRoom: func() int { return int(room.Load()) },
		Watch:    func(c net.Conn) net.Conn { return slowToClose{c, sync.OnceFunc(func() { closed.Add(1) })} },
	})
	defer client.Close()
	for _, step := range []struct{ room, closed int32 }{{2, 0}, {2, 0}, {2, 0}, {1, 2}} {
		room.Store(step.room)
		if _, err := whoami.Do(t.Context(), client, newFixture(t, rpc.ServerOptions{}).Peer, rpc.None{}); err != nil || closed.Load() != step.closed {
			t.Errorf("%+v: %d are closed: %v", step, closed.Load(), err)
		}
	}
}
