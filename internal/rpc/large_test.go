package rpc_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/netip"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestCallersThatStallLargeMessagesShutOutOnlyThemselves(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		f := newFixture(t, rpc.ServerOptions{})
		const size = 16 << 20
		rpc.Call[[]byte, rpc.None]{Path: "/large", Limit: size}.Handle(f.Server, func(context.Context, rpc.Caller, []byte) (rpc.None, error) { return rpc.None{}, nil })
		from := func(machine byte) rpc.Dial {
			return simtest.Sockets(t, netip.AddrFrom4([4]byte{127, 0, 1, machine})).Dial
		}
		for machine := range byte(4) {
			dial := from(machine)
			for range 4 {
				tcp, err := dial(t.Context(), "tcp", f.Peer.Addr)
				if err != nil {
					t.Fatal(err)
				}
				conn := tls.Client(tcp, rawTLS(f.network.Anyone()))
				defer conn.Close()
				fmt.Fprintf(conn, "POST /large HTTP/1.1\r\nHost: h\r\nProtocol: 900\r\nExpect: 100-continue\r\nContent-Length: %d\r\nMessage-Size: %[1]d\r\n\r\n", size)
				conn.Read(make([]byte, 100)) // The server now waits for the message.
			}
		}
		for _, caller := range []struct {
			name    string
			self    *identity.Self
			machine byte
		}{{"an operator at their address", f.network.Operator(), 0}, {"the admin there", f.network.Admin, 0}, {"a stranger elsewhere", f.network.Anyone(), 9}} {
			client := rpc.NewClient(caller.self, rpc.ClientOptions{Dial: from(caller.machine)})
			defer client.Close()
			if _, err := repeat.Do(t.Context(), client, f.Peer, random(500_000)); err != nil {
				t.Errorf("%s: %v", caller.name, err)
			}
		}
	})
}
