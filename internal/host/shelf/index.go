package shelf

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// maxIndexed is the most slots in the index, which then takes 8 MiB. A typical host has 36,000.
const maxIndexed = 2 << 20

// index says which shelves may have a file, so that a question about a file that the host lacks costs no seek.
// It is in memory alone, and only a hint: every answer is read from the shelf.
type index struct {
	mu      sync.Mutex
	byShelf map[group.ShelfID]*indexedShelf
	slots   int
	counts  map[group.ShelfID]int // of each shelf's slots when it was last read, even if it has changed since
}

type indexedShelf struct {
	complete bool            // if not, the shelf may have any file
	files    []slot.IDPrefix // rising; never changed
}

// forget must be called after a shelf has gained a place, or its file has been replaced.
func (x *index) forget(id group.ShelfID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.forgetLocked(id)
}

func (x *index) forgetLocked(id group.ShelfID) {
	if old := x.byShelf[id]; old != nil {
		x.slots -= len(old.files)
		delete(x.byShelf, id)
	}
}

// begin must be called before a shelf is read. The function that it returns
// indexes what was read, unless the shelf has changed since or the index is full.
func (x *index) begin(id group.ShelfID) (finish func(group.List)) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.byShelf == nil {
		x.byShelf, x.counts = map[group.ShelfID]*indexedShelf{}, map[group.ShelfID]int{}
	}
	entry := cmp.Or(x.byShelf[id], new(indexedShelf))
	x.byShelf[id] = entry
	return func(places group.List) {
		x.mu.Lock()
		defer x.mu.Unlock()
		if x.counts[id] = len(places); x.byShelf[id] != entry || entry.complete || x.slots+len(places) > maxIndexed {
			return
		}
		entry.complete, entry.files = true, make([]slot.IDPrefix, len(places))
		for i, p := range places {
			entry.files[i] = slot.PrefixOf(p.Entry.CID)
		}
		slices.Sort(entry.files)
		x.slots += len(places)
	}
}

// entries returns what the index has of some shelves, which are in order, and forgets all others.
func (x *index) entries(ids []group.ShelfID) map[group.ShelfID]indexedShelf {
	x.mu.Lock()
	defer x.mu.Unlock()
	entries := make(map[group.ShelfID]indexedShelf, len(ids))
	for id, entry := range x.byShelf {
		if _, ok := slices.BinarySearchFunc(ids, id, group.ShelfID.Compare); ok {
			entries[id] = *entry
		} else {
			x.forgetLocked(id)
		}
	}
	return entries
}

// readable returns the shelves that a reader can be served from, in order. That includes the trash.
func (s *Store) readable() []group.ShelfID {
	ids := append(s.space.shelves(), s.InTrash()...)
	slices.SortFunc(ids, group.ShelfID.Compare)
	return slices.Compact(ids)
}

// MayHave returns, in order, the shelves that may have any of some files, whose prefixes must rise. It does not use the disk.
func (s *Store) MayHave(files []slot.IDPrefix) []group.ShelfID {
	ids := s.readable()
	entries := s.index.entries(ids)
	return slices.DeleteFunc(ids, func(id group.ShelfID) bool { return entries[id].complete && !intersect(entries[id].files, files) })
}

// intersect reports whether two sorted lists have a value in common.
func intersect(a, b []slot.IDPrefix) bool {
	if len(a) > len(b) {
		a, b = b, a
	}
	return slices.ContainsFunc(a, func(prefix slot.IDPrefix) bool {
		_, found := slices.BinarySearch(b, prefix)
		return found
	})
}

// Slots returns how many slots the shelves had when [Store.Places] last read each, without the trash.
func (s *Store) Slots() (total int) {
	ids, x := s.space.shelves(), &s.index
	x.mu.Lock()
	defer x.mu.Unlock()
	held := make(map[group.ShelfID]bool, len(ids))
	for _, id := range ids {
		held[id], total = true, total+x.counts[id]
	}
	maps.DeleteFunc(x.counts, func(id group.ShelfID, _ int) bool { return !held[id] && x.byShelf[id] == nil })
	return total
}

// Unindexed returns the shelves that [Store.Places] has not read since they last changed.
func (s *Store) Unindexed() []group.ShelfID {
	ids := s.readable()
	entries := s.index.entries(ids)
	return slices.DeleteFunc(ids, func(id group.ShelfID) bool {
		_, read := entries[id]
		return read
	})
}

// Places returns, by rising offset, the places in the packing list and the log of a shelf, which may be in the
// trash. It indexes them too. It reads no slot, so some may be unfinished or lost, and it leaves out what the disk cannot read.
func (s *Store) Places(id group.ShelfID) group.List {
	finish := s.index.begin(id)
	f, err := s.fs.Open(fileName(id))
	if disk.IsMissing(err) {
		f, err = s.space.trash.open(id)
	}
	if err != nil {
		return nil
	}
	defer f.Close()
	_, places, listErr := readPlaces(f, id)
	l, err := readLog(f)
	if err != nil {
		return places
	}
	places = append(places, l.places().Without(places)...)
	slices.SortStableFunc(places, func(a, b group.Place) int { return cmp.Compare(a.Offset, b.Offset) })
	if listErr == nil && !l.partial {
		finish(places)
	}
	return places
}
