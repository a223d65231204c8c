package shelf

import (
	"errors"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

// Kept returns the slots that the host keeps, by rising offset, whether or not
// the packing list names them. A slot is kept from the moment that the host
// begins to prove it, or has rebuilt it, and stays so if it is damaged later.
// After a restart every whole slot is kept. There may be more than
// [group.MaxFiles].
func (s *Shelf) Kept() (kept group.List, _ error) {
	err := scan(s.file, s.ID, func(p group.Place, _ bool) bool {
		if !s.store.unproved.has(s.ID, p.Offset) {
			kept = append(kept, p)
		}
		return true
	})
	return kept, explain(s.ID, err)
}

// Keep marks the whole slots at some offsets as kept, and ignores other offsets.
// Call it before reading a slot for a proof. It waits for no write or sync.
func (s *Shelf) Keep(offsets ...int64) { s.store.unproved.forget(s.ID, offsets...) }

// Unlisted returns the kept slots that a sealed shelf's packing list omits.
func (s *Shelf) Unlisted() (group.List, error) {
	head, listed, err := readPlaces(s.file, s.ID)
	if err != nil || !head.Sealed() {
		return nil, explain(s.ID, err)
	}
	kept, err := s.Kept()
	return slices.DeleteFunc(kept, func(p group.Place) bool { return names(listed, p) }), err
}

// Unproved reports whether the shelf has uploaded slots that are not kept.
func (s *Shelf) Unproved() bool { return s.store.unproved.any(s.ID) }

// unproved holds the uploaded slots that nobody has challenged. A file is
// acknowledged only once all its hosts have proved it, so these never were.
// Forgetting one costs space at worst, so a restart may.
type unproved struct {
	mu    sync.Mutex
	slots map[group.ShelfID]map[int64]bool
}

// expect notes those of an upload's places that are still empty. It looks under
// the lock, so a proof of what lands there is always noted later.
func (u *unproved) expect(sh *Shelf, places group.List) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.slots == nil {
		u.slots = map[group.ShelfID]map[int64]bool{}
	}
	for _, p := range places {
		if _, err := sh.Slot(p.Offset); !errors.Is(err, slot.ErrAbsent) {
			continue
		}
		if u.slots[sh.ID] == nil {
			u.slots[sh.ID] = map[int64]bool{}
		}
		u.slots[sh.ID][p.Offset] = true
	}
}

func (u *unproved) forget(id group.ShelfID, offsets ...int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, offset := range offsets {
		delete(u.slots[id], offset)
	}
	if len(u.slots[id]) == 0 {
		delete(u.slots, id)
	}
}

func (u *unproved) forgetShelf(id group.ShelfID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.slots, id)
}

func (u *unproved) has(id group.ShelfID, offset int64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.slots[id][offset]
}

func (u *unproved) any(id group.ShelfID) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.slots[id]) > 0
}
