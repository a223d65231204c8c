package shelf

import (
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// lastScrubs remembers each shelf's last scrub. It is not saved, since only a wall clock could age it across a restart.
type lastScrubs struct {
	mu      sync.Mutex
	byShelf map[group.ShelfID]*lastScrub
}

type lastScrub struct {
	began time.Time
	whole []int64 // the offsets of the slots that matched their roots, in order
}

// begin returns the function that records a scrub at its end. That does nothing if the shelf was forgotten meanwhile.
func (l *lastScrubs) begin(id group.ShelfID) (end func(whole []int64)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byShelf == nil {
		l.byShelf = map[group.ShelfID]*lastScrub{}
	}
	if l.byShelf[id] == nil {
		l.byShelf[id] = &lastScrub{}
	}
	last, began := l.byShelf[id], time.Now()
	return func(whole []int64) {
		slices.Sort(whole)
		l.mu.Lock()
		defer l.mu.Unlock()
		*last = lastScrub{began, whole}
	}
}

func (l *lastScrubs) forget(id group.ShelfID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.byShelf, id)
}

// SinceScrub returns how long ago a shelf's last scrub began, if that read all of a slot and found it whole.
func (s *Store) SinceScrub(id group.ShelfID, offset int64) (age time.Duration, known bool) {
	l := &s.scrubs
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.byShelf[id]
	if last == nil {
		return 0, false
	}
	_, known = slices.BinarySearch(last.whole, offset)
	// The monotonic clock stands still while a machine sleeps, and the wall clock may have been put back.
	return max(time.Since(last.began), time.Since(last.began.Round(0))), known
}
