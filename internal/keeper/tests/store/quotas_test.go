package store_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// usageAfterALoss loses the catalog, and returns what the next one has on the only operator.
func usageAfterALoss(s *rig.Swarm) api.OperatorUsage {
	s.Helper()
	s.LoseCatalogWithout()
	all, err := api.ListOperators.Do(s.Context(), rpctest.Client(s.T, s.Network.Admin), s.Keeper.Peer(), rpc.None{})
	if err != nil || len(all) != 1 {
		s.Fatalf("the operators are %v: %v", all, err)
	}
	return all[0]
}

// B2040.
func TestAQuotaThatIsSetWhileTheFirstHostIsAloneHoldsUpNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		network.Closed = true
		s := rig.StartUnfoundedSwarm(t, network, 6, 1, quorumtest.Deadline, false)
		s.AwaitStatus("the first host to be good", func(r api.SwarmReport) bool { return len(r.Hosts) == 1 && r.Hosts[0].Standing == api.Good })
		s.Must(s.SetQuota(1 << 30))
		time.Sleep(s.Deadline.Grace())
		rig.Stop(s.Hosts[0])
		s.AddHosts(9)
		time.Sleep(3 * s.Deadline.Grace())
		s.Put(10)
	})
}

// B2041.
func TestAQuotaIsConfirmedOnlyOnceTheWitnessesHaveIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Put(10)
		s.Must(s.SetQuota(1 << 30))
		s.Must(s.SetQuota(2000))
		if got := usageAfterALoss(s).Quota; got == nil || *got != 2000 {
			t.Error("the last quota was forgotten")
		}
		rig.Stop(s.Hosts...)
		if err := s.SetQuota(3000); rpc.CodeOf(err) != rpc.Unavailable {
			t.Errorf("a quota that no witness could save: %v", err)
		}
	})
}

// B2042. The hosts first drop the charges. They then restart, and no store follows.
func TestWitnessesThatRestartWithoutTheChargesAreGivenThemAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		var restarted atomic.Bool
		for _, h := range s.Hosts {
			front := s.PutFrontOn(h)
			api.Ping.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
				if restarted.Load() {
					return api.PingForMark.Do(ctx, front.Client, front.Real, req)
				}
				req.Charges = nil
				reply, err := api.PingForMark.Do(ctx, front.Client, front.Real, req)
				reply.Boot++
				return reply, err
			})
		}
		time.Sleep(s.Deadline.Grace())
		s.Put(10)
		time.Sleep(s.Deadline.Grace())
		restarted.Store(true)
		time.Sleep(s.Deadline.Grace() + time.Duration(s.Deadline))
		if usageAfterALoss(s).Used == 0 {
			t.Error("the store was forgotten")
		}
	})
}

func TestAQuotaThatIsConfirmedBeforeThereAreWitnessesOutlastsTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartUnfoundedSwarm(t, rpctest.NewNetwork(), 4, 1, quorumtest.Deadline, false)
		s.AwaitStatus("the first host to be good", func(r api.SwarmReport) bool { return len(r.Hosts) == 1 && r.Hosts[0].Standing == api.Good })
		s.Must(s.SetQuota(1))
		s.Keeper.Stop()
		s.Erase(s.Keeper)
		s.Start(s.Keeper)
		s.AddHosts(s.Code.N)
		time.Sleep(time.Duration(s.Deadline))
		if _, err := s.Client.Put(t.Context(), bytes.NewReader(rig.Random(1000)), 1000); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("a store over the quota: %v", err)
		}
	})
}

func TestAQuotaIsKept(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		self := s.Network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: 3 * slot.Align}) // a small file counts as k blocks
		c, first := s.ClientOf(self), rig.Random(1000)
		for i, want := range []client.Code{"", "", client.Denied} { // a duplicate is free
			data := [][]byte{first, first, rig.Random(1000)}[i]
			if _, err := c.Put(t.Context(), bytes.NewReader(data), 1000); client.CodeOf(err) != want {
				t.Fatalf("store %d: %v", i, err)
			}
		}
	})
}
