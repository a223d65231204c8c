package catalog

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/v3"
)

// position is a moment in the life of one etcd cluster. Whenever etcd may have
// lost writes, package quorum gives it a new cluster ID.
type position struct {
	cluster  uint64
	revision int64
}

func positionOf(h *etcdserverpb.ResponseHeader) position {
	return position{h.GetClusterId(), h.GetRevision()}
}

// follows reports whether p is at or after q, in the same history.
func (p position) follows(q position) bool { return p.cluster == q.cluster && p.revision >= q.revision }

// progress is how far the mirror has come.
type progress struct {
	mu    sync.Mutex
	at    position
	moved chan struct{} // closed at the next move; nil if nobody waits
}

func (p *progress) now() position {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.at
}

func (p *progress) advance(to position) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.at = to
	if p.moved != nil {
		close(p.moved)
		p.moved = nil
	}
}

// await returns once the mirror has reached a position.
func (p *progress) await(ctx context.Context, want position) error {
	for {
		p.mu.Lock()
		if p.moved == nil {
			p.moved = make(chan struct{})
		}
		at, moved := p.at, p.moved
		p.mu.Unlock()
		if at.follows(want) {
			return nil
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return noQuorum(ctx.Err())
		}
	}
}

// exchange makes one transaction, and waits until the mirror shows etcd as it
// was just afterwards. Every transaction is linearizable, so an answer from
// before the mirror's position can only come from another history.
func (c *Catalog) exchange(ctx context.Context, t txn) (succeeded bool, err error) {
	reply, err := c.roundTrip(ctx, t)
	return err == nil && reply.Succeeded, err
}

func (c *Catalog) roundTrip(ctx context.Context, t txn) (*clientv3.TxnResponse, error) {
	before, began := c.shown.now(), time.Now()
	reply, err := c.opts.Etcd.Txn(clientv3.WithRequireLeader(ctx)).If(t.conditions...).Then(t.writes...).Commit()
	if err != nil {
		if err = noQuorum(err); err == ErrFull {
			c.report(&c.health.write, "write to etcd", err)
		}
		return nil, err
	}
	at := positionOf(reply.Header)
	if before != (position{}) && !at.follows(before) {
		if c.shown.now() == before { // Or else it may have reloaded meanwhile.
			c.session.end()
			signal(c.reload)
		}
		return nil, noQuorum(errReload)
	}
	if err = c.shown.await(ctx, at); err == nil {
		c.caughtUp.Store(&began)
	}
	return reply, err
}

// WasCurrentWithin reports whether a quorum has shown that the mirror has all that was committed until some time ago.
func (c *Catalog) WasCurrentWithin(ago time.Duration) bool {
	at := c.caughtUp.Load()
	return at != nil && time.Since(*at) < ago
}

// catchUp is a [Catalog.Sync] with a round trip of its own.
func (c *Catalog) catchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.etcdTimeout())
	defer cancel()
	_, err := c.exchange(ctx, txn{writes: []clientv3.Op{clientv3.OpGet(kindGeneration, clientv3.WithCountOnly())}})
	return err
}

// Sync returns once the mirror has everything that was committed before the
// call. Concurrent calls share round trips.
func (c *Catalog) Sync(ctx context.Context) error {
	done := make(chan error, 1)
	return submit(ctx, c.syncs, chan<- error(done), done)
}

func (c *Catalog) serveSyncs(ctx context.Context) {
	const most = 1 << 16
	for waiting := range batches(ctx, c.syncs, most) {
		err := c.catchUp(ctx)
		if err == nil && read(c, (*state).inherited) {
			err = noQuorum(errReload)
		}
		for _, done := range waiting {
			done <- err
		}
	}
}
