package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

var writeClaimsTask = &task.Kind{Name: "write claimed seats", Limit: 64}

// maxQueuedClaims take about 200 MB. One of the target's 32 keepers gets 750,000 in all.
const maxQueuedClaims = 1 << 20

// Claims are a flood while they come faster than one in each claimCost, which is twice a keeper's share of what etcd can write.
// It takes floodAfter of such costs to begin one, and it ends at most maxCost after the last claim.
const (
	claimCost  = 2 * time.Millisecond
	floodAfter = 2 * time.Second
	maxCost    = 6 * time.Second
)

// claimQueue holds the groups that have claims to be written, first come first served. A claim joins those that its
// group has waiting, and after the last claim each group needs at most one more write. Any earlier write only adds to that. So during a
// flood there is one writer, which shows that seats are coming back, and leaves etcd free to enrol the hosts that have the rest.
type claimQueue struct {
	mu      sync.Mutex
	order   []group.ID
	byGroup map[group.ID][]queuedClaim
	claims  int
	paidAt  time.Time // when the costs of the claims so far will have run out
}

type queuedClaim struct {
	seatClaim
	generation uint64
	host       identity.ID
}

// add reports false if there is no room.
func (q *claimQueue) add(claims hostClaims) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.claims+len(claims.Seats) > maxQueuedClaims {
		return false
	} else if q.byGroup == nil {
		q.byGroup = map[group.ID][]queuedClaim{}
	}
	for _, c := range claims.Seats {
		id := c.Shelf.Group
		if _, queued := q.byGroup[id]; !queued {
			q.order = append(q.order, id)
		}
		q.byGroup[id] = append(q.byGroup[id], queuedClaim{c, claims.Generation, claims.Host})
	}
	q.claims += len(claims.Seats)
	cost := max(0, time.Until(q.paidAt)) + time.Duration(len(claims.Seats))*claimCost
	q.paidAt = time.Now().Add(min(cost, maxCost))
	return true
}

// next takes all the claims of the first group, or returns nil. The group has no further turn until [claimQueue.done].
func (q *claimQueue) next() []queuedClaim {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.order) == 0 {
		return nil
	}
	claims := q.byGroup[q.order[0]]
	q.byGroup[q.order[0]] = nil
	q.order, q.claims = q.order[1:], q.claims-len(claims)
	return claims
}

// putBack undoes [claimQueue.next], but for the group's turn.
func (q *claimQueue) putBack(claims []queuedClaim) {
	q.mu.Lock()
	defer q.mu.Unlock()
	id := claims[0].Shelf.Group
	q.byGroup[id], q.claims = append(claims, q.byGroup[id]...), q.claims+len(claims)
}

func (q *claimQueue) done(id group.ID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.byGroup[id]) > 0 {
		q.order = append(q.order, id)
	} else if delete(q.byGroup, id); len(q.byGroup) == 0 {
		q.order, q.byGroup = nil, nil // A map never shrinks.
	}
}

// writers returns how many may be at work.
func (q *claimQueue) writers() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Until(q.paidAt) > floodAfter && q.claims < maxQueuedClaims*3/4 {
		return 1
	}
	return writeClaimsTask.Limit
}

func (q *claimQueue) groups() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.order)
}

func (s *Service) acceptClaims(_ context.Context, _ rpc.Caller, claims hostClaims) (rpc.None, error) {
	if !s.claims.add(claims) {
		return rpc.None{}, rpc.Errorf(rpc.Busy, "too many seats are waiting to be written")
	}
	s.startWritingClaims()
	return rpc.None{}, nil
}

// startWritingClaims keeps enough writers running for the groups in the queue.
func (s *Service) startWritingClaims() {
	for writer := range min(s.claims.groups()+s.Tasks.Count(writeClaimsTask), s.claims.writers()) {
		s.Tasks.Start(writeClaimsTask, writer, func(ctx context.Context) error { return s.writeQueuedClaims(ctx, writer) })
	}
}

// writeQueuedClaims stops at the first failure. If etcd was only slow, the claims go back into the queue: they
// may be all of a group's, and second inventories would write them one by one.
func (s *Service) writeQueuedClaims(ctx context.Context, writer int) error {
	for writer < s.claims.writers() {
		claims := s.claims.next()
		if claims == nil {
			break
		}
		err := guard.Do(func() error { return s.writeClaims(ctx, claims) })
		if errors.Is(err, catalog.ErrNoQuorum) {
			s.claims.putBack(claims)
		}
		if s.claims.done(claims[0].Shelf.Group); err != nil && !errors.Is(err, catalog.ErrConflict) {
			return err
		}
	}
	return nil
}

// writeClaims gives one group's seats to those claims that still hold. It is a [catalog.ErrConflict] if none does.
func (s *Service) writeClaims(ctx context.Context, claims []queuedClaim) error {
	// A claim that is dropped keeps its seat vacant until all others are written, and its host may have joined only a moment ago.
	if slices.ContainsFunc(claims, s.isAheadOfMirror) {
		if err := s.Catalog.Sync(ctx); err != nil {
			return err
		}
	}
	_, err := s.Catalog.UpdateGroup(ctx, claims[0].Shelf.Group, func(rec *group.Record) error {
		next := rec
		for _, c := range claims {
			next = s.withClaim(next, c)
		}
		if next == rec {
			return catalog.ErrConflict
		}
		*rec = *next
		return nil
	})
	return err
}

func (s *Service) isAheadOfMirror(c queuedClaim) bool {
	_, known := s.Catalog.HostByID(c.host)
	return !known
}

// withClaim returns rec itself if the seat, the packing list or the catalog has changed since the claim was checked.
func (s *Service) withClaim(rec *group.Record, c queuedClaim) *group.Record {
	host, known := s.Catalog.HostByID(c.host)
	if !known || c.generation != s.Catalog.Generation().Number || c.List != rec.Contents.List || seatOf(rec, c.Shelf.Index).Host != group.Vacant {
		return rec
	}
	next, _ := Reconcile(rec, Evidence{
		Host: host, Held: api.Holding{Shelf: c.Shelf, Assigned: true},
		Shelf: &seats.Shown{Label: group.Label{Shelf: c.Shelf, Order: c.Order, Assigned: true}},
	})
	return next
}
