package rpc_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

var proxiedCall = rpc.Call[string, string]{Path: "/proxied"}

func startProxiedPeer(t *testing.T) (rpctest.Network, rpc.Peer) {
	network := rpctest.NewNetwork()
	server := rpctest.Start(t, network.Anyone())
	proxiedCall.Handle(server.Server, func(_ context.Context, _ rpc.Caller, word string) (string, error) { return word, nil })
	return network, server.Peer
}

// startProxy returns the address of a proxy. greet reads a request, answers it, and returns where to connect, if anywhere.
func startProxy(t *testing.T, greet func(net.Conn) string) string {
	listener := rpctest.Listen(t)
	serve := func(near net.Conn) {
		defer near.Close()
		if addr := greet(near); addr != "" {
			if far, err := net.Dial("tcp", addr); err == nil {
				defer far.Close()
				go io.Copy(near, far)
				io.Copy(far, near)
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go serve(near)
		}
	}()
	return listener.Addr().String()
}

// greetHTTP wants the user ann, with the password secret.
func greetHTTP(asked *atomic.Int32) func(net.Conn) string {
	return func(conn net.Conn) string {
		asked.Add(1)
		req, err := http.ReadRequest(bufio.NewReader(conn))
		if err != nil || req.Method != http.MethodConnect || req.Header.Get("Proxy-Authorization") != "Basic YW5uOnNlY3JldA==" {
			io.WriteString(conn, "HTTP/1.1 407 Who are you\r\n\r\n")
			return ""
		}
		io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
		return req.Host
	}
}

// greetSOCKS takes a request for an IPv4 address, with no password.
func greetSOCKS(asked *atomic.Int32) func(net.Conn) string {
	return func(conn net.Conn) string {
		asked.Add(1)
		var b [10]byte
		io.ReadFull(conn, b[:3])
		conn.Write([]byte{5, 0})
		io.ReadFull(conn, b[:])
		conn.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(b[4:])), binary.BigEndian.Uint16(b[8:])).String()
	}
}

func callThrough(ctx context.Context, network rpctest.Network, proxy string, to rpc.Peer) error {
	client := rpc.NewClient(network.Anyone(), rpc.ClientOptions{Proxy: func(*http.Request) (*url.URL, error) {
		if proxy == "" {
			return nil, nil
		}
		return url.Parse(proxy)
	}})
	defer client.Close()
	var reached netip.AddrPort
	word, err := proxiedCall.Do(rpc.WithReached(ctx, &reached), client, to, "hello")
	if err == nil && (word != "hello" || reached.String() != to.Addr) {
		return fmt.Errorf("%v answered %q", reached, word)
	}
	return err
}

func TestACallGoesThroughTheProxyThatTheRuleNames(t *testing.T) {
	network, peer := startProxiedPeer(t)
	var asked atomic.Int32
	for want, proxy := range []string{"", "http://ann:secret@" + startProxy(t, greetHTTP(&asked)), "socks5://" + startProxy(t, greetSOCKS(&asked))} {
		if err := callThrough(t.Context(), network, proxy, peer); err != nil || int(asked.Load()) != want {
			t.Errorf("proxy %q: %d requests so far, and %v", proxy, asked.Load(), err)
		}
	}
}

func TestAProxysFailureIsNamedWithoutItsPassword(t *testing.T) {
	network, peer := startProxiedPeer(t)
	addr := startProxy(t, greetHTTP(new(atomic.Int32)))
	for scheme, want := range map[string]string{"http": "407 Proxy Authentication Required", "ftp": "must be http"} {
		text := fmt.Sprint(callThrough(t.Context(), network, scheme+"://ann:mistyped@"+addr, peer))
		if !strings.Contains(text, want) || !strings.Contains(text, addr) || strings.Contains(text, "mistyped") {
			t.Errorf("%s: %s", scheme, text)
		}
	}
}

func TestASilentProxyDoesNotOutlastTheCall(t *testing.T) {
	network, peer := startProxiedPeer(t)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := callThrough(ctx, network, "http://"+rpctest.Listen(t).Addr().String(), peer); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}

func TestAProxyIsNotAskedForAnAddressThatIsTooPrivate(t *testing.T) {
	network, peer := startProxiedPeer(t)
	var asked atomic.Int32
	proxy := "http://ann:secret@" + startProxy(t, greetHTTP(&asked))
	for _, addr := range []string{peer.Addr, strings.Replace(peer.Addr, "127.0.0.1", "localhost", 1)} {
		err := callThrough(t.Context(), network, proxy, rpc.Peer{ID: peer.ID, Addr: addr, MinScope: rpc.Internet})
		if err == nil || asked.Load() > 0 {
			t.Errorf("%s: %d requests, and %v", addr, asked.Load(), err)
		}
	}
}
