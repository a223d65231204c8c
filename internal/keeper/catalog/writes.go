package catalog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// A storm rewrites a million records, and etcd's cost is mostly per request. So
// writes to different groups travel together, as transactions inside one: each
// keeps its own conditions, and succeeds or fails alone.
const (
	// maxBatch leaves each of them 64 of the 128 conditions that etcd allows.
	maxBatch = 64
	// maxBatchedValue is in bytes, and keeps a batch to a third of etcd's limit.
	maxBatchedValue = 8 << 10
	// batchSenders is how many batches may be on their way. Until all are, a write
	// goes at once and alone.
	batchSenders = 4
	// allFullBatches may be on their way besides, from all keepers together. With members 60 ms apart
	// four batches carry 2,100 writes a second, so a few keepers would leave etcd mostly idle in a recovery.
	allFullBatches = 64
	// fewKeepers bounds one keeper's share of those.
	fewKeepers = 4
)

// queuedWrite is a transaction that waits for a batch.
type queuedWrite struct {
	txn
	deadline  time.Time
	succeeded bool
	done      chan error
}

// send is [Catalog.exchange], by way of a batch if t may go in one.
func (c *Catalog) send(ctx context.Context, t txn) (succeeded bool, err error) {
	if !t.fitsBatch() {
		return c.exchange(ctx, t)
	}
	p := &queuedWrite{txn: t, done: make(chan error, 1)}
	p.deadline, _ = ctx.Deadline()
	if err := submit(ctx, c.writes, p, p.done); err != nil {
		return false, err
	}
	return p.succeeded, nil
}

// fitsBatch allows two values: a group's record and its spares.
func (t *txn) fitsBatch() bool {
	size := 0
	for _, write := range t.writes {
		if size += len(write.ValueBytes()); !write.IsPut() {
			return false
		}
	}
	return t.about != (group.ID{}) && len(t.writes) <= 2 && size <= maxBatchedValue && len(t.conditions) <= maxBatch
}

func (c *Catalog) serveWrites(ctx context.Context) {
	var full sync.WaitGroup
	defer full.Wait()
	var onTheirWay atomic.Int64 // of this sender's full batches
	for batch := range batches(ctx, c.writes, maxBatch) {
		send := func() {
			err := c.sendBatch(ctx, batch)
			for _, p := range batch {
				p.done <- err
			}
		}
		if len(batch) < maxBatch || onTheirWay.Load() >= int64(allFullBatches/batchSenders/max(fewKeepers, len(c.Keepers()))) {
			send()
			continue
		}
		onTheirWay.Add(1)
		full.Go(func() { defer onTheirWay.Add(-1); send() })
	}
}

// sendBatch sends only the first write for each group, since etcd tests all the
// conditions before it makes any write. The others have lost a race.
func (c *Catalog) sendBatch(ctx context.Context, batch []*queuedWrite) error {
	var combined txn
	var sent []*queuedWrite
	var deadline time.Time
	taken := make(map[group.ID]bool, len(batch))
	for _, p := range batch {
		if !taken[p.about] {
			taken[p.about], sent = true, append(sent, p)
			combined.do(clientv3.OpTxn(p.conditions, p.writes, nil))
			if p.deadline.After(deadline) {
				deadline = p.deadline
			}
		}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	reply, err := c.roundTrip(ctx, combined)
	if err != nil {
		return err
	}
	for i, outcome := range reply.Responses {
		sent[i].succeeded = outcome.GetResponseTxn().GetSucceeded()
	}
	return nil
}
