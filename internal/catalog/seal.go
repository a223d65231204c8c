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
	t.require(noEntriesSince(rec.ID, seen))

	var added group.List
	for _, p := range slices.SortedStableFunc(slices.Values(extra), group.ByOffset) {
		if !belongs(p, rec) {
			continue
		}
		if i, ok := list.Fit(p); ok {
			list, added = slices.Insert(list, i, p), append(added, p)
		}
	}
	t.putEntries(rec.ID, added)
	rec.Stage, rec.Contents = group.Sealed, list.Contents()
	if change != nil {
		change(rec)
	}
}

// Extend adds files to a group's packing list, and seals the group if it is open.
// plan is given a copy of the record, which it may edit, and the list as it stands.
// It returns the files to add, and is called again if the write loses a race.
//
// A group that was rolled up is sealed again. That puts its list back in etcd, from
// where it reaches every keeper's index and every shelf, as it did the first time.
func (c *Catalog) Extend(ctx context.Context, id group.ID, plan func(*group.Record, group.List) group.List) (added group.List, err error) {
	_, err = c.rewrite(ctx, id, func(t *txn, old, rec *group.Record) error {
		seen := read(c, func(s *state) int64 { return s.revision })
		list, ok := c.Places(id)
		if !ok {
			return fmt.Errorf("this keeper lacks the packing list of group %v: %w", id, ErrConflict)
		}
		if added = plan(rec, list); len(added) == 0 {
			return errDone
		}
		added = slices.SortedFunc(slices.Values(added), group.ByOffset)
		longer := group.List(slices.SortedFunc(slices.Values(slices.Concat(list, added)), group.ByOffset))
		if longer.Validate() != nil || slices.ContainsFunc(added, func(p group.Place) bool { return !belongs(p, rec) }) {
			return fmt.Errorf("extend group %v: the files do not fit its packing list", id)
		}
		t.require(noEntriesSince(id, seen))
		if old.Stage == group.RolledUp {
			t.putEntries(id, longer)
		} else {
			t.putEntries(id, added)
		}
		rec.Stage, rec.Owner, rec.Contents = group.Sealed, 0, longer.Contents()
		return nil
	})
	return added, err
}

// noEntriesSince holds if no file has been committed to a group after a revision.
func noEntriesSince(id group.ID, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(entriesPrefix(id)), "<", revision+1).WithPrefix()
}

// belongs reports whether a place could be in a group's packing list at all.
func belongs(p group.Place, rec *group.Record) bool {
	return p.Entry.Code == rec.Code && p.Validate() == nil
}
