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
	rival atomic.Bool // another keeper enrols hosts meanwhile
}

func (s *slowEtcd) Txn(ctx context.Context) clientv3.Txn {
	time.Sleep(time.Duration(s.delay.Load()))
	if s.rival.Load() {
		const roll = "j"
		_, _ = s.Store.Txn(ctx).Then(clientv3.OpPut(roll, catalog.WithChecksum(roll, []byte{1}))).Commit()
	}
	return s.Store.Txn(ctx)
}

// joiner is a keeper's service and one new host.
type joiner struct {
	*Service
	etcd      slowEtcd
	join      func() error
	callBacks atomic.Int32
}

func newJoiner(t *testing.T) *joiner {
	n, j := nodetest.New(t), new(joiner)
	j.etcd.Store, n.Etcd = n.Etcd, &j.etcd
	deps := Deps{Load: load.New(n.Node)}
	sets, err := trust.OpenSets(&n.Config)
	check(t, err)
	deps.Trust = trust.New(n.Node, sets)
	deps.Generation = generation.New(n.Node, deps.Load, deps.Trust, false)
	j.Service = New(n.Node, deps)
	n.Open(j.Note, nil)
	j.SetView(&view.View{Session: 1})

	host := rpctest.Start(t, n.Network.Anyone())
	api.PingForMark.Handle(host.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
		j.callBacks.Add(1)
		return api.PingReply{}, nil
	})
	j.join = func() error {
		_, err := j.Join(t.Context(), rpc.Caller{ID: host.Peer.ID, IP: netip.MustParseAddrPort(host.Peer.Addr).Addr()}, api.JoinRequest{Addr: host.Peer.Addr})
		return err
	}
	return j
}

// A host gives a keeper a beat, and then asks the next as well.
func TestAJoinThatWaitsForTheCatalogIsAnsweredWithinABeatAndCalledBackOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		j := newJoiner(t)
		j.etcd.delay.Store(int64(8 * time.Second))
		began := time.Now()
		if first, second := j.join(), j.join(); rpc.CodeOf(first) != rpc.Busy || rpc.CodeOf(second) != rpc.Busy || time.Since(began) >= j.Deadline.Beat() {
			t.Errorf("after %v the answers were %v, and %v", time.Since(began), first, second)
		}
		time.Sleep(j.Deadline.Prompt())
		if err := j.join(); err != nil || j.callBacks.Load() != 1 {
			t.Errorf("after %d call backs the answer was %v", j.callBacks.Load(), err)
		}
	})
}

func TestAKeeperThatLosesEveryRaceToEnrolSendsOnTheHostsThatWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		j := newJoiner(t)
		j.etcd.delay.Store(int64(time.Second / 4))
		j.etcd.rival.Store(true)
		for range 3 {
			time.Sleep(j.Deadline.Prompt())
			if err := j.join(); rpc.CodeOf(err) != rpc.Busy {
				t.Fatalf("the answer was %v", err)
			}
		}
		if err := j.join(); rpc.CodeOf(err) != rpc.Unavailable || j.callBacks.Load() != 3 {
			t.Errorf("after %d call backs the answer was %v", j.callBacks.Load(), err)
		}
		j.etcd.rival.Store(false)
		time.Sleep(2 * j.Deadline.Prompt())
		check(t, j.join())
	})
}
