package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
)

// Group returns a group's record, which the caller must not change.
func (c *Catalog) Group(id group.ID) (*group.Record, bool) {
	rec := c.group(id).value
	return rec, rec != nil
}

func (c *Catalog) group(id group.ID) versioned[*group.Record] {
	return read(c, func(s *state) versioned[*group.Record] { return s.group(id) })
}

// LargestShelf returns the bytes of the largest shelf that any sealed group has had since the catalog was loaded.
func (c *Catalog) LargestShelf() int64 {
	return read(c, func(s *state) int64 { return s.largestShelf })
}

// Groups yields every group once. No lock is held while the loop's body runs.
func (c *Catalog) Groups() iter.Seq[*group.Record] {
	return func(yield func(*group.Record) bool) {
		s := read(c, func(s *state) *state { return s }) // Positions hold only within one state.
		var batch [256]*group.Record                     // To take the lock for each would keep a busy mirror waiting.
		for at, n := 0, len(batch); n == len(batch); at += n {
			n = read(c, func(*state) int {
				some := s.groups[at:min(at+len(batch), len(s.groups))]
				for i, g := range some {
					batch[i] = g.value
				}
				return len(some)
			})
			for rec := range Walk(batch[:n]) {
				if rec != &noRecord && !yield(rec) {
					return
				}
			}
		}
	}
}

// GroupsOf returns the groups in which a host has a seat.
func (c *Catalog) GroupsOf(num group.HostNum) []group.ID { return c.GroupsInto(nil, num) }

// GroupsInto is [Catalog.GroupsOf], but overwrites ids if they have room.
func (c *Catalog) GroupsInto(ids []group.ID, num group.HostNum) []group.ID {
	return read(c, func(s *state) []group.ID {
		ids = slices.Grow(ids[:0], len(s.shelves[num]))[:len(s.shelves[num])]
		for i, at := range s.shelves[num] {
			ids[i] = s.groups[at].value.ID
		}
		return ids
	})
}

// RecordsOf returns the records of those groups, which the caller must not change.
func (c *Catalog) RecordsOf(num group.HostNum) []*group.Record {
	return read(c, func(s *state) []*group.Record {
		records := make([]*group.Record, len(s.shelves[num]))
		for i, at := range s.shelves[num] {
			records[i] = s.groups[at].value
		}
		return records
	})
}

// ShelfCount returns the number of groups in which a host has a seat.
func (c *Catalog) ShelfCount(num group.HostNum) int {
	return read(c, func(s *state) int { return len(s.shelves[num]) })
}

// CreateGroup records a new group as given, but that it notes in rec the term of a list. One that is adopted from
// the shelves already sealed comes with its packing list; an indexed one may
// do without. If the ID is taken by any other record that is not damaged, it is an [ErrConflict].
func (c *Catalog) CreateGroup(ctx context.Context, rec *group.Record, list group.List) error {
	if needed := rec.Stage == group.Sealed && rec.Contents.Files > 0; (needed || len(list) > 0) && !matches(list, rec) {
		return fmt.Errorf("create group %v: the packing list does not match the record", rec.ID)
	}
	err := c.transact(ctx, func(t *txn, _ uint64) error {
		if old, ok := c.Group(rec.ID); ok {
			if bytes.Equal(codec.MustMarshal(old), codec.MustMarshal(rec)) {
				return nil
			}
			return fmt.Errorf("group %v exists already: %w", rec.ID, ErrConflict)
		}
		if t.about = rec.ID; rec.Stage != group.Open {
			c.noteList(rec, list)
		}
		t.require(stillAt(groupKey(rec.ID), read(c, func(s *state) int64 { return s.damaged[groupKey(rec.ID)] })))
		if rec.Stage == group.Sealed {
			t.putEntries(rec.ID, list)
		}
		t.do(put(groupKey(rec.ID), rec))
		return nil
	})
	if err == nil && rec.Stage == group.Indexed && len(list) > 0 {
		return c.AddList(rec.ID, list)
	}
	return err
}

// Rescue records a new sealed group, and returns it. plan is given a copy of another group's record, which it
// may edit, and is called again if the write loses a race. It returns the new group and its list, or nil.
// Both records are written together, so keepers that have found the same files make one group.
func (c *Catalog) Rescue(ctx context.Context, from group.ID, plan func(*group.Record) (*group.Record, group.List)) (made *group.Record, err error) {
	err = c.transact(ctx, func(t *txn, _ uint64) error {
		old := c.group(from)
		if old.value == nil {
			return fmt.Errorf("there is no group %v: %w", from, ErrConflict)
		}
		rec := old.value.Clone()
		rec.Version++
		var list group.List
		if made, list = plan(rec); made == nil {
			return nil
		} else if made.Stage != group.Sealed || !matches(list, made) {
			return fmt.Errorf("create group %v: the packing list does not match the record", made.ID)
		}
		c.noteList(made, list)
		t.require(stillAt(groupKey(from), old.revision))
		t.putEntries(made.ID, list)
		t.do(put(groupKey(made.ID), made), put(groupKey(from), rec))
		return nil
	})
	return made, err
}

func matches(list group.List, rec *group.Record) bool {
	return list.Validate() == nil && list.Contents() == rec.Contents
}

// UpdateGroup applies change to a copy of a group's record, whose Version has
// been raised by one, and does so again if it loses a race. An error from
// change is returned as it is. If one of the unchanged hosts has had a new
// standing or failed read since the caller read it, it is an [ErrConflict]. The rest
// of a host's record has no say, since the host can change that at will.
//
// Only [Catalog.Seal], [Catalog.Extend], [Catalog.Strike] and [Catalog.End] can end a group's open stage or set its contents.
func (c *Catalog) UpdateGroup(ctx context.Context, id group.ID, change func(*group.Record) error, unchanged ...Host) (*group.Record, error) {
	return c.UpdateShelves(ctx, id, change, nil, unchanged...)
}

// UpdateShelves is [Catalog.UpdateGroup] and [Catalog.UpdateSpares] in one write. spares may be nil, and is called after change.
func (c *Catalog) UpdateShelves(
	ctx context.Context, id group.ID, change func(*group.Record) error, spares func(shelves.Table) shelves.Table, unchanged ...Host,
) (*group.Record, error) {
	return c.rewrite(ctx, id, func(t *txn, old, rec *group.Record) error {
		for _, h := range unchanged {
			if now, _ := c.Host(h.Num); now.Peer.ID != h.Peer.ID || now.judged != h.judged {
				return fmt.Errorf("host %d is not as it was: %w", h.Num, ErrConflict)
			}
			t.require(stillAt(standingKey(h.Num), h.judged))
		}
		if err := change(rec); err != nil {
			return err
		}
		if rec.Contents != old.Contents || rec.Stage < old.Stage || old.Stage == group.Open && rec.Stage != group.Open {
			return fmt.Errorf("update group %v: only a seal sets its files", id)
		} else if spares != nil {
			c.planSpares(t, id, spares)
		}
		return nil
	})
}

// MarkIndexed records that every shelf has the packing list, and so lets the
// group's entries leave etcd. It is an [ErrConflict] unless that list is still the
// one that contents sums up.
//
// The list enters this keeper's index first. Were its disk full, no keeper might
// be left that could find the files, or repair them.
func (c *Catalog) MarkIndexed(ctx context.Context, id group.ID, contents group.Contents) error {
	if list, _ := c.Places(id); len(list) > 0 {
		if err := c.AddList(id, list); err != nil {
			return err
		}
	}
	_, err := c.rewrite(ctx, id, func(_ *txn, old, rec *group.Record) error {
		switch {
		case old.Stage == group.Open || old.Contents != contents:
			return fmt.Errorf("group %v is not sealed with that packing list: %w", id, ErrConflict)
		case old.Stage == group.Indexed:
			return errDone
		case contents.Files == 0: // so that no host is kept for it
			rec.Seats, rec.Faults = nil, nil
		}
		rec.Stage = group.Indexed
		return nil
	})
	return err
}

// errDone is how an edit says that the record is fine as it is.
var errDone = errors.New("nothing to write")

// rewrite replaces a group's record with an edited copy, and returns the one
// that stands.
func (c *Catalog) rewrite(ctx context.Context, id group.ID, edit func(t *txn, old, rec *group.Record) error) (*group.Record, error) {
	if _, ok := c.Group(id); !ok {
		if err := c.Sync(ctx); err != nil {
			return nil, err
		}
	}
	var rec *group.Record
	err := c.transact(ctx, func(t *txn, _ uint64) error {
		old := c.group(id)
		if old.value == nil {
			return fmt.Errorf("there is no group %v: %w", id, ErrConflict)
		}
		rec = old.value.Clone()
		rec.Version++
		if err := edit(t, old.value, rec); err == errDone {
			rec = old.value
			return nil
		} else if err != nil {
			return err
		}
		if rec.Stage == group.Indexed && old.value.Stage != group.Indexed {
			t.do(clientv3.OpDelete(entriesPrefix(id), clientv3.WithPrefix()))
		}
		t.about = id
		t.require(stillAt(groupKey(id), old.revision))
		t.do(put(groupKey(id), rec))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return rec, nil
}

// putEntries writes any number of places under one key, since a transaction
// has room for a full packing list but not for a write for each of its files.
func (t *txn) putEntries(id group.ID, places group.List) {
	if len(places) > 0 {
		key := entriesKey(id, places[0].Offset)
		t.do(clientv3.OpPut(key, WithChecksum(key, places.Encode())))
	}
}
