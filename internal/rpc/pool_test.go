package rpc_test

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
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
