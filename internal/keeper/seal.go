package keeper

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/examine"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

var (
	rollUpChore = &chore{"roll a group up", 32}
	listChore   = &chore{"send a packing list", 1024}
	indexChore  = &chore{"fetch packing lists", 1}
)

// tendGroups moves our groups along: from open to sealed to rolled up.
func (k *Keeper) tendGroups(v *census.View) {
	for id, p := range k.ledger.toTend(v) {
		rec, ok := k.catalog.Group(id)
		switch {
		case !ok:
		case rec.Stage == group.Open && rec.Owner == v.Session && !k.desk.has(id):
			// Its record was written after the store that wanted it gave up.
			k.do(closeChore, id, func(ctx context.Context) error { return k.catalog.Seal(ctx, id) })
		case orphaned(rec, v.Keepers) && orphaned(rec, k.catalog.Keepers()): // its keeper may be newer than v
			// Its keeper has died, and the catalog may have lost its last commits. Those files
			// are listed from the shelves, and mostly have been by the end of a survey.
			if v.Surveyed && v.Ours(id) {
				k.do(closeChore, id, func(ctx context.Context) error { return k.catalog.Seal(ctx, id) })
			}
		case v.Surveying():
			// A seat may be in the wrong hands yet, and a seal would keep it there.
		case rec.Stage == group.Sealed && v.Ours(id) && p.contents == rec.Contents:
			k.rollUp(v, rec, p)
		}
	}
	if !k.catalog.Indexed() {
		k.do(indexChore, nil, k.fetchLists)
	}
}

// orphaned reports whether a group is open, and its keeper's session is over.
func orphaned(rec *group.Record, keepers []catalog.Keeper) bool {
	return rec.Stage == group.Open && !slices.ContainsFunc(keepers, func(k catalog.Keeper) bool { return k.Session == rec.Owner })
}

// rollUp puts a sealed group's packing list on its shelves. Once all n have
// proved it, its entries can leave etcd.
func (k *Keeper) rollUp(v *census.View, rec *group.Record, p *progress) {
	p.mu.Lock()
	defer p.mu.Unlock()
	empty, waiting := rec.Contents.Files == 0, false
	order := sync.OnceValues(func() (wire.SealOrder, error) { return k.sealOrder(rec) })
	for index, seat := range rec.Seats {
		host := v.Host(seat.Host)
		held, ok := holdingOf(rec, seat.Host)
		switch {
		case p.listed[held]:
		case !ok || !host.Reachable():
			delete(p.failing, held)
			waiting = waiting || repair.OwesAny(rec, index) // a shelf that owes nothing can turn up as a stray
		default:
			waiting = true
			// A few lanes to each host, so that one that stalls holds up only its own.
			lane := [2]uint32{uint32(seat.Host), uint32(rec.ID[0] % 8)}
			k.do(listChore, lane, func(ctx context.Context) error {
				return k.noteList(ctx, p, held, k.sendList(ctx, order, rec, held.shelf.Index, host.Record.Peer), empty)
			})
		}
	}
	if !waiting {
		k.do(rollUpChore, rec.ID, func(ctx context.Context) error { return k.catalog.RollUp(ctx, rec.ID, rec.Contents) })
	}
}

// noteList records whether a shelf took its list. One that goes on failing to
// is asked to mend itself, which ends in a move if it will not. But one whose disk
// is full has lost nothing. Its group is rolled up without it, once most of the
// others have the list, and it is sent the list again after each challenge.
func (k *Keeper) noteList(ctx context.Context, p *progress, held holding, err error, optional bool) error {
	if errors.Is(err, errTooSoon) {
		return err
	}
	p.mu.Lock()
	p.listed[held] = err == nil || optional
	if p.failing[held].IsZero() {
		p.failing[held] = time.Now()
	}
	overdue := !p.listed[held] && time.Since(p.failing[held]) > 2*k.deadline.Grace()
	if rec, ok := k.catalog.Group(held.shelf.Group); ok && overdue && wire.CodeOf(err) == wire.Busy {
		p.listed[held], overdue = 2*p.countListed() > rec.Code.N, false
	}
	p.mu.Unlock()
	if overdue {
		return errors.Join(err, k.doubt(ctx, held))
	}
	return err
}

// countListed returns how many shelves the roll-up no longer waits for. The caller holds p.mu.
func (p *progress) countListed() (n int) {
	for _, listed := range p.listed {
		if listed {
			n++
		}
	}
	return n
}

var errNoList = errors.New("this keeper lacks the group's packing list")

// sealOrder signs a sealed group's packing list, for any index.
func (k *Keeper) sealOrder(rec *group.Record) (wire.SealOrder, error) {
	// The mark is read first, so that a longer list always has a later one.
	seal := group.Seal{Mark: k.catalog.Mark(), Group: rec.ID, Contents: rec.Contents}
	list, ok := k.catalog.Places(rec.ID)
	if !ok || list.Contents() != rec.Contents {
		return wire.SealOrder{}, errNoList
	}
	return wire.SealOrder{Seal: identity.Sign(k.cfg.Self, seal), List: list.Encode()}, nil
}

// sealShelf is [Keeper.sendList] for a shelf that shares its order with no other.
func (k *Keeper) sealShelf(ctx context.Context, rec *group.Record, index int, host wire.Peer) error {
	return k.sendList(ctx, func() (wire.SealOrder, error) { return k.sealOrder(rec) }, rec, index, host)
}

// sendList puts the packing list on one shelf, and has it proved. A failure is
// [errTooSoon], and not the host's, if there is a later list than the one in rec.
func (k *Keeper) sendList(ctx context.Context, signed func() (wire.SealOrder, error), rec *group.Record, index int, host wire.Peer) error {
	err := k.putList(ctx, signed, rec, index, host)
	if wire.CodeOf(err) == wire.Conflict && k.overtaken(ctx, host) || err != nil && k.hasGrown(rec.ID, rec.Contents) {
		return errTooSoon
	}
	return err
}

// hasGrown reports whether a sealed group's list is no longer the one that contents sums up.
func (k *Keeper) hasGrown(id group.ID, contents group.Contents) bool {
	rec, ok := k.catalog.Group(id)
	return ok && rec.Contents != contents
}

func (k *Keeper) putList(ctx context.Context, signed func() (wire.SealOrder, error), rec *group.Record, index int, host wire.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, 2*k.deadline.Grace())
	defer cancel()
	order, err := signed()
	if err != nil {
		return err
	}
	order.Index = index
	if _, err := wire.SealShelf.Do(ctx, k.client, host, order); err != nil || rec.Contents.Files == 0 {
		return err
	}
	q := examine.NewQuestion(host, group.ShelfID{Group: rec.ID, Index: index}, nil)
	q.List = &rec.Contents
	a, err := k.examiner.Ask(ctx, k.client, q)
	if err == nil && a.List != judge.Passed {
		err = errors.New("the packing list failed its proof")
	}
	return err
}
