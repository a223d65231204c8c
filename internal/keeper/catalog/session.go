package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Keeper is a keeper that has a session.
type Keeper struct {
	Peer    rpc.Peer `cbor:"1,keyasint"`
	Session uint64   `cbor:"2,keyasint"` // the ID of its lease
	Resting string   `cbor:"3,keyasint"` // why it cannot do its share of the work; empty if it can
	// Unsteady means that its last few sessions were short. Work that it took
	// would be dropped again before anything came of it.
	Unsteady bool        `cbor:"4,keyasint"`
	Helping  bool        `cbor:"5,keyasint,omitempty"` // it is a member that takes a share, since the plain keepers fell behind
	Version  api.Version `cbor:"50,keyasint"`
}

// Keepers returns the keepers with a session, in the order of their IDs.
func (c *Catalog) Keepers() []Keeper {
	if id, ok := c.readOnlySession(); ok {
		return []Keeper{c.self(id)}
	}
	keepers := read(c, func(s *state) []Keeper { return slices.Collect(maps.Values(s.keepers)) })
	slices.SortFunc(keepers, func(a, b Keeper) int { return bytes.Compare(a.Peer.ID[:], b.Peer.ID[:]) })
	return keepers
}

// KnownKeepers returns, in no order, every keeper that has ever begun a session.
func (c *Catalog) KnownKeepers() []identity.ID {
	return read(c, func(s *state) []identity.ID { return slices.Collect(maps.Keys(s.starts)) })
}

// LastStart returns a number that changes whenever a keeper begins a session.
func (c *Catalog) LastStart(keeper identity.ID) int64 {
	return read(c, func(s *state) int64 { return slices.Max(append([]int64{0}, s.starts[keeper]...)) })
}

// Session returns this keeper's session, and whether it is surely alive with
// the mirror following etcd. That is judged by our own monotonic clock, so it
// is false from the first instant after a long pause. A session that has once
// been reported dead never comes back.
func (c *Catalog) Session() (uint64, bool) {
	if id, ok := c.leasedSession(); ok {
		return id, true
	}
	return c.readOnlySession()
}

func (c *Catalog) leasedSession() (uint64, bool) {
	id, left := c.session.left()
	present := read(c, func(s *state) bool { return s.keepers[c.opts.Self.ID].Session == id && !s.inherited() })
	if left <= 0 || !present {
		return 0, false
	}
	return id, true
}

// readOnlySession is what a keeper has while etcd is at its quota, which refuses new leases, and no other
// keeper has a session. It looks after all hosts, so that losses are still counted. Its writes are [ErrFull].
func (c *Catalog) readOnlySession() (uint64, bool) {
	id, left := c.readOnly.left()
	if left <= 0 || !read(c, c.isAlone) {
		return 0, false
	}
	return id, true
}

func (c *Catalog) isAlone(s *state) bool {
	_, listed := s.keepers[c.opts.Self.ID] // by a lease that has yet to run out
	return !s.inherited() && (len(s.keepers) == 0 || listed && len(s.keepers) == 1)
}

// keepReadOnly begins or extends the read-only session, after etcd has answered and refused a real one.
func (c *Catalog) keepReadOnly(until time.Time) {
	if id, ok := c.readOnlySession(); ok {
		c.readOnly.extend(id, until)
	} else if read(c, c.isAlone) {
		c.log.Warn("etcd is at its quota and gives no session; counting losses without one")
		c.readOnly.begin(rand.Uint64()|1, until)
	}
}

// EndSession ends another keeper's session, whatever is left of its lease.
func (c *Catalog) EndSession(ctx context.Context, keeper identity.ID) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		t.do(clientv3.OpDelete(keeperKey(keeper)))
		return nil
	})
}

// RenewalLate reports whether a quarter of the lease has gone by unrenewed, where a
// tenth should. That is so too when there is no session.
func (c *Catalog) RenewalLate() bool {
	_, left := c.session.left()
	_, readOnly := c.readOnly.left()
	return max(left, readOnly) < c.opts.Deadline.Session()*3/4
}

// SetResting tells the other keepers why they should do our share of the work, or
// with no reason that they need not. If it fails, they are told as soon as they can be.
func (c *Catalog) SetResting(ctx context.Context, why string) error {
	c.resting.Store(why)
	return c.reannounce(ctx)
}

// SetHelping is [Catalog.SetResting] for [Keeper.Helping].
func (c *Catalog) SetHelping(ctx context.Context, helping bool) error {
	c.helping.Store(helping)
	return c.reannounce(ctx)
}

func (c *Catalog) reannounce(ctx context.Context) error {
	return c.transact(ctx, func(t *txn, session uint64) error {
		if self := c.self(session); self != read(c, func(s *state) Keeper { return s.keepers[c.opts.Self.ID] }) {
			t.do(announce(self))
		}
		return nil
	})
}

// self returns what the other keepers should know of this one.
func (c *Catalog) self(session uint64) Keeper {
	why, _ := c.resting.Load().(string)
	return Keeper{Peer: c.opts.Self, Session: session, Resting: why, Unsteady: c.Unsteady(), Helping: c.helping.Load(), Version: api.ThisVersion()}
}

func announce(self Keeper) clientv3.Op {
	return put(keeperKey(self.Peer.ID), self, clientv3.WithLease(clientv3.LeaseID(self.Session)))
}

// unsteadyAt is how many sessions a keeper must begin within a deadline to be
// unsteady. One start and one restart are ordinary.
const unsteadyAt = 3

// starts returns when this keeper's last sessions began, oldest first.
func (c *Catalog) starts() []int64 {
	return read(c, func(s *state) []int64 { return s.starts[c.opts.Self.ID] })
}

// Unsteady is [Keeper.Unsteady] for this keeper, whether or not it has a session.
func (c *Catalog) Unsteady() bool { return unsteady(c.opts.Deadline, c.starts(), time.Now()) }

// unsteady reports whether a keeper has begun too many sessions, and has yet to
// hold the last of them for two graces: time enough to find a host gone and repair it.
func unsteady(d settings.Deadline, startsMS []int64, now time.Time) bool {
	if len(startsMS) < unsteadyAt {
		return false
	}
	first, last := time.UnixMilli(startsMS[0]), time.UnixMilli(startsMS[len(startsMS)-1])
	return last.Sub(first).Abs() < time.Duration(d) && now.Sub(last).Abs() < d.Steady()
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
		until := c.vouchUntil()
		err := noQuorum(c.beginSession(ctx))
		if ctx.Err() != nil || c.report(&c.health.session, "begin a session", err) != nil {
			if err == ErrFull {
				c.keepReadOnly(until)
			}
			continue
		}
		c.readOnly.end()
		c.report(&c.health.write, "write to etcd", nil)
		c.log.Info("began a session")
		if c.holdSession(ctx); ctx.Err() == nil {
			c.log.Warn("lost the session: this keeper was paused, cut off or unable to write, or there was no quorum")
		}
	}
}

// beginSession takes over our presence key from any earlier session, so that
// nobody waits for that one to lapse.
func (c *Catalog) beginSession(ctx context.Context) error {
	if err := c.catchUp(ctx); err != nil {
		return err
	}
	if err := c.turnGeneration(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.etcdTimeout())
	defer cancel()
	until := c.vouchUntil()
	lease, err := c.opts.Etcd.Grant(clientv3.WithRequireLeader(ctx), int64(c.opts.Deadline.Session().Seconds()))
	if err != nil {
		return err
	}
	now, self, starts := time.Now(), c.self(uint64(lease.ID)), c.starts()
	cluster := c.shown.now().cluster
	if c.sessionIn == 0 || c.sessionIn == cluster { // else the last session ended with etcd, through no fault of ours
		starts = append(slices.Clone(starts[max(0, len(starts)-unsteadyAt+1):]), now.UnixMilli())
	}
	self.Unsteady = unsteady(c.opts.Deadline, starts, now)
	var t txn
	t.do(announce(self), put(startsKey(self.Peer.ID), starts))
	if _, known := c.Proved(); !known {
		t.do(put(kindProved, now.UnixMilli()))
	}
	if _, err := c.exchange(ctx, t); err != nil {
		return err
	}
	c.sessionIn = cluster
	c.session.begin(uint64(lease.ID), until)
	return nil
}

// vouchUntil returns how long a lease that is asked for from now on will surely
// last. The margin is for clocks that run at different speeds.
func (c *Catalog) vouchUntil() time.Time { return time.Now().Add(c.opts.Deadline.Session() * 19 / 20) }

// holdSession renews the session until it ends. Renewals are frequent, and do
// not wait for each other, so that all but a tenth of the lease is there for
// riding out a lost request, an election or a busy machine.
func (c *Catalog) holdSession(ctx context.Context) {
	var renewals sync.WaitGroup
	defer renewals.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.session.end()
	renewals.Go(func() { c.keepWriting(ctx) })
	renewals.Go(func() { c.keepClock(ctx) })
	for id, alive := c.leasedSession(); alive; id, alive = c.leasedSession() {
		renewals.Go(func() {
			if err := c.renew(ctx, id); err != nil {
				c.log.Debug("could not renew the session", "err", err) // If that lasts, the session ends.
			}
		})
		if !pause.For(ctx, c.opts.Deadline.Session()/10) {
			return
		}
	}
}

// renew counts only once the mirror has caught up too, so that one that has
// stopped never passes for a live one.
func (c *Catalog) renew(ctx context.Context, id uint64) error {
	ctx, cancel := context.WithTimeout(ctx, c.etcdTimeout())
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

// keepWriting has a session prove that it can write, since a lease is renewed
// without a write. One that cannot is ended, so that others take its work. But at
// etcd's quota nobody can write, and a keeper that stays can still count the losses.
func (c *Catalog) keepWriting(ctx context.Context) {
	every, wrote := c.opts.Deadline.Session()/2, time.Now()
	for wait := every; pause.For(ctx, wait); {
		err := c.transact(ctx, func(t *txn, _ uint64) error {
			t.do(put(kindProved, cmp.Or(c.provedMS.Load(), read(c, func(s *state) int64 { return s.provedMS }))))
			return nil
		})
		switch {
		case ctx.Err() != nil:
		case c.report(&c.health.write, "write to etcd", err) == nil || err == ErrFull:
			wait, wrote = every, time.Now()
		case time.Since(wrote) > 2*c.opts.Deadline.Session():
			c.session.end()
			c.leave(ctx)
			return
		default:
			wait = min(every, time.Second)
		}
	}
}

// SetProved gives the time through which every shelf in the swarm has been proved.
// It is saved with the session's next write, for keepers that have just started.
func (c *Catalog) SetProved(through time.Time) { c.provedMS.Store(through.UnixMilli()) }

// Proved returns what some keeper last saved. If writes fail it only grows older.
func (c *Catalog) Proved() (through time.Time, known bool) {
	ms := read(c, func(s *state) int64 { return s.provedMS })
	return time.UnixMilli(ms), ms != 0
}

// leave spares the others the wait for our lease, if etcd is there to hear it.
func (c *Catalog) leave(ctx context.Context) {
	if id, _ := c.session.left(); id != 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 250*time.Millisecond)
		defer cancel()
		_, _ = c.opts.Etcd.Revoke(ctx, clientv3.LeaseID(id))
	}
}
