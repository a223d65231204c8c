package catalog

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Keeper is a keeper that has a session.
type Keeper struct {
	_       struct{} `cbor:",toarray"`
	Peer    wire.Peer
	Session uint64 // the ID of its lease
	Resting bool   // it has given up its hosts for now
}

// Keepers returns the keepers with a session, in the order of their IDs.
func (c *Catalog) Keepers() []Keeper {
	keepers := read(c, func(s *state) []Keeper { return slices.Collect(maps.Values(s.keepers)) })
	slices.SortFunc(keepers, func(a, b Keeper) int { return bytes.Compare(a.Peer.ID[:], b.Peer.ID[:]) })
	return keepers
}

// Session returns this keeper's session, and whether it is surely alive with
// the mirror following etcd. That is judged by our own monotonic clock, so it
// is false from the first instant after a long pause. A session that has once
// been reported dead never comes back.
func (c *Catalog) Session() (uint64, bool) {
	id, left := c.session.left()
	present := read(c, func(s *state) bool { return s.keepers[c.opts.Self.ID].Session == id && !s.inherited() })
	if left <= 0 || !present {
		return 0, false
	}
	return id, true
}

// RenewalLate reports whether a quarter of the lease has gone by unrenewed, where a
// tenth should. That is so too when there is no session.
func (c *Catalog) RenewalLate() bool {
	_, left := c.session.left()
	return left < c.lease()*3/4
}

// SetResting tells the other keepers whether to look after our hosts. If it
// fails, they are told as soon as they can be.
func (c *Catalog) SetResting(ctx context.Context, resting bool) error {
	c.resting.Store(resting)
	return c.reannounce(ctx)
}

func (c *Catalog) reannounce(ctx context.Context) error {
	return c.transact(ctx, func(t *txn, session uint64) error {
		if read(c, func(s *state) bool { return s.keepers[c.opts.Self.ID].Resting }) != c.resting.Load() {
			t.do(c.announce(session))
		}
		return nil
	})
}

func (c *Catalog) announce(session uint64) clientv3.Op {
	self := Keeper{Peer: c.opts.Self, Session: session, Resting: c.resting.Load()}
	return put(keeperKey(self.Peer.ID), self, clientv3.WithLease(clientv3.LeaseID(session)))
}

// session is a lease, as far as we can vouch for it.
type session struct {
	mu    sync.Mutex
	id    uint64
	until time.Time
}

func (s *session) left() (uint64, time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.id, time.Until(s.until)
}

func (s *session) begin(id uint64, until time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.id, s.until = id, until
}

// extend lengthens a session, but never revives it.
func (s *session) extend(id uint64, until time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if id == s.id && time.Until(s.until) > 0 && until.After(s.until) {
		s.until = until
	}
}

func (s *session) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = time.Time{}
}

// keepSession begins a session whenever there is none, and renews it.
func (c *Catalog) keepSession(ctx context.Context) {
	defer c.leave(ctx)
	for pause.For(ctx, retryPause) {
		if err := c.beginSession(ctx); err != nil {
			c.log.Debug("no session yet", "err", err)
			continue
		}
		c.log.Info("began a session")
		if c.holdSession(ctx); ctx.Err() == nil {
			c.log.Warn("lost the session: this keeper was paused or cut off, or there was no quorum")
		}
	}
}

// beginSession takes over our presence key from any earlier session, so that
// nobody waits for that one to lapse.
func (c *Catalog) beginSession(ctx context.Context) error {
	if err := c.catchUp(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.patience())
	defer cancel()
	if err := c.turnGeneration(ctx); err != nil {
		return err
	}
	until := c.vouchUntil()
	lease, err := c.opts.Etcd.Grant(clientv3.WithRequireLeader(ctx), int64(c.lease().Seconds()))
	if err != nil {
		return err
	}
	if _, err := c.exchange(ctx, txn{writes: []clientv3.Op{c.announce(uint64(lease.ID))}}); err != nil {
		return err
	}
	c.session.begin(uint64(lease.ID), until)
	return nil
}

// vouchUntil returns how long a lease that is asked for from now on will surely
// last. The margin is for clocks that run at different speeds.
func (c *Catalog) vouchUntil() time.Time { return time.Now().Add(c.lease() * 19 / 20) }

// holdSession renews the session until it ends. Renewals are frequent, and do
// not wait for each other, so that all but a tenth of the lease is there for
// riding out a lost request, an election or a busy machine.
func (c *Catalog) holdSession(ctx context.Context) {
	var renewals sync.WaitGroup
	defer renewals.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.session.end()
	for id, alive := c.Session(); alive; id, alive = c.Session() {
		renewals.Go(func() {
			if err := c.renew(ctx, id); err != nil {
				c.log.Debug("could not renew the session", "err", err)
			}
		})
		if !pause.For(ctx, min(c.lease()/10, time.Second)) {
			return
		}
	}
}

// renew counts only once the mirror has caught up too, so that one that has
// stopped never passes for a live one.
func (c *Catalog) renew(ctx context.Context, id uint64) error {
	ctx, cancel := context.WithTimeout(ctx, c.patience())
	defer cancel()
	until := c.vouchUntil()
	caughtUp := make(chan error, 1)
	go func() { caughtUp <- c.catchUp(ctx) }()
	_, err := c.opts.Etcd.KeepAliveOnce(clientv3.WithRequireLeader(ctx), clientv3.LeaseID(id))
	if err = errors.Join(err, <-caughtUp); err != nil {
		return err
	}
	c.session.extend(id, until)
	return c.reannounce(ctx)
}

// leave spares the others the wait for our lease, if etcd is there to hear it.
func (c *Catalog) leave(ctx context.Context) {
	if id, _ := c.session.left(); id != 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 250*time.Millisecond)
		defer cancel()
		_, _ = c.opts.Etcd.Revoke(ctx, clientv3.LeaseID(id))
	}
}
