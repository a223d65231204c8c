package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
)

// noteList gives a record the term of its new list, which begins again now. A group that is
// sealed empty keeps the term that it was opened for. It must be called while a write is planned: see [Catalog.ClockAtMost].
func (c *Catalog) noteList(rec *group.Record, list group.List) {
	if len(list) > 0 {
		rec.Term = list.Term()
	}
	if rec.Listed = 0; rec.Term.IsTemporary() {
		rec.Listed = c.ClockAtMost()
	}
}

// Ending returns the ending that a group would get now.
func (c *Catalog) Ending() *group.Ending { return &group.Ending{Untrash: c.Untrash().Name()} }

// HasEnded reports whether a group's temporary files are gone, and no order to untrash has come since. It may still list permanent ones.
func (c *Catalog) HasEnded(rec *group.Record) bool {
	return rec != nil && rec.Ended != nil && read(c, func(s *state) bool { return s.hasEnded(rec) })
}

func (s *state) hasEnded(rec *group.Record) bool {
	return rec != nil && rec.Ended != nil && rec.Ended.Untrash == s.untrash.value.Name()
}

// WithoutEnded returns those of some places on a group's shelves that its end, if it has had one, does not hide.
func (c *Catalog) WithoutEnded(id group.ID, places group.List) group.List {
	if rec, _ := c.Group(id); c.HasEnded(rec) {
		return places.Permanent()
	}
	return places
}

// End empties the record of a group whose term is over, and forgets its spares. It is an [ErrConflict] unless
// the group is due, and this keeper has its list, and every file there has a term that the record's covers.
func (c *Catalog) End(ctx context.Context, id group.ID) error {
	return c.end(ctx, id, func(rec *group.Record) bool {
		list, _ := c.Places(id)
		outlasts := func(p group.Place) bool { return !p.IsTemporary() || !rec.Term.Covers(p.Entry.Term) }
		return rec.IsDue(c.Clock(), time.Now()) && matches(list, rec) && !slices.ContainsFunc(list, outlasts)
	})
}

// MayHaveEndedBefore reports whether this keeper lacks the list of a group that is past its term by the date, in a catalog that has gone back.
func (c *Catalog) MayHaveEndedBefore(rec *group.Record, now time.Time) bool {
	return rec.IsPastTerm(now) && c.Lacks(rec.ID) && c.Generation().BehindMS() != 0
}

// EndForgotten is [Catalog.End] for such a group. The caller has found that nobody has its list, and that it cannot be read.
func (c *Catalog) EndForgotten(ctx context.Context, id group.ID) error {
	return c.end(ctx, id, func(rec *group.Record) bool { return c.MayHaveEndedBefore(rec, time.Now()) })
}

func (c *Catalog) end(ctx context.Context, id group.ID, isOver func(*group.Record) bool) error {
	_, err := c.rewrite(ctx, id, func(t *txn, old, rec *group.Record) error {
		if !isOver(old) {
			return fmt.Errorf("the term of group %v is not over: %w", id, ErrConflict)
		}
		*rec = group.Record{
			ID: id, Code: old.Code, Version: rec.Version, Stage: group.Indexed, Contents: group.List{}.Contents(),
			ChosenBy: old.ChosenBy, Struck: old.Struck, Term: old.Term, Ended: c.Ending(),
		}
		c.noteList(rec, nil)
		c.planSpares(t, id, func(shelves.Table) shelves.Table { return nil })
		return nil
	})
	return err
}

// IsSpent reports whether the record of an ended group has been kept for long enough. Its shelves have left the
// trash by then, unless their hosts were away: see [group.Record.IsPastTerm] for how those are known.
func (c *Catalog) IsSpent(rec *group.Record) bool { return c.partSpent(rec) >= 1 }

// IsHalfSpent reports whether a shelf that is still there should have the record kept, by [Catalog.KeepEnded].
func (c *Catalog) IsHalfSpent(rec *group.Record) bool { return c.partSpent(rec) >= 0.5 }

// partSpent returns how much of its time an ended record has had, or zero for one that is not to be deleted.
func (c *Catalog) partSpent(rec *group.Record) float64 {
	if !c.HasEnded(rec) || rec.Contents.Files > 0 || !rec.Term.IsTemporary() {
		return 0
	}
	return c.Clock().Sub(rec.Listed).Seconds() / max(rec.Term.Duration(), 2*time.Duration(c.opts.Deadline)).Seconds()
}

// KeepEnded gives a record that is half spent its whole time again.
func (c *Catalog) KeepEnded(ctx context.Context, id group.ID) error {
	_, err := c.rewrite(ctx, id, func(_ *txn, old, rec *group.Record) error {
		if !c.IsHalfSpent(old) {
			return errDone
		}
		c.noteList(rec, nil)
		return nil
	})
	return err
}

// Delete takes a group that is spent out of the catalog, or is an [ErrConflict].
func (c *Catalog) Delete(ctx context.Context, id group.ID) error {
	return c.transact(ctx, func(t *txn, _ uint64) error {
		old := c.group(id)
		if old.value == nil {
			return nil
		} else if !c.IsSpent(old.value) {
			return fmt.Errorf("the record of group %v is still needed: %w", id, ErrConflict)
		}
		t.require(stillAt(groupKey(id), old.revision))
		t.do(clientv3.OpDelete(groupKey(id)), clientv3.OpDelete(sparesKey(id)), put(kindDeleted, id))
		return nil
	})
}

// Reopen removes an ending that an order to untrash has voided. The group then has a whole term for its files to come back.
func (c *Catalog) Reopen(ctx context.Context, id group.ID) error {
	_, err := c.rewrite(ctx, id, func(_ *txn, old, rec *group.Record) error {
		if old.Ended == nil || c.HasEnded(old) {
			return errDone
		}
		rec.Ended = nil
		c.noteList(rec, nil)
		return nil
	})
	return err
}

// RecoverTerm has a group that lists no file last for at least a term, which one of its shelves has shown. That is only a host's word,
// so a longer term replaces it, and voids an end that has come meanwhile.
func (c *Catalog) RecoverTerm(ctx context.Context, id group.ID, term settings.Term) (*group.Record, error) {
	return c.rewrite(ctx, id, func(_ *txn, old, rec *group.Record) error {
		if list, _ := c.Places(id); len(list) > 0 || old.Contents.Files > 0 || old.Term.IsTemporary() && old.Term.Covers(term) {
			return errDone
		}
		rec.Term, rec.Ended = term, nil
		c.noteList(rec, nil)
		return nil
	})
}

// deleteGroup leaves a gap among the groups, which the next new one fills.
func (s *state) deleteGroup(id group.ID) {
	at, known := s.position[id]
	if !known {
		return
	}
	s.replaceGroup(at, versioned[*group.Record]{value: &noRecord})
	s.entries.drop(id)
	delete(s.position, id)
	s.gaps = append(s.gaps, at)
}

// leastDeadRows is the fewest that are worth a compaction. They take half a megabyte.
const leastDeadRows = group.MaxFiles / 2

// compactIndex frees the rows of groups that have ended, once they are half of all.
func (c *Catalog) compactIndex(ctx context.Context) {
	if rows, files := c.index.Rows(), c.Totals().Files; rows-files < max(files, leastDeadRows) {
		return
	}
	if err := c.index.Compact(ctx, c.mayNeedList, &c.applying); ctx.Err() == nil {
		c.report(&c.health.compact, "compact the index", err)
	}
}

// mayNeedList keeps the list of an unknown group while the catalog may yet recover that. It would otherwise be fetched again.
func (c *Catalog) mayNeedList(id group.ID) bool {
	if rec, known := c.Group(id); known {
		return rec.Contents.Files > 0 || rec.Stage == group.Open
	}
	return !c.Generation().HasWord()
}
