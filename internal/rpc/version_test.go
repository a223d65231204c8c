package rpc_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// tooOld says, for a header that a peer may send, whether the peer must be refused.
var tooOld = map[string]bool{
	"":                    true,
	"Protocol: 1\r\n":     true,
	"Protocol: -2\r\n":    true,
	"Protocol: 65538\r\n": true,
	"Protocol: 3\r\n":     true,
	"Protocol: 4\r\n":     false,
	"Protocol: 900\r\n":   false,
}

func TestACallerThatIsTooOldIsToldSoAndNotServed(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	var served atomic.Bool
	repeat.Handle(f.Server, func(_ context.Context, _ rpc.Caller, b []byte) ([]byte, error) {
		served.Store(true)
		return b, nil
	})
	for header, want := range tooOld {
		got := f.rawCall(t, "POST /repeat HTTP/1.1\r\nHost: h\r\n"+header+"Content-Length: 1\r\nMessage-Size: 1\r\n\r\n\x40")
		if ran := served.Swap(false); ran == want || strings.Contains(got, "too old for the network: upgrade holdfast") != want {
			t.Errorf("%q: served %v, and got %q", header, ran, got)
		}
	}
}

func TestTheReplyOfAPeerThatIsTooOldIsNotUsed(t *testing.T) {
	network := rpctest.NewNetwork()
	client := rpctest.Client(t, network.Anyone())
	for header, want := range tooOld {
		peer := rawServer(t, network.Anyone(), "HTTP/1.1 200 OK\r\n"+header+"Content-Length: 1\r\n\r\n\x40", "")
		_, err := repeat.Do(t.Context(), client, peer, nil)
		if _, old := errors.AsType[rpc.OldPeerError](err); old != want || (err != nil) != want || isRefusal(err) {
			t.Errorf("%q: got %v", header, err)
		}
	}
}
