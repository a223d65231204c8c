package shelf

import (
	"cmp"
	"path"
	"time"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// trashDays is how long a shelf stays in the trash if its room is not needed.
// Through the first of those days it stays even if it is, so that nobody can
// destroy it by sending the host more to store.
const trashDays = 7

// hasStayed reports whether a file has been in the trash for some days. One that has expired has had them all at once.
func (t *trash) hasStayed(f *trashed, days int) bool {
	stay := time.Duration(days) * t.day()
	if f.term.IsTemporary() {
		stay = min(stay, t.deadline().ExpiredStay(f.term))
	}
	return time.Since(f.since) >= stay
}

// EmptyTrash removes the shelves that have been in the trash for a week and are not useful, and any
// that a lowered limit has no room for, or that lie in the room for repairs after their day. It leaves those that are needed, and saves the ages of all that stay.
func (s *Store) EmptyTrash() error {
	t := s.space.trash
	for removed := true; removed; {
		_, removed = t.removeOldest(trashDays, false)
	}
	for s.space.yieldToLoweredLimit() || s.space.yieldToRepairs() {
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
	short := s.room(onDisk, trash, forUploads)-s.keep.Extra < ampleRoom*trash.dayOld
	return trash.expired || s.loweredBy > 0 || trash.dayOld > 0 && short
}

// Overstayed returns how many shelves are past their first day in the trash, and keep their room because they are needed.
func (s *Store) Overstayed() int { return s.space.trash.totals().overstayed }

// Withheld returns the bytes of trash that are past their first day, and would not give way.
func (s *Store) Withheld() int64 {
	trash := s.space.trash.totals()
	return trash.dayOld - trash.reclaimable
}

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
func (t *trash) isUseful(f *trashed) bool { return !f.purged && t.useful(f.id) }

// giveWay removes a file for the sake of its room: one that is useful only if there is no other.
func (t *trash) giveWay(days int) (size int64, removed bool) {
	if size, removed = t.removeOldest(days, false); removed {
		return size, true
	}
	return t.removeOldest(days, true)
}

// removeOldest removes the oldest file that has stayed for some days, is neither needed nor moving, and can be removed.
func (t *trash) removeOldest(days int, evenUseful bool) (size int64, removed bool) {
	day := t.day()
	t.changing.Lock()
	defer t.changing.Unlock()
	for _, f := range t.oldestFirst() {
		if !t.hasStayed(f, days) || t.isNeeded(f) || f.awaitsMove(day) || !evenUseful && t.isUseful(f) {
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
		name := f.nameAt(age, path.Ext(f.name))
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
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range t.files {
		sum.bytes += f.size
		if !t.hasStayed(f, 1) {
			if !f.purged && !f.term.IsTemporary() {
				sum.recent++
			}
			continue
		}
		sum.dayOld += f.size
		sum.expired = sum.expired || t.hasStayed(f, trashDays)
		if t.isNeeded(f) {
			sum.overstayed++
		} else if !f.awaitsMove(day) {
			sum.reclaimable += f.size
		}
	}
	return sum
}
