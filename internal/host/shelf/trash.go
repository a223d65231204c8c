package shelf

import (
	"cmp"
	"errors"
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
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// trashDays is how long a shelf stays in the trash if its room is not needed.
// Through the first of those days it stays even if it is, so that nobody can
// destroy it by sending the host more to store.
const trashDays = 7

// EmptyTrash removes the shelves that have been in the trash for a week and are not useful, and any
// that a lowered limit has no room for. It leaves those that are needed, and saves the ages of all that stay.
func (s *Store) EmptyTrash() error {
	t := s.space.trash
	for removed := true; removed; {
		_, removed = t.removeOldest(trashDays*t.day(), false)
	}
	for s.space.yieldToLoweredLimit() {
	}
	return t.saveAges()
}

// ampleRoom is how many times as much room as the trash could give up a host must have, to do without it.
// Such a host understates its free space by a ninth at most.
const ampleRoom = 8

// TrashMayGo reports whether it matters which shelves in the trash are needed: because one has had its week,
// a lowered limit wants room, or some are past their first day and room is short.
func (s *Store) TrashMayGo() bool { return s.space.wantsTrash() }

func (s *space) wantsTrash() bool {
	onDisk := s.diskFree()
	s.mu.Lock()
	defer s.mu.Unlock()
	trash := s.trash.totals()
	short := s.room(onDisk, trash, forUploads)-s.kept < ampleRoom*trash.dayOld
	return trash.expired || s.loweredBy > 0 || trash.dayOld > 0 && short
}

// Trashed returns how many shelves have gone to the trash within the last day. Those that have been given a label
// since, and so come back, still count until [Store.Untrash]. Otherwise repair would end the alarm for a stolen key.
func (s *Store) Trashed() int { return s.space.trash.totals().recent + s.space.trash.takenOutLately() }

// InTrash returns the shelves in the trash, in order.
func (s *Store) InTrash() []group.ShelfID {
	return slices.Compact(slices.SortedFunc(slices.Values(s.space.trash.shelves()), group.ShelfID.Compare))
}

// HasTrashed reports whether a shelf is in the trash.
func (s *Store) HasTrashed(id group.ShelfID) bool { return s.space.trash.has(id) }

// TrashLacks reports whether it is certain that no copy of a shelf in the trash has a byte at any of some places.
func (s *Store) TrashLacks(id group.ShelfID, places group.List) bool {
	if places.Validate() != nil {
		return false
	}
	mayHaveAny := func(trashed *trashed) bool {
		if !trashed.isShelf(id) {
			return false
		}
		f, err := s.space.trash.openFile(trashed)
		if err != nil {
			return true
		}
		defer f.Close()
		return slices.ContainsFunc(places, func(p group.Place) bool {
			blank, err := isBlank(f, SlotsAt+p.Offset, spanOf(p))
			return !blank || err != nil
		})
	}
	return !slices.ContainsFunc(s.space.trash.oldestFirst(), mayHaveAny)
}

// Overstayed returns how many shelves are past their first day in the trash, and keep their room because they are needed.
func (s *Store) Overstayed() int { return s.space.trash.totals().overstayed }

// TrashedShelf is a shelf in the trash, open for reading. Nothing proves or changes it.
type TrashedShelf struct {
	file  disk.File
	id    group.ShelfID
	slots slots
}

// GetTrashed opens a shelf in the trash, which the caller must close.
func (s *Store) GetTrashed(id group.ShelfID) (*TrashedShelf, error) {
	f, err := s.space.trash.open(id)
	if err != nil {
		return nil, explain(id, err)
	}
	return &TrashedShelf{f, id, slots{f, id.Index, s.keyOf(id).Open}}, nil
}

// Slot is as [Shelf.Slot].
func (s *TrashedShelf) Slot(offset int64) (*slot.Stored, error) { return s.slots.at(offset) }

// Describe returns the shelf's head and its packing list, or the head alone with [ErrDamaged].
// If it fails after an error of the disk, it returns that error too, since the shelf may yet be whole.
func (s *TrashedShelf) Describe() (Head, group.List, error) {
	r := &errorRecorder{file: s.file}
	head, places, err := readPlaces(r, s.id)
	if errors.Is(err, ErrDamaged) {
		err = errors.Join(err, r.broken)
	}
	return head, places, err
}

// errorRecorder keeps the last error of the disk, which the readers of a shelf take for damage.
type errorRecorder struct {
	file   disk.File
	broken error
}

func (r *errorRecorder) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.file.ReadAt(p, offset)
	if disk.IsBroken(err) {
		r.broken = err
	}
	return n, err
}

// Close releases the shelf.
func (s *TrashedShelf) Close() error { return s.file.Close() }

// Untrash brings back every shelf and purged slot in the trash, and returns how many shelves came back or got slots back.
// A group may then have two shelves here: the other must not keep this one out.
func (s *Store) Untrash() (restored int, err error) {
	for _, id := range s.space.trash.shelves() {
		_, unlock := s.lock(id)
		ok, failure := s.restore(id)
		unlock()
		if err = errors.Join(err, explain(id, failure)); ok {
			restored++
		}
	}
	s.transit.Lock()
	defer s.transit.Unlock()
	err = errors.Join(err, s.settleAll())
	for _, f := range s.space.trash.oldestFirst() {
		if f.purged && s.space.trash.counted(f) == 0 {
			ok, failure := s.unpurge(f)
			if err = errors.Join(err, explain(f.id, failure)); ok {
				restored++
			}
		}
	}
	s.space.trash.forgetTakenOut()
	return restored, errors.Join(err, s.fs.Sync())
}

// restore brings a shelf back if it is in the trash, and never replaces a file.
// The caller holds the shelf's order lock. The shelf's next sync covers the name.
func (s *Store) restore(id group.ShelfID) (restored bool, _ error) {
	if !s.space.trash.has(id) {
		return false, nil
	}
	if f, err := s.fs.Open(fileName(id)); err == nil {
		return false, f.Close()
	} else if !disk.IsMissing(err) {
		return false, err
	}
	return s.space.trash.takeOut(id, func(size int64) { s.space.set(id, size) })
}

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

func isTrashName(name string) bool {
	_, inTransit := parseTransitName(name)
	return strings.HasSuffix(name, trashSuffix) || strings.HasSuffix(name, purgedSuffix) || inTransit
}

func (f *trashed) isShelf(id group.ShelfID) bool { return f.id == id && !f.purged }

// beginMove keeps a file from giving up its room until end is called, or if the move then
// has an error, until its week is over. The caller holds the store's transit lock.
func (f *trashed) beginMove(err *error) (end func()) {
	f.moving.Store(true)
	return func() {
		if *err != nil {
			f.failed.Store(true)
		}
		f.moving.Store(false)
	}
}

// awaitsMove reports whether a file keeps its room for a move that is under way, or has failed.
func (f *trashed) awaitsMove(day time.Duration) bool {
	return f.moving.Load() || f.failed.Load() && time.Since(f.since) < trashDays*day
}

func (t *trash) isNeeded(f *trashed) bool { return !f.purged && t.needed(f.id) }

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
	t.add(id, name, size, time.Duration(seconds)*time.Second)
}

// putIn moves a shelf's file to the trash.
func (t *trash) putIn(id group.ShelfID, size int64) error {
	name := trashName(id, 0, trashSuffix)
	if err := t.fs.Rename(fileName(id), name); err != nil {
		return err
	}
	t.add(id, name, size, 0)
	return nil
}

func (t *trash) add(id group.ShelfID, name string, size int64, age time.Duration) *trashed {
	f := &trashed{id: id, purged: path.Ext(name) != trashSuffix, size: size, since: time.Now().Add(-age), name: name, saved: age}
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

// takeOut gives a shelf's file its name back, and has book count its size.
func (t *trash) takeOut(id group.ShelfID, book func(size int64)) (found bool, _ error) {
	t.changing.Lock()
	defer t.changing.Unlock()
	for _, f := range slices.Backward(t.oldestFirst()) {
		if !f.isShelf(id) {
			continue
		}
		err := t.fs.Rename(f.name, fileName(id))
		if err == nil {
			book(f.size)
			t.noteTakenOut(f)
		} else if !disk.IsMissing(err) {
			return false, err
		}
		t.forget(f)
		return err == nil, nil
	}
	return false, nil
}

func (t *trash) noteTakenOut(f *trashed) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.takenOut = append(t.takenOut, f.since)
}

// takenOutLately counts the files that were dropped within a day, and have come back.
func (t *trash) takenOutLately() int {
	dayAgo := time.Now().Add(-t.day())
	t.mu.Lock()
	defer t.mu.Unlock()
	t.takenOut = slices.DeleteFunc(t.takenOut, dayAgo.After)
	return len(t.takenOut)
}

func (t *trash) forgetTakenOut() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.takenOut = nil
}

// giveWay removes a file for the sake of its room: one that is useful only if there is no other.
func (t *trash) giveWay(age time.Duration) (size int64, removed bool) {
	if size, removed = t.removeOldest(age, false); removed {
		return size, true
	}
	return t.removeOldest(age, true)
}

// removeOldest removes the oldest file that has reached an age, is neither needed nor moving, and can be removed.
func (t *trash) removeOldest(age time.Duration, evenUseful bool) (size int64, removed bool) {
	day := t.day()
	t.changing.Lock()
	defer t.changing.Unlock()
	for _, f := range t.oldestFirst() {
		if time.Since(f.since) < age {
			break
		} else if t.isNeeded(f) || f.awaitsMove(day) || !evenUseful && !f.purged && t.useful(f.id) {
			continue
		} else if err := t.fs.Remove(f.name); err == nil || disk.IsMissing(err) {
			t.forget(f)
			return f.size, true
		}
	}
	return 0, false
}

// saveAges renames the files that are a deadline older than their names say. It syncs
// the folder, as an idle host may not for days, and a power cut would bring the old names back.
func (t *trash) saveAges() (err error) {
	t.changing.Lock()
	defer t.changing.Unlock()
	renamed := false
	for _, f := range t.oldestFirst() {
		age := time.Since(f.since)
		if age-f.saved < time.Duration(t.deadline()) {
			continue
		}
		name := trashName(f.id, age, path.Ext(f.name))
		if failure := t.fs.Rename(f.name, name); failure == nil {
			f.name, f.saved, renamed = name, age, true
		} else if disk.IsMissing(failure) {
			t.forget(f) // deleted by hand
		} else {
			err = cmp.Or(err, failure)
		}
	}
	if renamed {
		err = cmp.Or(err, t.fs.Sync())
	}
	return err
}

func (t *trash) day() time.Duration { return t.deadline().Day() }

// trashTotals sums up the trash.
type trashTotals struct {
	bytes       int64
	reclaimable int64 // those of the bytes that are past their first day, and neither needed nor moving
	dayOld      int64 // those that are past their first day, needed or not
	expired     bool  // some file has had its week
	recent      int   // the shelves that are in their first day
	overstayed  int   // the files that are past it, and needed
}

func (t *trash) totals() (sum trashTotals) {
	day := t.day()
	dayAgo := time.Now().Add(-day)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range t.files {
		if !f.since.After(dayAgo) {
			sum.dayOld, sum.expired = sum.dayOld+f.size, sum.expired || time.Since(f.since) >= trashDays*day
		}
		if sum.bytes += f.size; f.since.After(dayAgo) {
			if !f.purged {
				sum.recent++
			}
		} else if t.isNeeded(f) {
			sum.overstayed++
		} else if !f.awaitsMove(day) {
			sum.reclaimable += f.size
		}
	}
	return sum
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
