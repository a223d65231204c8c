package keeper

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

var (
	describeChore = &chore{"look over an orphan's shelf", 512}
	salvageChore  = &chore{"seal an orphaned group", 32}
)

// tendOrphan closes an open group whose keeper has died. The catalog may have
// lost its last writes along with that keeper, so the shelves are asked what
// they hold. While it is behind, every keeper asks, to have hints for readers.
func (k *Keeper) tendOrphan(v *census.View, rec *group.Record, p *progress) {
	if !v.Ours(rec.ID) && !v.Generation.Behind {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.orphanedAt.IsZero() {
		p.orphanedAt = time.Now()
	}
	shown := map[int]repair.Shown{}
	for i, seat := range rec.Seats {
		held, host := holding{group.ShelfID{Group: rec.ID, Index: i}, seat}, v.Host(seat.Host)
		if d, ok := p.described[held]; ok {
			shown[i] = d
		} else if host.Reachable() {
			// Once only: the host reads the whole shelf to answer.
			k.do(describeChore, held, func(ctx context.Context) error { return k.lookOver(ctx, p, held, host.Record.Peer) })
		}
	}
	if waited := time.Since(p.orphanedAt); v.Ours(rec.ID) {
		k.do(salvageChore, rec.ID, func(ctx context.Context) error { return k.salvage(ctx, v, rec, shown, waited) })
	}
}

func (k *Keeper) lookOver(ctx context.Context, p *progress, held holding, host wire.Peer) error {
	d, err := k.describe(ctx, host, held.shelf)
	if err != nil && !errors.Is(err, errUnsound) && wire.CodeOf(err) != wire.NotFound {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.described[held] = d
	return nil
}

// salvage seals an orphan, if what its shelves have shown is enough to go by.
func (k *Keeper) salvage(ctx context.Context, v *census.View, rec *group.Record, shown map[int]repair.Shown, waited time.Duration) error {
	found, lostHistory := map[int]group.List{}, false
	for index, d := range shown {
		switch {
		case d.Sealed:
			return k.sealAs(ctx, rec.ID, d.Places)
		case d.Label.Mark.Generation == v.Generation.Number:
			return k.catalog.SealWithin(ctx, rec.ID, v.Generation.Number) // so no write to it was lost
		case d.Label.Mark.Generation != 0 && forgotten(v.Generation, d.Label.Mark):
			lostHistory = true
		}
		found[index] = d.Places
	}
	committed, _ := k.catalog.Places(rec.ID)
	s := repair.Salvaged(rec.Code, committed, found, lostHistory)
	// While k shelves keep the promise, k will answer. Until they do, no miss is
	// sure. Only the leftovers of a group that never had a file are given up on.
	leftovers := len(found) > 0 && len(committed) == 0 && !slices.ContainsFunc(indexes(len(rec.Seats)), func(i int) bool {
		list, heard := found[i]
		return len(list) > 0 || !heard && rec.Seats[i].Host != group.Vacant
	})
	enough := s.Certain || len(found) >= rec.Code.K && waited > k.deadline.Grace() || leftovers && waited > k.deadline.Day()
	if !enough || !v.Sure { // until then, some shelf may yet show that it was sealed
		return nil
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
	_, err := k.catalog.Seal(ctx, id, slices.DeleteFunc(slices.Clone(list), func(p group.Place) bool {
		_, ok := committed.At(p.Offset)
		return ok
	}), nil)
	return err
}

// glimpsed returns where a file has been seen in groups that are yet to be
// salvaged. Readers check what they get, so they need not wait for that.
func (k *Keeper) glimpsed(cid slot.ContentID) (found []catalog.Found) {
	for id, p := range k.ledger.openGroups() {
		p.mu.Lock()
		for _, d := range p.described {
			for _, place := range d.Places {
				if f := (catalog.Found{Group: id, Place: place}); place.Entry.CID == cid && !slices.Contains(found, f) {
					found = append(found, f)
				}
			}
		}
		p.mu.Unlock()
	}
	return found
}

// orphaned reports whether a group is open, and its keeper's session is over.
func orphaned(rec *group.Record, keepers []catalog.Keeper) bool {
	return rec.Stage == group.Open && !slices.ContainsFunc(keepers, func(k catalog.Keeper) bool { return k.Session == rec.Owner })
}
