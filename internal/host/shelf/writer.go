package shelf

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/group"
)

var errStopped = fmt.Errorf("%w: the shelf was sealed or dropped, or the slot was sent again", ErrStale)

// writer is the sole right to write to one place of a shelf. It can be taken
// away at any time, so nobody waits for a peer that has stalled.
type writer struct {
	shelf   *Shelf
	place   group.Place
	rebuild bool // it gives way to no upload
	empty   bool // the place held nothing when it was claimed

	mu       sync.Mutex
	stopped  bool
	begun    bool   // it will change bytes, and has noted that in [recent]
	syncedBy uint64 // the number of a sync that covers all that it wrote, if it has waited for one
}

// claim stops those who write at a place, and returns a new writer for it.
// The caller holds s.order, and must close the writer.
func (s *Shelf) claim(place group.Place, rebuild bool) (*writer, error) {
	if err := s.syncer.failure(); err != nil {
		return nil, err
	}
	s.stopWriters(func(w *writer) bool { return overlap(w.place, place) && (rebuild || !w.rebuild) })
	if s.isWritten(place) {
		return nil, fmt.Errorf("%w: the slot is being rebuilt", ErrStale)
	}
	s.writersMu.Lock()
	defer s.writersMu.Unlock()
	w := &writer{shelf: s, place: place, rebuild: rebuild}
	s.writers = append(s.writers, w)
	return w, nil
}

// stopWriters returns once the writers that match can write no more.
func (sh *shared) stopWriters(match func(*writer) bool) {
	sh.writersMu.Lock()
	defer sh.writersMu.Unlock()
	sh.writers = slices.DeleteFunc(sh.writers, func(w *writer) bool {
		if !match(w) {
			return false
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		w.stop()
		return true
	})
}

func (w *writer) begin() error {
	if w.begun = w.empty || w.rebuild; w.begun {
		w.shelf.recent.begin(w.place, !w.rebuild)
	}
	if w.empty && !w.rebuild {
		w.shelf.note(w.place.Offset, nil) // A check may have met an earlier upload as it was being freed.
	}
	return nil
}

// stop ends the writer's work, after which its slot can be proved. The caller holds w.mu.
func (w *writer) stop() {
	if w.stopped = true; w.begun {
		w.shelf.recent.end(w.place, cmp.Or(w.syncedBy, w.shelf.syncer.begun.Load()+1))
	}
}

// isWritten reports whether anybody is writing to a place.
func (sh *shared) isWritten(place group.Place) bool {
	sh.writersMu.Lock()
	defer sh.writersMu.Unlock()
	return slices.ContainsFunc(sh.writers, func(w *writer) bool { return overlap(w.place, place) })
}

func (sh *shared) hasWriters() bool {
	sh.writersMu.Lock()
	defer sh.writersMu.Unlock()
	return len(sh.writers) > 0
}

// at returns where the writer's place begins in the file.
func (w *writer) at() int64 { return SlotsAt + w.place.Offset }

// do runs f, unless the writer has been stopped.
func (w *writer) do(f func() error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stopped {
		return errStopped
	}
	return f()
}

func (w *writer) WriteAt(p []byte, off int64) (n int, err error) {
	err = w.do(func() error {
		n, err = w.shelf.file.WriteAt(p, off)
		return w.shelf.store.space.noticeFull(err)
	})
	return n, err
}

// StartSync implements [slot.SyncStarter].
func (w *writer) StartSync(off, n int64) { w.shelf.file.StartSync(off, n) }

// confirm syncs, and makes sure that no writer's place was freed meanwhile.
func (s *Shelf) confirm(writers []*writer) error {
	if err := s.sync(); err != nil {
		return err
	}
	for _, w := range writers {
		if err := w.do(w.noteSynced); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) noteSynced() error {
	w.syncedBy = w.shelf.syncer.done.Load()
	return nil
}

func (w *writer) markUnfinished() error {
	_, err := w.WriteAt([]byte(unfinishedMark), w.at())
	return err
}

// erase gives the place's space back, unless its slot is finished and has been
// listed or rebuilt. If it cannot, sealing will.
func (w *writer) erase() {
	_ = w.do(func() error {
		_, err := w.shelf.free(w.place)
		return err
	})
}

func (w *writer) close() { w.shelf.stopWriters(func(o *writer) bool { return o == w }) }
