package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

var writeClaimsTask = &task.Kind{Name: "write claimed seats", Limit: 768}

// A keeper's queue and writers go by its share of the groups.
const (
	// allClaims are the target's seats, and half as many spares.
	allClaims = 42_000_000
	// maxQueuedClaims take about 350 MB, and are the share of one of four keepers.
	maxQueuedClaims = allClaims / 4
	// allWriters keep etcd at 10,000 writes a second, if each waits 200 ms for its turn, the quorum and the mirror.
	allWriters = 2048
)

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
	byGroup map[group.ID]groupClaims
	claims  int
	keepers int       // that share the groups, as of the last claims
	paidAt  time.Time // when the costs of the claims so far will have run out
}

// groupClaims are the claims that were checked against one packing list of a group.
type groupClaims struct {
	list   slot.Hash
	claims []queuedClaim
}

// queuedClaim is a [seatClaim] in 24 bytes.
type queuedClaim struct {
	by         *claimant
	generation uint64
	order      uint32
	index      uint16
	kind       claimKind
}

// claimant is what the claims of one call have in common.
type claimant struct {
	generation uint64 // of the catalog
	host       identity.ID
}

func (q *claimQueue) room() int { return min(maxQueuedClaims, allClaims/max(1, q.keepers)) }

// add reports false if there is no room. It drops a claim whose list is not that of the group's earlier ones.
func (q *claimQueue) add(claims hostClaims, keepers int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.keepers = keepers; q.claims+len(claims.Seats) > q.room() {
		return false
	} else if q.byGroup == nil {
		q.byGroup = map[group.ID]groupClaims{}
	}
	by := &claimant{claims.Generation, claims.Host}
	for _, c := range claims.Seats {
		g, queued := q.byGroup[c.Shelf.Group]
		if len(g.claims) > 0 && g.list != c.List || c.Shelf.Index != int(uint16(c.Shelf.Index)) {
			continue
		} else if !queued {
			q.order = append(q.order, c.Shelf.Group)
		}
		q.byGroup[c.Shelf.Group] = groupClaims{c.List, append(g.claims, queuedClaim{by, c.Generation, c.Order, uint16(c.Shelf.Index), c.Kind})}
		q.claims++
	}
	cost := max(0, time.Until(q.paidAt)) + time.Duration(len(claims.Seats))*claimCost
	q.paidAt = time.Now().Add(min(cost, maxCost))
	return true
}

// next takes all the claims of the first group, if there is one. The group has no further turn until [claimQueue.done].
func (q *claimQueue) next() (id group.ID, g groupClaims, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.order) == 0 {
		return id, g, false
	}
	id = q.order[0]
	g, q.byGroup[id] = q.byGroup[id], groupClaims{}
	q.order, q.claims = q.order[1:], q.claims-len(g.claims)
	return id, g, true
}

// putBack undoes [claimQueue.next], but for the group's turn.
func (q *claimQueue) putBack(id group.ID, g groupClaims) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if later := q.byGroup[id]; len(later.claims) == 0 || later.list == g.list {
		q.byGroup[id], q.claims = groupClaims{g.list, append(g.claims, later.claims...)}, q.claims+len(g.claims)
	}
}

func (q *claimQueue) done(id group.ID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.byGroup[id].claims) > 0 {
		q.order = append(q.order, id)
	} else if delete(q.byGroup, id); len(q.byGroup) == 0 {
		q.order, q.byGroup = nil, nil // A map never shrinks.
	}
}

// writers returns how many may be at work.
func (q *claimQueue) writers() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Until(q.paidAt) > floodAfter && q.claims < q.room()*9/10 {
		return 1
	}
	return min(writeClaimsTask.Limit, allWriters/max(1, q.keepers))
}

func (q *claimQueue) groups() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.order)
}

func (s *Service) acceptClaims(_ context.Context, _ rpc.Caller, claims hostClaims) (rpc.None, error) {
	if !s.claims.add(claims, len(s.View().Working)) {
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
		id, g, ok := s.claims.next()
		if !ok {
			break
		}
		err := guard.Do(func() error { return s.writeClaims(ctx, id, g) })
		if errors.Is(err, catalog.ErrNoQuorum) {
			s.claims.putBack(id, g)
		}
		if s.claims.done(id); err != nil && !errors.Is(err, catalog.ErrConflict) {
			return err
		}
	}
	return nil
}

// writeClaims gives one group's seats to those claims that still hold, the latest assignments first, and records its spares in the same write.
func (s *Service) writeClaims(ctx context.Context, id group.ID, g groupClaims) error {
	// A claim that is dropped keeps its seat vacant until all others are written, and its host may have joined only a moment ago.
	if slices.ContainsFunc(g.claims, s.isAheadOfMirror) {
		if err := s.Catalog.Sync(ctx); err != nil {
			return err
		}
	}
	slices.SortStableFunc(g.claims, func(a, b queuedClaim) int {
		return cmp.Or(cmp.Compare(b.generation, a.generation), cmp.Compare(b.order, a.order))
	})
	withSpares := func(t shelves.Table) shelves.Table {
		for _, c := range g.claims {
			if host, ok := s.hostOf(c); ok && c.kind == trashed && t.StateOf(int(c.index), host.Num) == 0 {
				t = t.With(int(c.index), host.Num, shelves.Stray)
			}
		}
		return t
	}
	_, err := s.Catalog.UpdateShelves(ctx, id, func(rec *group.Record) error {
		if rec.Contents.List != g.list {
			return catalog.ErrConflict
		}
		next := rec
		for _, c := range g.claims {
			next = s.withClaim(next, c)
		}
		if next == rec {
			return errNoSeatGiven
		}
		*rec = *next
		return nil
	}, withSpares)
	if errors.Is(err, errNoSeatGiven) {
		return s.Catalog.UpdateSpares(ctx, id, withSpares)
	}
	return err
}

var errNoSeatGiven = errors.New("no claim to a seat holds")

func (s *Service) isAheadOfMirror(c queuedClaim) bool {
	_, known := s.Catalog.HostByID(c.by.host)
	return !known
}

// hostOf reports false if the catalog has changed its generation since a claim was checked, or lacks its host.
func (s *Service) hostOf(c queuedClaim) (catalog.Host, bool) {
	host, known := s.Catalog.HostByID(c.by.host)
	return host, known && c.by.generation == s.Catalog.Generation().Number
}

// withClaim returns rec itself if a claim is not to a seat, or if the seat or the catalog has changed since the claim was checked.
func (s *Service) withClaim(rec *group.Record, c queuedClaim) *group.Record {
	shelf := group.ShelfID{Group: rec.ID, Index: int(c.index)}
	seat := seatOf(rec, shelf.Index)
	if c.kind == trashed || seat.Host != group.Vacant || c.kind != sampled && seat.Since != 0 {
		return rec
	}
	host, ok := s.hostOf(c)
	if !ok {
		return rec
	}
	next, _ := Reconcile(rec, Evidence{
		Host: host, Held: api.Holding{Shelf: shelf, Assigned: true},
		Shelf: &seats.Shown{Label: group.Label{Shelf: shelf, Order: c.order, Assigned: true}},
	})
	if c.kind != sampled && next.IndexOf(host.Num) == shelf.Index {
		next.Unproved.Add(shelf.Index)
	}
	return next
}
