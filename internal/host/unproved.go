package host

import (
	"errors"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/shelf"
	"github.com/ferrowood/holdfast/internal/slot"
)

// unproved holds the uploaded slots that nobody has challenged. A file is
// acknowledged only once all its hosts have proved it, so these never were, and
// a keeper that takes over their group need not keep them. Forgetting one costs
// space at worst, so a restart may.
type unproved struct {
	mu    sync.Mutex
	slots map[group.ShelfID]map[int64]bool
}

// expect notes those of an upload's places that are still empty. It looks under
// the lock, so a proof of what lands there is always noted later.
func (u *unproved) expect(sh *shelf.Shelf, places group.List) {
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

// leaveOut returns the places that may have been acknowledged.
func (u *unproved) leaveOut(id group.ShelfID, places group.List) group.List {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.DeleteFunc(places, func(p group.Place) bool { return u.slots[id][p.Offset] })
}
