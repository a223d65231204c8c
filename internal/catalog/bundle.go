package catalog

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/group"
)

// A storm rewrites a million records, and etcd's cost is mostly per request. So
// writes to different groups travel together, as transactions inside one: each
// keeps its own conditions, and succeeds or fails alone.
const (
	// maxBundle leaves each of them 64 of the 128 conditions that etcd allows.
	maxBundle = 64
	// maxBundled is in bytes, and keeps a bundle to a third of etcd's limit.
	maxBundled = 8 << 10
	// couriers is how many bundles may be on their way. Until all are, a write
	// goes at once and alone.
	couriers = 4
)

// parcel is a transaction that waits for a bundle.
type parcel struct {
	txn
	deadline  time.Time
	succeeded bool
	done      chan error
}

// send is [Catalog.exchange], by way of a bundle if t may go in one.
func (c *Catalog) send(ctx context.Context, t txn) (succeeded bool, err error) {
	if t.about == (group.ID{}) || len(t.writes) != 1 || len(t.writes[0].ValueBytes()) > maxBundled || len(t.conditions) > maxBundle {
		return c.exchange(ctx, t)
	}
	p := &parcel{txn: t, done: make(chan error, 1)}
	p.deadline, _ = ctx.Deadline()
	if err := submit(ctx, c.parcels, p, p.done); err != nil {
		return false, err
	}
	return p.succeeded, nil
}

func (c *Catalog) serveParcels(ctx context.Context) {
	for batch := range batches(ctx, c.parcels, maxBundle) {
		err := c.deliver(ctx, batch)
		for _, p := range batch {
			p.done <- err
		}
	}
}

// deliver sends only the first parcel for each group, since etcd tests all the
// conditions before it makes any write. The others have lost a race.
func (c *Catalog) deliver(ctx context.Context, batch []*parcel) error {
	var bundle txn
	var sent []*parcel
	var deadline time.Time
	taken := make(map[group.ID]bool, len(batch))
	for _, p := range batch {
		if !taken[p.about] {
			taken[p.about], sent = true, append(sent, p)
			bundle.do(clientv3.OpTxn(p.conditions, p.writes, nil))
			if p.deadline.After(deadline) {
				deadline = p.deadline
			}
		}
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	reply, err := c.roundTrip(ctx, bundle)
	if err != nil {
		return err
	}
	for i, outcome := range reply.Responses {
		sent[i].succeeded = outcome.GetResponseTxn().GetSucceeded()
	}
	return nil
}
