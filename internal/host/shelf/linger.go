package shelf

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// To open and close a shelf is a tenth of a host's work for a small file, and a fast reader wants many files of one
// shelf. So up to maxLingering shelves stay open for lingerTime. To all else, each is just a read that takes so long.
const (
	maxLingering = 16
	lingerTime   = 250 * time.Millisecond
)

// lingering is the shelves that are being kept open. Each has a [sharedFile].
type lingering struct {
	mu      sync.Mutex
	shelves map[group.ShelfID]*Shelf
}

// GetLingering is [Store.Get] for a caller that only reads, and can bear to see the file that was the shelf a moment ago.
func (s *Store) GetLingering(id group.ShelfID) (*Shelf, error) {
	if sh := s.lingering.get(id); sh != nil {
		return sh, nil
	}
	sh, err := s.Get(id)
	if err == nil {
		s.lingering.keep(sh)
	}
	return sh, err
}

func (l *lingering) get(id group.ShelfID) *Shelf {
	l.mu.Lock()
	defer l.mu.Unlock()
	if kept := l.shelves[id]; kept != nil {
		return kept.duplicate()
	}
	return nil
}

func (l *lingering) keep(sh *Shelf) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.shelves) == maxLingering || l.shelves[sh.ID] != nil {
		return
	} else if l.shelves == nil {
		l.shelves = map[group.ShelfID]*Shelf{}
	}
	sh.file = &sharedFile{File: sh.file}
	kept := sh.duplicate()
	l.shelves[kept.ID] = kept
	time.AfterFunc(lingerTime, func() {
		defer kept.Close()
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.shelves, kept.ID)
	})
}

// duplicate returns another handle on a shelf that has a [sharedFile].
func (s *Shelf) duplicate() *Shelf {
	s.file.(*sharedFile).others.Add(1)
	s.store.share(s.ID)
	return new(*s)
}

// sharedFile is closed by the last of its users.
type sharedFile struct {
	disk.File
	others atomic.Int32
}

func (f *sharedFile) Close() error {
	if f.others.Add(-1) >= 0 {
		return nil
	}
	return f.File.Close()
}
