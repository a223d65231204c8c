package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxCommits is the most commits in a transaction. Each adds at most two
// writes and three conditions, and etcd allows 128 of either.
const maxCommits = 40

// maxWithSwaps takes its place if any of them swaps a name's head, which adds one more of each.
const maxWithSwaps = 30

// commit is a call of [Catalog.Commit] that waits its turn.
type commit struct {
	rec      *group.Record
	place    group.Place
	operator Operator
	swap     *HeadSwap // nil but for a version that is to be its name's head
	refusal  error
	done     chan error
}

// Operator is who pays for a file.
type Operator struct {
	ID    identity.ID
	Quota int64 // in the bytes of [Cost]; zero for no limit
}

// ErrOverQuota means that a commit would take its operator past its quota.
var ErrOverQuota error = rpc.Errorf(rpc.Denied, "over quota; ask the network's admin for more")

// Commit enters a file in the catalog, and charges it to an operator. It is an
// [ErrConflict] unless the group is open, owned by our session, and still at
// rec's version. Committing the same place again changes nothing and succeeds,
// whatever has become of the group since.
func (c *Catalog) Commit(ctx context.Context, rec *group.Record, place group.Place, operator Operator) error {
	return c.CommitVersion(ctx, rec, place, operator, nil)
}

// CommitAll is [Catalog.CommitVersion] for some places of one group, and returns the outcome of each. They
// take one write to etcd, if they fit. Sent one by one, the first would go alone, and the others wait for it.
func (c *Catalog) CommitAll(ctx context.Context, rec *group.Record, places group.List, operator Operator, swap *HeadSwap) []error {
	requests := make([]*commit, len(places))
	for i, place := range places {
		if !belongs(place, rec) || place.Entry.Term != rec.Term {
			return slices.Repeat([]error{fmt.Errorf("file %v has no valid place in group %v", place.Entry.CID, rec.ID)}, len(places))
		}
		requests[i] = &commit{rec: rec, place: place, operator: operator, swap: swap, done: make(chan error, 1)}
	}
	errs := make([]error, len(places))
	for i, request := range requests {
		if i == 0 {
			errs[i] = submit(ctx, c.commits, requests, request.done)
		} else {
			errs[i] = await(ctx, request.done)
		}
	}
	return errs
}

func (c *Catalog) serveCommits(ctx context.Context) {
	for calls := range batches(ctx, c.commits, maxCommits) {
		waiting, most := slices.Concat(calls...), maxCommits
		if slices.ContainsFunc(waiting, (*commit).swaps) {
			most = maxWithSwaps
		}
		for batch := range slices.Chunk(waiting, most) {
			c.commitTogether(ctx, batch)
		}
	}
}

// commitTogether tries once more under a new leader, since a store that fails here sends its slots again and leaves a
// copy. A swap has no second try: had the first got through and the head moved on, it would be told that it had lost.
func (c *Catalog) commitTogether(ctx context.Context, batch []*commit) {
	plan := func(t *txn, session uint64) error {
		c.planCommits(t, session, batch)
		return nil
	}
	err := c.transact(ctx, plan)
	if errors.Is(err, rpctypes.ErrTimeoutDueToLeaderFail) && !slices.ContainsFunc(batch, (*commit).swaps) {
		err = c.transact(ctx, plan)
	}
	for _, request := range batch {
		request.done <- cmp.Or(err, request.refusal)
	}
}

func (c *commit) swaps() bool { return c.swap != nil }

func (c *Catalog) planCommits(t *txn, session uint64, batch []*commit) {
	c.mu.RLock()
	p := commitPlan{
		state:   c.state,
		session: session,
		added:   make(map[group.ID]group.List),
		heads:   make(map[slot.Name]NameHead),
		charged: make(map[Operator]int64),
	}
	for _, request := range batch {
		request.refusal = p.add(request)
	}
	p.write(t, c.opts.Self.ID)
	c.mu.RUnlock()

	// An earlier try may have got through, just before the group moved on.
	for _, request := range batch {
		if request.swap != nil && c.NameHead(request.swap.Name).Version != request.place.Entry.Ref() {
			continue // A version that hosts have kept is listed too, and that swaps no head.
		} else if request.refusal != nil && slices.Contains(c.Find(request.place.Entry.CID), Found{request.rec.ID, request.place}) {
			request.refusal = nil
		}
	}
}

// commitPlan gathers commits into one transaction.
type commitPlan struct {
	state   *state
	session uint64
	added   map[group.ID]group.List
	charged map[Operator]int64
	heads   map[slot.Name]NameHead
}

func (p *commitPlan) add(request *commit) error {
	id, place := request.rec.ID, request.place
	rec := p.state.group(id).value
	if rec == nil || rec.Stage != group.Open || rec.Owner != p.session || rec.Version != request.rec.Version {
		return fmt.Errorf("group %v has moved on: %w", id, ErrConflict)
	}
	if slices.Contains(p.added[id], place) {
		return nil
	}
	committed := p.state.entries.lists[id]
	_, fitsCommitted := committed.Fit(place)
	i, fitsAdded := p.added[id].Fit(place)
	if !fitsCommitted || !fitsAdded || len(committed)+len(p.added[id]) >= group.MaxFiles {
		return fmt.Errorf("group %v has no room at offset %d: %w", id, place.Offset, ErrConflict)
	}
	if op := request.operator; op.Quota > 0 && p.state.used(op.ID)+p.charged[op]+Cost(place.Entry) > op.Quota {
		return ErrOverQuota
	} else if err := p.addSwap(request); err != nil {
		return err
	}
	p.added[id] = slices.Insert(p.added[id], i, place)
	p.charged[request.operator] += Cost(place.Entry)
	return nil
}

// write requires each place to be free, which keeps a retry from being charged
// twice when the first try is still on its way.
func (p *commitPlan) write(t *txn, self identity.ID) {
	for id, places := range p.added {
		t.require(stillAt(groupKey(id), p.state.group(id).revision))
		for _, place := range places {
			t.require(stillAt(entriesKey(id, place.Offset), 0))
			t.putEntries(id, group.List{place})
		}
	}
	p.writeHeads(t)
	for operator, bytes := range p.charged {
		p.state.charge(t, operator.ID, self, bytes, operator.Quota > 0)
	}
}
