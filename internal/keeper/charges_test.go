package keeper_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of how charges and quotas reach the witnesses when no store brings them.

func (s *swarm) setQuota(bytes int64) error {
	_, err := api.SetQuota.Do(s.Context(), rpctest.Client(s.T, s.network.Admin), s.keeper.peer(), api.Quota{Operator: s.operator.ID(), Bytes: bytes})
	return err
}

// usageAfterALoss loses the catalog, and returns what the next one has on the only operator.
func (s *swarm) usageAfterALoss() api.OperatorUsage {
	s.Helper()
	s.loseCatalogWithout()
	all, err := api.ListOperators.Do(s.Context(), rpctest.Client(s.T, s.network.Admin), s.keeper.peer(), rpc.None{})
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
		s := startUnfoundedSwarm(t, network, 6, 1, quorumtest.Deadline, false)
		s.awaitStatus("the first host to be good", func(r api.SwarmReport) bool { return len(r.Hosts) == 1 && r.Hosts[0].Standing == api.Good })
		s.must(s.setQuota(1 << 30))
		time.Sleep(s.deadline.Grace())
		stop(s.hosts[0])
		s.addHosts(9)
		time.Sleep(3 * s.deadline.Grace())
		s.put(10)
	})
}

// B2041.
func TestAQuotaIsConfirmedOnlyOnceTheWitnessesHaveIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.put(10)
		s.must(s.setQuota(1 << 30))
		s.must(s.setQuota(2000))
		if got := s.usageAfterALoss().Quota; got == nil || *got != 2000 {
			t.Error("the last quota was forgotten")
		}
		stop(s.hosts...)
		if err := s.setQuota(3000); rpc.CodeOf(err) != rpc.Unavailable {
			t.Errorf("a quota that no witness could save: %v", err)
		}
	})
}

// B2042. The hosts first drop the charges. They then restart, and no store follows.
func TestWitnessesThatRestartWithoutTheChargesAreGivenThemAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var restarted atomic.Bool
		for _, h := range s.hosts {
			front := s.putFrontOn(h)
			api.Ping.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
				if restarted.Load() {
					return api.PingForMark.Do(ctx, front.client, front.real, req)
				}
				req.Charges = nil
				reply, err := api.PingForMark.Do(ctx, front.client, front.real, req)
				reply.Boot++
				return reply, err
			})
		}
		time.Sleep(s.deadline.Grace())
		s.put(10)
		time.Sleep(s.deadline.Grace())
		restarted.Store(true)
		time.Sleep(s.deadline.Grace() + time.Duration(s.deadline))
		if s.usageAfterALoss().Used == 0 {
			t.Error("the store was forgotten")
		}
	})
}

func TestAQuotaThatIsConfirmedBeforeThereAreWitnessesOutlastsTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startUnfoundedSwarm(t, rpctest.NewNetwork(), 4, 1, quorumtest.Deadline, false)
		s.awaitStatus("the first host to be good", func(r api.SwarmReport) bool { return len(r.Hosts) == 1 && r.Hosts[0].Standing == api.Good })
		s.must(s.setQuota(1))
		s.keeper.stop()
		s.erase(s.keeper)
		s.start(s.keeper)
		s.addHosts(s.code.N)
		time.Sleep(time.Duration(s.deadline))
		if _, err := s.client.Put(t.Context(), bytes.NewReader(random(1000)), 1000); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("a store over the quota: %v", err)
		}
	})
}
