package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/group"
)

// Seal fixes a group's packing list: exactly its committed entries, and those
// of extra, found on its shelves, that lie clear of them. change, if not nil,
// edits the sealed record in the same write. A group that is sealed already is
// returned as it is.
func (c *Catalog) Seal(ctx context.Context, id group.ID, extra group.List, change func(*group.Record)) (*group.Record, error) {
	return c.seal(ctx, id, extra, change, func(*group.Record) error { return nil })
}

// SealOwned seals a group with its committed entries alone. Those are known to
// be all only while its owner's session lives, as none outlasts a loss of
// writes; otherwise it is an [ErrConflict].
func (c *Catalog) SealOwned(ctx context.Context, id group.ID) error {
	var owner uint64 // as first seen, since sealing may take the group from it
	_, err := c.seal(ctx, id, nil, nil, func(old *group.Record) error {
		owner = cmp.Or(owner, old.Owner)
		if !slices.ContainsFunc(c.Keepers(), func(k Keeper) bool { return k.Session == owner }) {
			return fmt.Errorf("group %v has lost its keeper: %w", id, ErrConflict)
		}
		return nil
	})
	return err
}

// SealWithin is [Catalog.SealOwned] for a group that has lost its owner, but
// was opened in the generation given, which must still be the present one.
func (c *Catalog) SealWithin(ctx context.Context, id group.ID, generation uint64) error {
	_, err := c.seal(ctx, id, nil, nil, func(*group.Record) error {
		if c.Generation().Number != generation {
			return fmt.Errorf("a new generation has begun: %w", ErrConflict)
		}
		return nil
	})
	return err
}

func (c *Catalog) seal(ctx context.Context, id group.ID, extra group.List, change func(*group.Record), allow func(*group.Record) error) (*group.Record, error) {
	// A seal loses to any commit that gets in first, and a busy group always has
	// one on its way. So after a few lost races, take the group from its owner.
	const races = 3
	for attempts := 0; ; {
		rec, err := c.rewrite(ctx, id, func(t *txn, old, rec *group.Record) error {
			if old.Stage != group.Open {
				return errDone
			} else if err := allow(old); err != nil {
				return err
			}
			rec.Owner = 0
			if attempts++; attempts <= races || old.Owner == 0 {
				c.planSeal(t, rec, extra, change)
			}
			return nil
		})
		if err != nil || rec.Stage != group.Open {
			return rec, err
		}
	}
}

func (c *Catalog) planSeal(t *txn, rec *group.Record, extra group.List, change func(*group.Record)) {
	c.mu.RLock()
	list, seen := slices.Clone(c.state.entries.lists[rec.ID]), c.state.revision
	c.mu.RUnlock()
	t.require(clientv3.Compare(clientv3.ModRevision(entriesPrefix(rec.ID)), "<", seen+1).WithPrefix())

	var added group.List
	for _, p := range slices.SortedStableFunc(slices.Values(extra), byOffset) {
		if !belongs(p, rec) {
			continue
		}
		if i, ok := fit(list, p); ok {
			list, added = slices.Insert(list, i, p), append(added, p)
		}
	}
	t.putEntries(rec.ID, added)
	rec.Stage, rec.Contents = group.Sealed, list.Contents()
	if change != nil {
		change(rec)
	}
}

func byOffset(a, b group.Place) int { return cmp.Compare(a.Offset, b.Offset) }

// belongs reports whether a place could be in a group's packing list at all.
func belongs(p group.Place, rec *group.Record) bool {
	return p.Entry.Code == rec.Code && p.Validate() == nil
}
