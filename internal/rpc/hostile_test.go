package rpc_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func rawTLS(self *identity.Self) *tls.Config {
	return &tls.Config{Certificates: []tls.Certificate{self.TLSCertificate()}, InsecureSkipVerify: true}
}

// rawServer answers one connection with start, and then with filler for ever.
func rawServer(t *testing.T, self *identity.Self, start, filler string) rpc.Peer {
	listener := rpctest.Listen(t)
	go func() {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		defer socket.Close()
		conn := tls.Server(socket, rawTLS(self))
		conn.Read(make([]byte, 1<<10))
		for _, err = io.WriteString(conn, start); err == nil && filler != ""; {
			_, err = io.WriteString(conn, strings.Repeat(filler, 1<<10))
		}
	}()
	return rpc.Peer{ID: self.ID(), Addr: listener.Addr().String()}
}

// rawCall sends text, and returns all that comes back until the server hangs up.
func (f *fixture) rawCall(t *testing.T, text string) string {
	conn, err := tls.Dial("tcp", f.Peer.Addr, rawTLS(f.network.Anyone()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	// Closing our half instead would race with the handler, as a caller that has gone.
	io.WriteString(conn, strings.Replace(text, "\r\n", "\r\nConnection: close\r\n", 1))
	reply, _ := io.ReadAll(conn)
	return string(reply)
}

func TestHostileRepliesAreErrors(t *testing.T) {
	network := rpctest.NewNetwork()
	client := rpctest.Client(t, network.Anyone())
	const ok = "HTTP/1.1 200 OK\r\nProtocol: 900\r\n"
	for name, reply := range map[string][2]string{
		"an endless head":     {ok, "A: b\r\n"},
		"an endless line":     {ok, "A"},
		"endless continues":   {"", "HTTP/1.1 100 Continue\r\n\r\n"},
		"a huge message":      {ok + "Content-Length: 1000000000000\r\n\r\n", "a"},
		"an endless message":  {ok + "Transfer-Encoding: chunked\r\n\r\n", "1\r\na\r\n"},
		"a huge refusal":      {"HTTP/1.1 422 No\r\nProtocol: 900\r\nContent-Length: 1000000000000\r\n\r\n", "a"},
		"no length":           {ok + "\r\n\x60", ""},
		"a cut message":       {ok + "Content-Length: 9\r\n\r\n\x60", ""},
		"an empty message":    {ok + "Content-Length: 0\r\n\r\n", ""},
		"the wrong type":      {ok + "Content-Length: 1\r\n\r\n\x01", ""},
		"a redirect":          {"HTTP/1.1 307 Go\r\nProtocol: 900\r\nLocation: /\r\nContent-Length: 1\r\n\r\n\x60", ""},
		"a hang-up, politely": {"", ""},
	} {
		_, err := whoami.Do(t.Context(), client, rawServer(t, network.Anyone(), reply[0], reply[1]), rpc.None{})
		if err == nil || isRefusal(err) || errors.Is(err, io.EOF) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestHostileRequestsAreRefused(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	const post = "POST /repeat HTTP/1.1\r\nHost: h\r\nProtocol: 900\r\n"
	for request, want := range map[string]string{
		post + "Content-Length: 1000000000000\r\nMessage-Size: 1000000000000\r\n\r\n": "over the limit",
		post + "Content-Length: 1\r\nMessage-Size: -1\r\n\r\n\x40":                    "how long",
		post + "Content-Length: 1\r\nMessage-Size: 2\r\n\r\n\x40":                     "how long",
		post + "Transfer-Encoding: chunked\r\nMessage-Size: 1\r\n\r\n0\r\n\r\n":       "how long",
		post + "Content-Length: 1\r\nMessage-Size: 1\r\n\r\n\xff":                     "malformed",
		post + strings.Repeat("A: b\r\n", 2000) + "\r\n":                              "431",
		"GET /../etc/passwd HTTP/1.1\r\nHost: h\r\nProtocol: 900\r\n\r\n":             "does not answer",
	} {
		if got := f.rawCall(t, request); !strings.Contains(got, want) {
			t.Errorf("%.120q: got %q, want %q", request, got, want)
		}
	}
}

func TestARequestThatIsCutShortEndsItsConnectionUnserved(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	repeat.Handle(f.Server, func(_ context.Context, _ rpc.Caller, b []byte) ([]byte, error) {
		t.Errorf("the handler got %q", b)
		return b, nil
	})
	const request = "POST /repeat HTTP/1.1\r\nHost: h\r\nProtocol: 900\r\nContent-Length: 2\r\nMessage-Size: 2\r\n\r\n\x41\x00"
	for _, cut := range []int{10, len(request) - 3, len(request) - 2, len(request) - 1} {
		conn, err := tls.Dial("tcp", f.Peer.Addr, rawTLS(f.network.Anyone()))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, request[:cut])
		conn.CloseWrite()
		if reply, _ := io.ReadAll(conn); strings.HasPrefix(string(reply), "HTTP/1.1 200") {
			t.Errorf("%d bytes of a request got %q", cut, reply)
		}
	}
}

func TestStrangersShareOneBudgetForLargeMessages(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	const size = 1 << 20
	for range 256 {
		conn, err := tls.Dial("tcp", f.Peer.Addr, rawTLS(f.client.Self()))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprintf(conn, "POST /repeat HTTP/1.1\r\nHost: h\r\nProtocol: 900\r\nExpect: 100-continue\r\nContent-Length: %d\r\nMessage-Size: %[1]d\r\n\r\n", size)
		conn.Read(make([]byte, 100)) // The server now waits for the message.
	}
	if _, err := repeat.Do(t.Context(), f.client, f.Peer, random(size/2)); rpc.CodeOf(err) != rpc.Busy {
		t.Errorf("a stranger's large call: %v", err)
	}
	if _, err := repeat.Do(t.Context(), f.client, f.Peer, random(1000)); err != nil {
		t.Errorf("a stranger's small call: %v", err)
	}
	if _, err := repeat.Do(t.Context(), rpctest.Client(t, f.network.Keeper()), f.Peer, random(size/2)); err != nil {
		t.Errorf("a keeper's large call: %v", err)
	}
}

func TestAFloodDisplacesItself(t *testing.T) {
	const room, flood = 8, 200
	f := newFixture(t, rpc.ServerOptions{MaxConns: room})
	clients := []*rpc.Client{rpctest.Client(t, f.network.Keeper())} // at the flood's own address
	if probe, err := net.Listen("tcp", "127.0.0.2:0"); err == nil {
		probe.Close()
		reader := rpc.NewClient(f.network.Anyone(), rpc.ClientOptions{Source: netip.MustParseAddr("127.0.0.2")})
		defer reader.Close()
		clients = append(clients, reader)
	}
	callAll := func() {
		for _, client := range clients {
			if _, err := whoami.Do(context.Background(), client, f.Peer, rpc.None{}); err != nil {
				t.Fatalf("%v: %v", client.Self().Role(), err)
			}
		}
	}
	callAll()

	conns := make([]net.Conn, flood)
	for i := range conns {
		var err error
		if conns[i], err = net.Dial("tcp", f.Peer.Addr); err != nil {
			t.Fatal(err)
		}
		defer conns[i].Close()
		if i >= room {
			conns[i-room].Read(make([]byte, 1)) // returns when the server hangs up
		}
	}
	callAll()
	if _, err := order.Do(t.Context(), rpctest.Client(t, f.network.Keeper()), f.Peer, rpc.None{}); err != nil {
		t.Errorf("a keeper that came after the flood: %v", err)
	}
	// Only that last call shows that all of the flood has been accepted.
	if got := int(f.accepted.Load()) - flood - 1; got != len(clients) {
		t.Errorf("%d clients had to connect %d times", len(clients), got)
	}
}
