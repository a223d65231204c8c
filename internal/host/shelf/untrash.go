package shelf

import (
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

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
	if !f.term.IsTemporary() {
		t.takenOut = append(t.takenOut, f.since)
	}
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
