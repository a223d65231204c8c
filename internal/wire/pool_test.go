package wire_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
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
	first, second := newFixture(t, wire.ServerOptions{}), newFixture(t, wire.ServerOptions{})
	var client *wire.Client
	call := func(f *fixture) {
		if _, err := whoami.Do(t.Context(), client, f.Peer, wire.None{}); err != nil {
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
	client = wire.NewClient(first.network.Anyone(), wire.ClientOptions{
		MaxIdle: 1, Watch: func(c net.Conn) net.Conn { return slowToClose{c, closing} },
	})
	defer client.Close()
	call(first)
	if call(second); !closed.Load() {
		t.Error("it kept two connections")
	}
}
