package shelf

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Trashed returns how many shelves have gone to the trash within the last day, other than by expiry. Those that have been given a label
// since, and so come back, still count until [Store.Untrash]. Keepers ask for the orders when this number changes.
func (s *Store) Trashed() int { return s.space.trash.totals().recent + s.space.trash.takenOutLately() }

// InTrash returns the shelves in the trash, in order.
func (s *Store) InTrash() []group.ShelfID {
	return slices.Compact(slices.SortedFunc(slices.Values(s.space.trash.shelves()), group.ShelfID.Compare))
}

// HasTrashed reports whether a shelf is in the trash.
func (s *Store) HasTrashed(id group.ShelfID) bool { return s.space.trash.has(id) }

// trash holds the files of shelves that were dropped, and of slots that were purged.
//
// A file's age is the time for which the host has run since the drop, by the
// monotonic clock, and is saved in its name. No date is ever read, so a wrong
// one cannot shorten its stay, and a crash can only lengthen it.
type trash struct {
	fs       disk.FS
	deadline func() settings.Deadline
	needed   func(group.ShelfID) bool
	useful   func(group.ShelfID) bool
	recheck  func()

	// changing is held while a file is renamed or removed, which is too slow for mu.
	changing sync.Mutex

	mu       sync.Mutex
	files    []*trashed
	takenOut []time.Time // when each of those that have come back was dropped
}

// trashed is a file in the trash. Its name and saved are guarded by trash.changing.
type trashed struct {
	id     group.ShelfID
	purged bool // It has only some slots of that shelf, which the admin gave up. Nothing reads or needs them.
	// term is the longest of its slots' terms, if it has expired and had no other slot. It then stays only [settings.Deadline.ExpiredStay].
	term   settings.Term
	size   int64
	since  time.Time // when it would have been dropped, had the host run ever since
	name   string
	saved  time.Duration // the age in its name
	moving atomic.Bool   // Its slots are being copied to or from their shelf. To remove it would leave one half moved.
	failed atomic.Bool   // Such a copy has ended in an error, and may be tried again.
}

func trashName(id group.ShelfID, age time.Duration, suffix string) string {
	return freshName(id, fmt.Sprintf(".%d%s", age/time.Second, suffix))
}

// nameAt returns the name that f has at some age. A term comes before the age.
func (f *trashed) nameAt(age time.Duration, suffix string) string {
	if !f.term.IsTemporary() {
		return trashName(f.id, age, suffix)
	}
	return freshName(f.id, fmt.Sprintf(".%v.%d%s", f.term, age/time.Second, suffix))
}

func isTrashName(name string) bool {
	_, inTransit := parseTransitName(name)
	return strings.HasSuffix(name, trashSuffix) || strings.HasSuffix(name, purgedSuffix) || inTransit
}

func (f *trashed) isShelf(id group.ShelfID) bool { return f.id == id && !f.purged }

func parseTrashName(name string) (group.ShelfID, bool) {
	stem, _, _ := strings.Cut(name, ".")
	return parseName(stem + shelfSuffix)
}

// found takes in a file from before the start. A name that gives no age is new.
func (t *trash) found(name string, size int64) {
	parts := strings.Split(strings.TrimSuffix(name, path.Ext(name)), ".")
	id, ok := parseTrashName(name)
	if !ok {
		return // not ours to remove
	}
	seconds, err := strconv.ParseUint(parts[len(parts)-1], 10, 32)
	if err != nil {
		seconds = 0
	}
	f := &trashed{id: id, name: name, size: size}
	if len(parts) == 4 {
		f.term, _ = settings.ParseTerm(parts[2]) // With none it stays longer.
	}
	t.add(f, time.Duration(seconds)*time.Second)
}

// putIn moves a shelf's file to the trash.
func (t *trash) putIn(id group.ShelfID, size int64, term settings.Term) error {
	f := &trashed{id: id, size: size, term: term}
	f.name = f.nameAt(0, trashSuffix)
	if err := t.fs.Rename(fileName(id), f.name); err != nil {
		return err
	}
	t.add(f, 0)
	return nil
}

func (t *trash) add(f *trashed, age time.Duration) *trashed {
	f.purged, f.since, f.saved = path.Ext(f.name) != trashSuffix, time.Now().Add(-age), age
	t.mu.Lock()
	defer t.mu.Unlock()
	t.files = append(t.files, f)
	return f
}

func (t *trash) openFile(f *trashed) (disk.File, error) {
	t.changing.Lock()
	defer t.changing.Unlock()
	return t.fs.Open(f.name)
}

func (t *trash) remove(f *trashed) error {
	t.changing.Lock()
	defer t.changing.Unlock()
	if err := t.fs.Remove(f.name); err != nil && !disk.IsMissing(err) {
		return err
	}
	t.forget(f)
	return nil
}

// open opens the file that [trash.takeOut] would bring back.
func (t *trash) open(id group.ShelfID) (disk.File, error) {
	if !t.has(id) {
		return nil, ErrMissing
	}
	t.changing.Lock()
	defer t.changing.Unlock()
	for _, f := range slices.Backward(t.oldestFirst()) {
		if f.isShelf(id) {
			return t.fs.Open(f.name)
		}
	}
	return nil, ErrMissing
}

func (t *trash) shelves() (ids []group.ShelfID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range t.files {
		if !f.purged {
			ids = append(ids, f.id)
		}
	}
	return ids
}

func (t *trash) has(id group.ShelfID) bool { return slices.Contains(t.shelves(), id) }

func (t *trash) oldestFirst() []*trashed {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.SortedFunc(slices.Values(t.files), func(a, b *trashed) int { return a.since.Compare(b.since) })
}

func (t *trash) forget(f *trashed) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.files = slices.DeleteFunc(t.files, func(other *trashed) bool { return other == f })
}
