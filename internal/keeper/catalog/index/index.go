// Package index keeps packing lists on a keeper's disk, and finds files in them.
//
// Nothing in it is rewritten, but [Index.Compact] may copy it all. It has three kinds of file:
//
//	rows     every list's places, end to end, in the order in which they came
//	headers  for each list in turn, its group, its hash and its length
//	*.run    for a stretch of rows, the pointers to them, sorted by content ID
//
// A list's header goes to disk only after its rows, and runs can be made again from rows.
// So a crash forgets the latest lists, but never leaves the index naming one
// that it lacks. All that is read has a checksum, and all can be had again from
// the shelves, so the answer to damage is to start empty and want every list.
package index

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// tailSize is how many of the latest pointers wait in memory, in about 10 MiB.
const tailSize = 1 << 17

var (
	errDamaged = errors.New("bytes do not match their checksum")
	errClosed  = errors.New("the index is closed")
)

// Index is safe for concurrent use. Its owner calls [Index.Flush] and
// [Index.Merge] every so often.
type Index struct {
	fs       disk.FS
	log      *slog.Logger
	rows     rows
	headers  disk.File
	tailSize int
	emptied  chan struct{}
	wipes    atomic.Uint64

	flushing sync.Mutex // taken before adding
	flushed  int64      // bytes of headers

	adding sync.Mutex   // taken before mu. Whoever changes end or tail holds both
	mu     sync.RWMutex // held for reading while files are read
	contents
	wanted map[group.ID]slot.Hash
	err    error // why it takes no more lists
}

// contents is all that an empty index lacks.
type contents struct {
	held      map[group.ID]heldList
	end       position
	unflushed []byte              // headers
	runs      []*run              // oldest first, from row zero on
	tail      map[uint64][]uint32 // the pointers to the rows after those
}

func noContents() contents {
	return contents{held: map[group.ID]heldList{}, tail: map[uint64][]uint32{}}
}

// heldList is the last list that was added for a group.
type heldList struct {
	hash         slot.Hash
	first, files uint32
}

func (l heldList) has(row uint32) bool { return row >= l.first && row-l.first < l.files }

// Found is a file's place in a list that the index holds.
type Found struct {
	Group group.ID
	List  slot.Hash
	Place group.Place
}

// Listed is a group's packing list.
type Listed struct {
	Group group.ID
	List  group.List
}

// Add takes a group's valid packing list, in place of any other.
func (x *Index) Add(id group.ID, list group.List) error { return x.AddAll(Listed{id, list}) }

// AddAll is [Index.Add] for the lists of different groups. It waits for readers only once, and takes all the lists or none.
func (x *Index) AddAll(lists ...Listed) error {
	x.adding.Lock()
	defer x.adding.Unlock()
	headers, err := x.writeRows(lists)
	if err != nil {
		return fmt.Errorf("index the packing list of group %v: %w", lists[0].Group, err)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for i, l := range lists {
		if c := headers[i]; c != nil {
			x.unflushed = c.append(x.unflushed, x.end)
			x.enter(*c, l.List)
		}
		delete(x.wanted, l.Group)
	}
	if len(x.wanted) == 0 {
		x.wanted = map[group.ID]slot.Hash{} // A map never shrinks, and this one may have had a million lists.
	}
	return nil
}

// writeRows puts lists after the last row, and returns their headers: nil for one that is held already. The caller holds x.adding.
func (x *Index) writeRows(lists []Listed) ([]*listHeader, error) {
	headers, next := make([]*listHeader, len(lists)), x.end.rows
	for i, l := range lists {
		encoded := l.List.Encode()
		c := listHeader{group: l.Group, hash: merkle.Sum(encoded), files: uint32(len(l.List))}
		if x.Holds(c.group, c.hash) {
			continue
		} else if x.err != nil {
			return nil, x.err
		} else if next > math.MaxUint32-c.files {
			return nil, errors.New("the index is full")
		} else if err := errors.Join(x.spill(), x.rows.write(next, c.group, encoded)); err != nil {
			return nil, err
		}
		headers[i], next = &c, next+c.files
	}
	return headers, nil
}

// enter takes in the next header, with its list unless a run has the pointers.
func (x *Index) enter(c listHeader, list group.List) {
	for i, p := range list {
		key := keyOf(p.Entry.CID)
		x.tail[key] = append(x.tail[key], x.end.rows+uint32(i))
	}
	x.held[c.group], x.end = heldList{c.hash, x.end.rows, c.files}, c.after(x.end)
}

// Holds reports whether a group's list is here, and has that hash.
func (x *Index) Holds(id group.ID, hash slot.Hash) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	held, ok := x.held[id]
	return ok && held.hash == hash
}

// List returns a group's list, if it is here and has that hash.
func (x *Index) List(id group.ID, hash slot.Hash) (group.List, bool) {
	list, ok, err := x.list(id, hash)
	x.check(err)
	return list, ok && err == nil
}

func (x *Index) list(id group.ID, hash slot.Hash) (_ group.List, ok bool, err error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	held, ok := x.held[id]
	if !ok || held.hash != hash {
		return nil, false, nil
	}
	list, err := x.rows.list(held)
	return list, true, err
}

// Find returns a file's places. A miss is sure only if [Index.Complete] holds
// both before and after, and [Index.Wipes] is the same.
func (x *Index) Find(cid slot.ContentID) []Found {
	found, err := x.find(cid)
	x.check(err)
	return found
}

func (x *Index) find(cid slot.ContentID) (found []Found, err error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	key, numbers := keyOf(cid), make([]uint32, 0, 4)
	for _, r := range x.runs {
		if numbers, err = r.find(numbers, key); err != nil {
			return nil, err
		}
	}
	for _, number := range append(numbers, x.tail[key]...) {
		id, place, err := x.rows.read(number)
		if err != nil {
			return nil, err
		} else if keyOf(place.Entry.CID) != key {
			return nil, fmt.Errorf("row %d is not the one that its pointer was made for", number)
		}
		if held := x.held[id]; place.Entry.CID == cid && held.has(number) {
			found = append(found, Found{id, held.hash, place})
		}
	}
	return found, nil
}

// Want notes that a list is missing, until it is added.
func (x *Index) Want(id group.ID, hash slot.Hash) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.wanted[id] = hash
}

// Unwant undoes [Index.Want].
func (x *Index) Unwant(id group.ID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	delete(x.wanted, id)
}

// WantOnly forgets about the missing lists for which keep returns false.
func (x *Index) WantOnly(keep func(group.ID, slot.Hash) bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	maps.DeleteFunc(x.wanted, func(id group.ID, hash slot.Hash) bool { return !keep(id, hash) })
}

// Wants reports whether a group's list is missing.
func (x *Index) Wants(id group.ID) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	_, wanted := x.wanted[id]
	return wanted
}

// Wanted returns the groups whose lists are missing.
func (x *Index) Wanted() []group.ID {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return slices.Collect(maps.Keys(x.wanted))
}

// Wipes counts the times that damage has emptied the index.
func (x *Index) Wipes() uint64 { return x.wipes.Load() }

// Complete reports whether no list is missing.
func (x *Index) Complete() bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return len(x.wanted) == 0 && x.err == nil
}

// FewWanted is [Index.Wanted], unless over limit lists are missing, or the index takes no more.
func (x *Index) FewWanted(limit int) (_ []group.ID, ok bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if len(x.wanted) > limit || x.err != nil {
		return nil, false
	}
	return slices.Collect(maps.Keys(x.wanted)), true
}
