package keeper_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// slowWrites delays and counts the writes of groups' records, which travel as transactions inside one.
type slowWrites struct {
	catalog.Store
	delay time.Duration
	count atomic.Int64
}

type slowWritesTxn struct {
	clientv3.Txn
	store *slowWrites
}

func (s *slowWrites) Txn(ctx context.Context) clientv3.Txn { return slowWritesTxn{s.Store.Txn(ctx), s} }

func (t slowWritesTxn) If(conditions ...clientv3.Cmp) clientv3.Txn {
	return slowWritesTxn{t.Txn.If(conditions...), t.store}
}

func (t slowWritesTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	if len(ops) > 0 && ops[0].IsTxn() {
		time.Sleep(t.store.delay)
	}
	return slowWritesTxn{t.Txn.Then(ops...), t.store}
}

func (t slowWritesTxn) Commit() (*clientv3.TxnResponse, error) {
	reply, err := t.Txn.Commit()
	if err != nil {
		return nil, err
	}
	for _, outcome := range reply.Responses {
		if outcome.GetResponseTxn().GetSucceeded() {
			t.store.count.Add(1)
		}
	}
	return reply, nil
}

func TestALostCatalogWritesAGroupsSeatsTogether(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const n, groups, size = 12, 40, 64 << 10
		s := startSwarmOf(t, n, n, settings.Deadline(10*time.Minute), false)
		s.restartWithSlowWrites(size/8, false)
		var files []file
		for range groups {
			files = append(files, s.put(size))
		}
		time.Sleep(s.deadline.Grace()) // for the seals
		holders := s.awaitWhole(files[0])

		writes := s.restartWithSlowWrites(size/8, true)
		time.Sleep(s.deadline.Grace())
		s.awaitComplete()
		if status := s.anyStatus(); status.Groups != groups || status.SlotsLost != 0 || !slices.Equal(s.awaitWhole(files[0]), holders) {
			t.Errorf("%d groups came back with %d slots lost, or a seat changed hands", status.Groups, status.SlotsLost)
		}
		if count := writes.count.Load(); count > groups*n/2 {
			t.Errorf("%d seats took %d writes", groups*n, count)
		}
	})
}

func (s *swarm) restartWithSlowWrites(shelfSize int64, erased bool) *slowWrites {
	k, writes := s.keeper, &slowWrites{}
	if k.stop(); erased {
		s.erase(k)
		writes.delay = 2 * time.Second
	}
	k.configure = func(cfg *keeper.Config) { writes.Store, cfg.Etcd, cfg.Settings.ShelfSize = cfg.Etcd, writes, shelfSize }
	s.start(k)
	return writes
}

func TestALostCatalogSeatsAHostByItsLabelsAndCountsOnNoneUntilItIsProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const n, groups, size = 4, 40, 16 << 10
		s := startSwarmOf(t, n, n, settings.Deadline(10*time.Minute), false)
		s.restartWithSlowWrites(size/8, false)
		var files []file
		for range groups {
			files = append(files, s.put(size))
		}
		time.Sleep(s.deadline.Grace()) // for the seals

		// This host comes late, when the others have brought every group back.
		var described, sampled atomic.Int64
		late, joins, answers := s.putFrontOn(s.hosts[0]), make(chan struct{}), make(chan struct{})
		after := func(ctx context.Context, event chan struct{}) {
			select {
			case <-event:
			case <-ctx.Done():
			}
		}
		api.Inventory.Handle(late.Server, func(ctx context.Context, _ rpc.Caller, req api.InventoryRequest) ([]api.Holding, error) {
			after(ctx, joins)
			return api.Inventory.Do(ctx, late.client, late.real, req)
		})
		api.Describe.Handle(late.Server, func(ctx context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
			described.Add(1)
			return api.Describe.Do(ctx, late.client, late.real, id)
		})
		api.Prove.Handle(late.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			if c.List {
				after(ctx, answers)
			} else {
				sampled.Add(1)
			}
			return api.Prove.Do(ctx, late.client, late.real, c)
		})
		s.keeper.stop()
		s.erase(s.keeper)
		s.start(s.keeper)
		s.await("the other hosts' proofs", func() bool {
			r := s.anyStatus()
			return r.Groups == groups && r.SlotsLost == groups && r.SeatsUnproved == 0
		})
		close(joins)
		s.await("its seats", func() bool { return s.anyStatus().SlotsLost == 0 })
		const spotChecks = 8
		if r := s.anyStatus(); r.SeatsUnproved != groups-spotChecks || described.Load() != spotChecks || sampled.Load() != spotChecks {
			t.Errorf("%d seats are unproved, after %d descriptions and %d samples", r.SeatsUnproved, described.Load(), sampled.Load())
		} else if !slices.ContainsFunc(r.Warnings, func(w string) bool { return strings.Contains(w, "yet to pass a challenge") }) {
			t.Errorf("status warns only %q", r.Warnings)
		}
		close(answers)
		s.await("its proofs", func() bool { return s.anyStatus().SeatsUnproved == 0 })
		s.awaitWhole(files[0])
	})
}
