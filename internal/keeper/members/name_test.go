package members_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The host joined from a public address, and has since pointed its name at the keeper's loopback.
func TestAKeeperDoesNotFollowANameToAPrivateAddress(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := keepertest.Empty(t)
		var resolved, dialled atomic.Bool
		// A dial check is made on a real socket, which is prepared only if it passes.
		tcp := rpc.NewClient(k.Base.Self, rpc.ClientOptions{Prepare: func(syscall.RawConn) { dialled.Store(true) }})
		k.Base.Client = rpc.NewClient(k.Base.Self, rpc.ClientOptions{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			defer resolved.Store(true)
			return nil, errors.Join(tcp.CheckPort(ctx, rpc.Peer{Addr: "127.0.0.1:1"}), syscall.ECONNREFUSED)
		}})
		defer k.Base.Client.Close()
		k.Members.Hooks.Heartbeat = func(members.Heartbeat) {}
		host := catalog.Host{Peer: rpc.Peer{ID: k.Network.Anyone().ID(), Addr: "host.example:7400"}, Machine: "203.0.113.0/24", Standing: api.Good}
		if _, err := k.Base.Catalog.AddHost(t.Context(), host); err != nil {
			t.Fatal(err)
		}
		for began := time.Now(); !resolved.Load(); time.Sleep(k.Base.Deadline.Beat()) {
			if time.Since(began) > time.Duration(k.Base.Deadline) {
				t.Fatal("the host was never pinged")
			}
			v := *k.Members.Look()
			v.Session, v.Generation.Number = 1, 1
			k.Members.Tick(&v)
		}
		var broken error
		if dialled.Load() {
			broken = errors.New("the keeper dialled its own loopback for a host on the internet")
		}
		knownbug.Shows(t, "B763", broken)
	})
}
