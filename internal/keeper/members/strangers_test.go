package members_test

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestJoinsThatWaitForTheirCallBacksAreBounded(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) { // Its goroutines would make other tests' keepers seem overloaded.
		k := keepertest.OneGroup(t)
		k.EditView(func(v *view.View) { v.Session = 1 })
		mute := rpctest.Listen(t) // It never shakes hands.
		defer mute.Close()
		var waiting atomic.Int32
		var joins sync.WaitGroup
		defer joins.Wait()
		join := func(id identity.ID, machine int) (waits bool) {
			before := waiting.Load()
			joins.Go(func() {
				waiting.Add(1)
				defer waiting.Add(-1)
				from := rpc.Caller{ID: id, IP: netip.AddrFrom4([4]byte{127, 1, byte(machine >> 8), byte(machine)})}
				k.Members.Join(t.Context(), from, api.JoinRequest{Addr: mute.Addr().String()})
			})
			synctest.Wait()
			return waiting.Load() > before
		}
		for range 3000 {
			join(identity.ID{1}, int(waiting.Load())%10)
		}
		if !join(identity.ID{2}, 10) {
			t.Error("a flood from ten machines shut out another")
		}
		for machine := range 3000 {
			join(identity.ID{1}, machine)
		}
		if n := waiting.Load(); n > 4096 {
			t.Errorf("%d joins are waiting", n)
		}
		if !join(k.Host.Peer.ID, 0) {
			t.Error("a host with a seat was shut out")
		}
	})
}

func TestAHostsMachineFollowsItsName(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := keepertest.Empty(t)
		host, dial := rpctest.Start(t, k.Network.Anyone()), rpctest.Dial(t)
		api.Ping.Handle(host.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
			return api.PingReply{Boot: 1}, nil
		})
		k.Base.Client = rpc.NewClient(k.Base.Self, rpc.ClientOptions{Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return dial(ctx, network, host.Peer.Addr)
		}})
		defer k.Base.Client.Close()
		h, err := k.Base.Catalog.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: host.Peer.ID, Addr: "host.example:7400"}, Machine: "a proxy", Standing: api.Good})
		if err != nil {
			t.Fatal(err)
		}
		for began := time.Now(); h.Machine != simtest.Loopback.String(); time.Sleep(k.Base.Deadline.Beat()) {
			if time.Since(began) > time.Duration(k.Base.Deadline) {
				t.Fatalf("its machine is still %q", h.Machine)
			}
			v := *k.Members.Look()
			v.Session, v.Generation.Number = 1, 1
			k.Members.Tick(&v)
			h, _ = k.Base.Catalog.Host(h.Num)
		}
	})
}
