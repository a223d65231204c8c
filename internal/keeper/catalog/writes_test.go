package catalog

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// distantStore answers no transaction, and counts those that are waiting.
type distantStore struct {
	Store
	waiting atomic.Int64
}

type distantTxn struct {
	ctx   context.Context
	store *distantStore
}

func (s *distantStore) Txn(ctx context.Context) clientv3.Txn { return distantTxn{ctx, s} }

func (t distantTxn) If(...clientv3.Cmp) clientv3.Txn  { return t }
func (t distantTxn) Then(...clientv3.Op) clientv3.Txn { return t }
func (t distantTxn) Else(...clientv3.Op) clientv3.Txn { return t }

func (t distantTxn) Commit() (*clientv3.TxnResponse, error) {
	t.store.waiting.Add(1)
	<-t.ctx.Done()
	return nil, errors.New("no answer")
}

func TestOnlyFullBatchesGoAheadOfTheLastAnswer(t *testing.T) {
	const mostAhead = allFullBatches / batchSenders / fewKeepers
	for writes, want := range map[int]int64{maxBatch - 1: 1, 2*maxBatch + 1: 3, 20 * maxBatch: mostAhead + 1} {
		store := &distantStore{}
		c, err := Open(t.TempDir(), Options{Etcd: store, Deadline: settings.DefaultDeadline})
		if err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) {
			c.writes = make(chan *queuedWrite, writes)
			for range writes {
				c.writes <- &queuedWrite{txn: txn{about: group.NewID()}, deadline: time.Now().Add(time.Minute), done: make(chan error, 1)}
			}
			go c.serveWrites(t.Context())
			if synctest.Wait(); store.waiting.Load() != want {
				t.Errorf("of %d writes, one sender has %d batches on their way, and not %d", writes, store.waiting.Load(), want)
			}
		})
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	}
}
