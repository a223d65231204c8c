package rpc_test

import (
	"context"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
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
	network := rpctest.NewNetwork()
	self := network.Keeper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := rpc.NewServer(self, rpc.ServerOptions{})
	api.Status.Handle(server, func(context.Context, rpc.Caller, rpc.None) (api.SwarmReport, error) {
		return api.SwarmReport{}, nil
	})
	go server.Serve(t.Context(), &lastDescriptor{Listener: listener})

	for caller := range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := api.Status.Do(ctx, rpctest.Client(t, network.Operator()), rpc.Peer{ID: self.ID(), Addr: listener.Addr().String()}, rpc.None{}); err != nil {
			t.Fatalf("caller %d: %v", caller, err)
		}
	}
}
