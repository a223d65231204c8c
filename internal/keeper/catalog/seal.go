package catalog

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// Seal ends a group's stores, with exactly its committed entries as its packing list.
// It does nothing to a group that is sealed already.
func (c *Catalog) Seal(ctx context.Context, id group.ID) error {
	// A seal loses to any commit that gets in first, and a busy group always has
	// one on its way. So after a few lost races, take the group from its owner.
	const races = 3
	for attempts := 0; ; {
		rec, err := c.rewrite(ctx, id, func(t *txn, old, rec *group.Record) error {
			if old.Stage != group.Open {
				return errDone
			}
			rec.Owner = 0
			if attempts++; attempts <= races || old.Owner == 0 {
				t.require(noEntriesSince(id, c.Generation().Revision))
				list, _ := c.Places(id)
				rec.Stage, rec.Contents = group.Sealed, list.Contents()
				c.noteList(rec, list)
			}
			return nil
		})
		if err != nil || rec.Stage != group.Open {
			return err
		}
	}
}

// Extend adds files to a group's packing list, and seals the group if it is open.
// plan is given a copy of the record, which it may edit, and the list as it stands.
// It returns the files to add, and is called again if the write loses a race.
//
// A group that was indexed is sealed again. That puts its list back in etcd, from
// where it reaches every keeper's index and every shelf, as it did the first time.
func (c *Catalog) Extend(ctx context.Context, id group.ID, plan func(*group.Record, group.List) group.List) (added group.List, err error) {
	_, err = c.rewrite(ctx, id, func(t *txn, old, rec *group.Record) error {
		seen := c.Generation().Revision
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
		if !c.HasEnded(old) {
			rec.Ended = nil
		} else if slices.ContainsFunc(added, group.Place.IsTemporary) {
			return fmt.Errorf("the term of group %v has ended: %w", id, ErrConflict)
		}
		c.noteList(rec, longer)
		t.require(noEntriesSince(id, seen))
		if old.Stage == group.Indexed {
			t.putEntries(id, longer)
		} else {
			t.putEntries(id, added)
		}
		rec.Stage, rec.Owner, rec.Contents, rec.Checked = group.Sealed, 0, longer.Contents(), false
		return nil
	})
	return added, err
}

// Strike takes files out of a sealed group's packing list. edit brings the rest of the record into line. It is
// an [ErrConflict] unless the list is still the one that contents sums up.
//
// The group is then indexed, since entries leave etcd only all together. Other keepers fetch the list
// from this one, or from the shelves once they have it.
func (c *Catalog) Strike(ctx context.Context, id group.ID, contents group.Contents, files group.List, edit func(*group.Record)) error {
	list, listed := c.Places(id)
	rest := list.Without(files)
	_, err := c.rewrite(ctx, id, func(_ *txn, old, rec *group.Record) error {
		if !listed || old.Stage == group.Open || old.Contents != contents || !matches(list, old) {
			return fmt.Errorf("the packing list of group %v has changed: %w", id, ErrConflict)
		}
		rec.Stage, rec.Contents, rec.Struck = group.Indexed, rest.Contents(), true
		c.noteList(rec, rest)
		edit(rec)
		return nil
	})
	if err != nil || len(rest) == 0 {
		return err
	}
	return c.AddList(id, rest)
}

// noEntriesSince holds if no file has been committed to a group after a revision.
func noEntriesSince(id group.ID, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(entriesPrefix(id)), "<", revision+1).WithPrefix()
}

// belongs reports whether a place could be in a group's packing list at all.
func belongs(p group.Place, rec *group.Record) bool {
	return p.Entry.Code == rec.Code && p.Validate() == nil
}

// ReplaceList gives an indexed group a list that a shelf shows, in place of one that nobody can produce.
// Lists only grow, so it must have no fewer files. It is an [ErrConflict] unless the record still has lost.
// So it is for a group with no seats, whose list is empty: only [Catalog.Extend] gives that files, and seats with them.
func (c *Catalog) ReplaceList(ctx context.Context, id group.ID, lost group.Contents, list group.List) error {
	_, err := c.rewrite(ctx, id, func(_ *txn, old, rec *group.Record) error {
		foreign := func(p group.Place) bool { return !belongs(p, rec) }
		if old.Stage != group.Indexed || len(old.Seats) == 0 || old.Contents != lost || len(list) < lost.Files || list.Validate() != nil || slices.ContainsFunc(list, foreign) {
			return fmt.Errorf("that list cannot replace the one of group %v: %w", id, ErrConflict)
		}
		rec.Contents, rec.Checked = list.Contents(), false
		c.noteList(rec, list)
		return nil
	})
	if err != nil {
		return err
	}
	return c.AddList(id, list)
}
