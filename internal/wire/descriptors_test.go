package wire_test

import (
	"context"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// lastDescriptor is the listener of a process that has one descriptor left.
type lastDescriptor struct {
	net.Listener
	taken atomic.Bool
}

func (l *lastDescriptor) Accept() (net.Conn, error) {
	if l.taken.Swap(true) {
		return nil, &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", syscall.EMFILE)}
	}
	conn, err := l.Listener.Accept()
	return &freeingConn{conn, sync.OnceFunc(func() { l.taken.Store(false) })}, err
}

type freeingConn struct {
	net.Conn
	free func()
}

func (c *freeingConn) Close() error {
	defer c.free()
	return c.Conn.Close()
}

func TestAServerWithoutDescriptorsGivesUpIdleConnections(t *testing.T) {
	t.Parallel()
	network := wiretest.NewNetwork()
	self := network.Keeper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := wire.NewServer(self, wire.ServerOptions{})
	wire.Status.Handle(server, func(context.Context, wire.Caller, wire.None) (wire.SwarmReport, error) {
		return wire.SwarmReport{}, nil
	})
	go server.Serve(t.Context(), &lastDescriptor{Listener: listener})

	for caller := range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := wire.Status.Do(ctx, wiretest.Client(t, network.Operator()), wire.Peer{ID: self.ID(), Addr: listener.Addr().String()}, wire.None{}); err != nil {
			t.Fatalf("caller %d: %v", caller, err)
		}
	}
}
