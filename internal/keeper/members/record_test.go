package members

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/recovery/generation"
	"github.com/ferrowood/holdfast/internal/keeper/trust"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// slowEtcd delays every transaction.
type slowEtcd struct {
	catalog.Store
	delay atomic.Int64
}

func (s *slowEtcd) Txn(ctx context.Context) clientv3.Txn {
	time.Sleep(time.Duration(s.delay.Load()))
	return s.Store.Txn(ctx)
}

// A host gives a keeper a beat, and then asks the next as well.
func TestAJoinThatWaitsForTheCatalogIsAnsweredWithinABeatAndCalledBackOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := nodetest.New(t)
		etcd := &slowEtcd{Store: n.Etcd}
		n.Etcd = etcd
		deps := Deps{Load: load.New(n.Node)}
		var err error
		deps.Trust, err = trust.New(n.Node)
		check(t, err)
		deps.Generation = generation.New(n.Node, deps.Load, deps.Trust)
		s := New(n.Node, deps)
		n.Open(s.Note, nil)
		s.SetView(&view.View{Session: 1})

		host := rpctest.Start(t, n.Network.Anyone())
		var callBacks atomic.Int32
		api.PingForMark.Handle(host.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
			callBacks.Add(1)
			return api.PingReply{}, nil
		})
		join := func() error {
			_, err := s.Join(t.Context(), rpc.Caller{ID: host.Peer.ID, IP: netip.MustParseAddrPort(host.Peer.Addr).Addr()}, api.JoinRequest{Addr: host.Peer.Addr})
			return err
		}
		etcd.delay.Store(int64(8 * time.Second))
		began := time.Now()
		if first, second := join(), join(); rpc.CodeOf(first) != rpc.Busy || rpc.CodeOf(second) != rpc.Busy || time.Since(began) >= s.Deadline.Beat() {
			t.Errorf("after %v the answers were %v, and %v", time.Since(began), first, second)
		}
		time.Sleep(s.Deadline.Prompt())
		if err := join(); err != nil || callBacks.Load() != 1 {
			t.Errorf("after %d call backs the answer was %v", callBacks.Load(), err)
		}
	})
}
