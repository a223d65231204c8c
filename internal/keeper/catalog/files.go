package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/index"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

// Find returns every place where a file has been committed, as far as this
// keeper knows, oldest first. A miss is sure only after a [Catalog.Sync], and only
// if [Catalog.MissingLists] is empty both before and after.
func (c *Catalog) Find(cid slot.ContentID) []Found {
	// Lists enter the index before they leave memory, so looking in the
	// opposite order cannot miss one that is on the move.
	c.mu.RLock()
	found := c.state.entries.find(cid)
	c.mu.RUnlock()

	for _, in := range c.index.Find(cid) {
		// The list may have grown since, or be from before etcd went back in time.
		if rec, ok := c.Group(in.Group); ok && (rec.Contents.List == in.List || c.lists(in.Group, in.Place)) {
			found = append(found, Found{in.Group, in.Place})
		}
	}
	return OldestFirst(found)
}

// ListedBy returns a revision by which each of some places had been committed. It leaves out later writes where it can:
// witnesses are told at once only of commits, so a change of members may drop any other write unnoticed.
func (c *Catalog) ListedBy(found []Found) (revision int64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, f := range found {
		rec := c.state.group(f.Group)
		if rec.value == nil || rec.value.Stage == group.Open {
			return c.state.listedAt
		}
		revision = max(revision, rec.revision)
	}
	return min(revision, c.state.listedAt)
}

func (c *Catalog) lists(id group.ID, p group.Place) bool {
	list, _ := c.Places(id)
	return list.Has(p)
}

// ListOf is [Catalog.Places] for one record of a group, and false if the list has
// been sealed or has grown since. Only that record says which seats lack which files.
func (c *Catalog) ListOf(rec *group.Record) (group.List, bool) {
	list, ok := c.Places(rec.ID)
	if now, known := c.Group(rec.ID); !ok || !known || now.Contents != rec.Contents {
		return nil, false
	}
	return list, true
}

// Places returns a group's committed files, or false if it is indexed and
// this keeper lacks its list. The caller must not change them.
func (c *Catalog) Places(id group.ID) (group.List, bool) {
	c.mu.RLock()
	rec := c.state.group(id).value
	list := slices.Clone(c.state.entries.lists[id])
	c.mu.RUnlock()

	switch {
	case rec == nil:
		return nil, false
	case rec.Stage != group.Indexed || len(list) == rec.Contents.Files:
		return list, true
	}
	return c.index.List(id, rec.Contents.List)
}

// MissingLists returns the indexed groups whose lists this keeper lacks. They
// are to be fetched from the shelves and given to [Catalog.AddList].
func (c *Catalog) MissingLists() []group.ID { return c.index.Wanted() }

// Lacks reports whether a group is among [Catalog.MissingLists].
func (c *Catalog) Lacks(id group.ID) bool { return c.index.Wants(id) }

// HasAllLists reports whether [Catalog.MissingLists] is empty.
func (c *Catalog) HasAllLists() bool { return c.index.Complete() }

// maxExcused bounds the work of [Catalog.HasListsBut] while an empty index fills.
const maxExcused = 1 << 14

// HasListsBut is [Catalog.HasAllLists], but for the groups that excused accepts.
func (c *Catalog) HasListsBut(excused func(*group.Record) bool) bool {
	missing, ok := c.index.FewWanted(maxExcused)
	return ok && !slices.ContainsFunc(missing, func(id group.ID) bool {
		rec, known := c.Group(id)
		return !known || !excused(rec)
	})
}

// StaysIndexed returns a function that reports whether the index lacks no list, and
// has not been emptied since this call. Only then does a miss mean anything.
func (c *Catalog) StaysIndexed() func() bool {
	wipes := c.index.Wipes()
	return func() bool { return c.HasAllLists() && c.index.Wipes() == wipes }
}

// AddList gives the index a sealed group's packing list, from whatever source:
// it is checked against the group's record. One that the index refuses is kept in memory.
func (c *Catalog) AddList(id group.ID, list group.List) error {
	return c.AddLists(Listed{Group: id, List: list})
}

// Listed is a group's packing list.
type Listed = index.Listed

// AddLists is [Catalog.AddList] for many lists, at the price in locks of one. It goes on after a list that does not match.
func (c *Catalog) AddLists(lists ...Listed) (err error) {
	if len(lists) == 0 {
		return nil
	}
	contents := make([]*group.Contents, len(lists)) // nil for one that is not valid
	for i, l := range lists {
		if l.List.Validate() == nil {
			contents[i] = new(l.List.Contents())
		}
	}
	c.adding.Lock() // so that the mirror waits for one caller, and not for hundreds
	defer c.adding.Unlock()
	c.applying.Lock() // So the state cannot change, and may be read without c.mu.
	defer c.applying.Unlock()
	var matching []Listed
	for i, l := range lists {
		if rec := c.state.group(l.Group).value; rec != nil && contents[i] != nil && rec.Stage != group.Open && rec.Contents == *contents[i] {
			matching = append(matching, l)
		} else {
			err = fmt.Errorf("group %v is not sealed with that packing list: %w", l.Group, ErrConflict)
		}
	}
	if len(matching) == 0 {
		return err
	}
	failure := c.addToIndex(matching...)
	for _, l := range matching {
		if failure != nil && c.awaitsIndex(c.state.group(l.Group).value, l.List) && len(c.state.entries.byFile) <= maxEntries {
			c.mu.Lock()
			c.state.entries.drop(l.Group)
			c.state.entries.add(l.Group, l.List)
			c.mu.Unlock()
		}
	}
	return cmp.Or(failure, err)
}

func (c *Catalog) addToIndex(lists ...Listed) error {
	return c.report(&c.health.add, "add to the index", c.index.AddAll(lists...))
}

// Totals sums up the swarm.
type Totals struct {
	Files  int64
	Bytes  int64           // of the files, before redundancy
	Groups int64           // that have seats
	Seats  int64           // that are held, in groups that have files
	Stored forecast.Stored // its bytes include those of slots that were never committed, and are only kept

	TemporaryBytes int64 // of Bytes, in groups that have a term
	MiscodedSlots  int64 // that have been written off
	// RecoveredSeats counts those of the first k seats that have holders, in the groups that were found on the shelves.
	RecoveredSeats int64
	UnprovedSeats  int64 // see [group.Record.Unproved]
}

// Totals returns the sums over all groups, open or not.
func (c *Catalog) Totals() Totals {
	c.mu.RLock()
	defer c.mu.RUnlock()
	t := c.state.totals
	for id, list := range c.state.entries.lists {
		if rec := c.state.group(id).value; rec != nil && rec.Stage == group.Open {
			t.Files += int64(len(list))
			t.Seats += int64(rec.Code.N)
			t.addBytes(rec, c.state.entries.bytes[id])
			t.Stored = t.Stored.Plus(rec.Code, int64(len(list)*rec.Code.N), c.state.entries.spans[id]*int64(rec.Code.N))
		}
	}
	return t
}

// count adds a record to the totals, or with a negative sign takes it away.
func (t *Totals) count(rec *group.Record, sign int64) {
	if len(rec.Seats) > 0 {
		t.Groups += sign
		t.Stored = t.Stored.Plus(rec.Code, 0, sign*rec.Uncommitted)
	}
	for _, w := range rec.WriteOffs {
		t.MiscodedSlots += sign * int64(w.Slots.Count())
	}
	for i, seat := range rec.Seats {
		if seat.Host != group.Vacant && rec.Contents.Files > 0 {
			if rec.Unproved.Has(i) {
				t.UnprovedSeats += sign
			}
			if t.Seats += sign; rec.RecoveredMS != 0 && i < rec.Code.K {
				t.RecoveredSeats += sign
			}
		}
	}
	t.Files += sign * int64(rec.Contents.Files)
	t.addBytes(rec, sign*rec.Contents.Bytes)
	t.Stored = t.Stored.Plus(rec.Code, sign*int64(rec.Contents.Files*rec.Code.N), sign*rec.Contents.Span*int64(rec.Code.N))
}

func (t *Totals) addBytes(rec *group.Record, bytes int64) {
	if t.Bytes += bytes; rec.Term.IsTemporary() {
		t.TemporaryBytes += bytes
	}
}
