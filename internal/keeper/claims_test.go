package keeper_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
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
