package rpc_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func withChain(self *identity.Self, length int) *tls.Config {
	cfg := rawTLS(self)
	cfg.Certificates[0].Certificate = slices.Repeat(cfg.Certificates[0].Certificate, length)
	return cfg
}

func (f *fixture) connect(t *testing.T) net.Conn {
	tcp, err := rpctest.Dial(t)(t.Context(), "tcp", f.Peer.Addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tcp.Close() })
	return tcp
}

func TestNeitherEndKeepsAChainOfCertificates(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f := newFixture(t, rpc.ServerOptions{})
		for _, length := range []int{1, 2, 1000} {
			conn := tls.Client(f.connect(t), withChain(f.network.Anyone(), length))
			io.WriteString(conn, "POST /none HTTP/1.1\r\nHost: h\r\nContent-Length: 0\r\n\r\n")
			if _, err := conn.Read(make([]byte, 1)); (err == nil) != (length == 1) {
				t.Errorf("a caller with %d certificates: %v", length, err)
			}

			self, listener := f.network.Anyone(), rpctest.Listen(t)
			go func() {
				conn, _ := tls.NewListener(listener, withChain(self, length)).Accept()
				defer conn.Close()
				conn.Read(make([]byte, 1<<10))
				io.WriteString(conn, "HTTP/1.1 200 OK\r\nProtocol: 900\r\nContent-Length: 1\r\n\r\n\x60")
			}()
			_, err := whoami.Do(t.Context(), f.client, rpc.Peer{ID: self.ID(), Addr: listener.Addr().String()}, rpc.None{})
			if (err == nil) != (length == 1) {
				t.Errorf("a server with %d certificates: %v", length, err)
			}
		}
	})
}

func TestAServerDoesNotWaitForTheEndOfALongHandshake(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		tcp := newFixture(t, rpc.ServerOptions{}).connect(t)
		// Records of 4 KiB. The first begins a ClientHello of 64 KiB, which is never finished.
		record := slices.Concat([]byte{22, 3, 1, 16, 0, 1, 1, 0, 0}, make([]byte, 4<<10-4))
		tcp.Write(slices.Repeat(record, 15))
		tcp.SetReadDeadline(time.Now().Add(time.Second))
		if _, err := io.ReadAll(tcp); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("the server holds 60 KiB of a handshake, and waits for more")
		}
	})
}
