package keeper

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// ledger lists the groups that are not at rest, so that nothing has to walk a
// million records to find them.
type ledger struct {
	mu       sync.Mutex
	unrolled map[group.ID]*progress // open or sealed
	troubled map[group.ID]bool      // with a trouble or a vacant seat
}

// progress is how far this keeper has come in rolling a group up. One chore at
// a time uses it.
type progress struct {
	orphanedAt time.Time
	listed     map[int]group.HostNum // the seats whose holders have proved the list
}

func (l *ledger) init() {
	l.unrolled, l.troubled = map[group.ID]*progress{}, map[group.ID]bool{}
}

// note takes in a group's record from the catalog.
func (l *ledger) note(rec *group.Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if rec.Stage == group.RolledUp {
		delete(l.unrolled, rec.ID)
	} else if l.unrolled[rec.ID] == nil {
		l.unrolled[rec.ID] = &progress{listed: map[int]group.HostNum{}}
	}
	if damaged(rec) || rec.IndexOf(group.Vacant) >= 0 {
		l.troubled[rec.ID] = true
	} else {
		delete(l.troubled, rec.ID)
	}
}

func (l *ledger) unrolledGroups() map[group.ID]*progress {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.unrolled)
}

func (l *ledger) troubledGroups() map[group.ID]bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.troubled)
}

var (
	salvageChore = &chore{"seal an orphaned group", 32}
	rollUpChore  = &chore{"roll a group up", 32}
	indexChore   = &chore{"fetch packing lists", 1}
)

// tendGroups moves our groups along: from open to sealed to rolled up.
func (k *Keeper) tendGroups(v *view) {
	for id, p := range k.ledger.unrolledGroups() {
		rec, ok := k.catalog.Group(id)
		switch {
		case !ok:
		case rec.Stage == group.Open && rec.Owner == v.session && !k.desk.has(id):
			// Its record was written after the store that wanted it gave up.
			k.do(closeChore, id, func(ctx context.Context) error { return k.seal(ctx, id) })
		case !v.ours(id):
		case rec.Stage == group.Open && rec.IndexOf(group.Vacant) >= 0 && !v.sure:
		case orphaned(rec, k.catalog.Keepers()):
			k.do(salvageChore, id, func(ctx context.Context) error { return k.salvage(ctx, rec, p) })
		case rec.Stage == group.Sealed:
			k.do(rollUpChore, id, func(ctx context.Context) error { return k.rollUp(ctx, rec, p) })
		}
	}
	k.do(indexChore, nil, k.fetchLists)
}

// seal closes a group whose keeper is alive, and whose entries are therefore
// all in the catalog.
func (k *Keeper) seal(ctx context.Context, id group.ID) error {
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	_, err := k.catalog.Seal(ctx, id, nil, nil)
	return err
}

// salvage closes a group whose keeper has died. The catalog may have lost its
// last writes along with that keeper, so the shelves are asked what they hold.
func (k *Keeper) salvage(ctx context.Context, rec *group.Record, p *progress) error {
	if p.orphanedAt.IsZero() {
		p.orphanedAt = time.Now()
	}
	found, sealed := k.describeAll(ctx, rec)
	if sealed != nil {
		return k.sealAs(ctx, rec.ID, sealed)
	}
	committed, _ := k.catalog.Places(rec.ID)
	s := repair.Salvaged(rec.Code, committed, found)
	// While k shelves keep the promise, k will answer. If they never do, the
	// group is closed after a day, so that the swarm can be sure of a miss again.
	waited := time.Since(p.orphanedAt)
	if !s.Certain && (len(found) < rec.Code.K || waited < k.deadline.Grace()) && waited < 48*time.Duration(k.deadline) {
		return fmt.Errorf("only %d shelves have answered", len(found))
	}
	_, err := k.catalog.Seal(ctx, rec.ID, s.Extra, func(rec *group.Record) {
		for index := range rec.Seats {
			if holes := s.Holes[index]; holes != nil {
				repair.Doubt(rec, index, holes, time.Now().UnixMilli())
			}
		}
	})
	if err == nil {
		k.log.Info("sealed a dead keeper's group", "group", rec.ID, "committed", len(committed), "salvaged", len(s.Extra))
	}
	return err
}

// sealAs closes a group that the shelves show was sealed once before.
func (k *Keeper) sealAs(ctx context.Context, id group.ID, list group.List) error {
	committed, _ := k.catalog.Places(id)
	_, err := k.catalog.Seal(ctx, id, slices.DeleteFunc(list, func(p group.Place) bool {
		_, ok := committed.At(p.Offset)
		return ok
	}), nil)
	return err
}

// describeAll returns the slots on each of a group's shelves that answers, or
// the packing list, if any of them has a true one.
func (k *Keeper) describeAll(ctx context.Context, rec *group.Record) (found map[int]group.List, sealed group.List) {
	v, found := k.view.Load(), map[int]group.List{}
	var mu sync.Mutex
	each(len(rec.Seats), func(i int) {
		h := v.host(rec.Seats[i].Host)
		if !h.reachable() {
			return
		}
		d, err := k.describe(ctx, h.record.Peer, group.ShelfID{Group: rec.ID, Index: i})
		mu.Lock()
		defer mu.Unlock()
		switch {
		case err == nil && d.sealed:
			sealed = d.places
		case err == nil || wire.CodeOf(err) == wire.NotFound:
			found[i] = d.places
		}
	})
	return found, sealed
}

// rollUp puts a sealed group's packing list on its shelves. Once all n have
// proved it, its entries can leave etcd.
func (k *Keeper) rollUp(ctx context.Context, rec *group.Record, p *progress) error {
	v := k.view.Load()
	var due []int
	for i, seat := range rec.Seats {
		if p.listed[i] != seat.Host && v.host(seat.Host).reachable() && repair.TroubleOf(rec, i).Kind != group.Lost {
			due = append(due, i)
		}
	}
	if len(due) > 0 {
		order, err := k.sealOrder(rec)
		if err != nil {
			return err
		}
		errs := make([]error, len(due))
		each(len(due), func(j int) {
			ctx, cancel := context.WithTimeout(ctx, 2*k.deadline.Grace())
			defer cancel()
			errs[j] = k.sendList(ctx, order, rec, due[j], v.host(rec.Seats[due[j]].Host).record.Peer)
		})
		for j, i := range due {
			if errs[j] == nil {
				p.listed[i] = rec.Seats[i].Host
			}
		}
	}

	if rec.Contents.Files == 0 {
		// Nothing to keep. Shelves that missed the order turn up as strays.
		if _, err := k.catalog.UpdateGroup(ctx, rec.ID, func(rec *group.Record) error {
			rec.Seats, rec.Troubles = nil, nil
			return nil
		}); err != nil {
			return err
		}
	} else {
		for i, seat := range rec.Seats {
			if seat.Host == group.Vacant || p.listed[i] != seat.Host {
				return fmt.Errorf("shelf %d has not proved the packing list", i)
			}
		}
	}
	return k.catalog.RollUp(ctx, rec.ID)
}

var errNoList = errors.New("this keeper lacks the group's packing list")

// sealOrder signs a sealed group's packing list, for any index.
func (k *Keeper) sealOrder(rec *group.Record) (wire.SealOrder, error) {
	list, ok := k.catalog.Places(rec.ID)
	if !ok || list.Contents() != rec.Contents {
		return wire.SealOrder{}, errNoList
	}
	seal := group.Seal{Mark: k.catalog.Mark(), Group: rec.ID, Contents: rec.Contents}
	return wire.SealOrder{Seal: identity.Sign(k.cfg.Self, seal), List: list.Encode()}, nil
}

// sendList puts the packing list on one shelf, and has it proved.
func (k *Keeper) sendList(ctx context.Context, order wire.SealOrder, rec *group.Record, index int, host wire.Peer) error {
	order.Index = index
	if _, err := wire.SealShelf.Do(ctx, k.client, host, order); err != nil || rec.Contents.Files == 0 {
		return err
	}
	q := newQuestion(host, group.ShelfID{Group: rec.ID, Index: index}, nil)
	q.list = &rec.Contents
	a, err := k.prove(ctx, q)
	if err == nil && a.list != judge.Passed {
		err = errors.New("the packing list failed its proof")
	}
	return err
}

var listCall = wire.Call[group.ID, group.List]{Path: "/v1/keepers/list", From: identity.Keeper, Limit: 1 << 20}

func (k *Keeper) list(_ context.Context, _ wire.Caller, id group.ID) (group.List, error) {
	if list, ok := k.catalog.Places(id); ok {
		return list, nil
	}
	return nil, wire.Errorf(wire.NotFound, "%v", errNoList)
}

// fetchLists fills the gaps in our index, left by groups that were rolled up
// while we were away.
func (k *Keeper) fetchLists(ctx context.Context) error {
	const workers = 32
	missing := k.catalog.Unindexed()
	errs := make([]error, min(workers, len(missing)))
	each(len(errs), func(w int) {
		for i := w; i < len(missing) && ctx.Err() == nil; i += workers {
			if !k.fetchList(ctx, missing[i]) {
				errs[w] = fmt.Errorf("nobody has the packing list of group %v", missing[i])
			}
		}
	})
	return errors.Join(errs...)
}

// fetchList needs to trust nobody, as the catalog has the list's hash. Hosts
// are asked before keepers, since there are more of them to share the work.
func (k *Keeper) fetchList(ctx context.Context, id group.ID) bool {
	v := k.view.Load()
	rec, ok := k.catalog.Group(id)
	if !ok {
		return true
	}
	for _, i := range secret.Perm(len(rec.Seats)) {
		if h := v.host(rec.Seats[i].Host); h.standing() == wire.Good {
			d, err := ask(ctx, k, k.patience()/2, wire.Describe, h.record.Peer, group.ShelfID{Group: id, Index: i})
			if err == nil && k.catalog.AddList(id, d.Places) == nil {
				return true
			}
		}
	}
	return slices.ContainsFunc(v.others(), func(keeper wire.Peer) bool {
		list, err := ask(ctx, k, k.patience()/2, listCall, keeper, id)
		return err == nil && k.catalog.AddList(id, list) == nil
	})
}
