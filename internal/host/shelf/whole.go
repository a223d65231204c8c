package shelf

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// wholeness says which of a shelf's slots cannot be torn. A power cut may leave a header
// without all of its body, and such a slot would pass most challenges. So a slot is read
// in full before its first proof, unless this process has seen every change to the shelf
// since it was new or clean.
//
// A shelf is clean while its head says so: from a moment when no slot on it was torn or
// unsynced, until just before the next change to a slot.
type wholeness struct {
	mu    sync.Mutex
	all   bool
	slots map[group.Place]bool // those that have been read in full, unless all is true
	epoch int                  // rises when all this is forgotten, which voids a read that is under way
}

// reset forgets what is known. With all, it is for a shelf that has no slots.
func (w *wholeness) reset(all bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all, w.slots = all, nil
	w.epoch++
}

// knownWhole reports whether all slots are known to be whole, and whether the one at p is.
func (s *Shelf) knownWhole(p group.Place) (all, this bool, epoch int) {
	w := &s.wholeness
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.all {
		head, err := s.readHead()
		w.all = err == nil && head.clean
	}
	return w.all, w.all || w.slots[p], w.epoch
}

func (s *Shelf) allWhole() (all bool, epoch int) {
	all, _, epoch = s.knownWhole(group.Place{})
	return all, epoch
}

// learn runs f, unless what was known has been forgotten since an epoch.
func (w *wholeness) learn(epoch int, f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.epoch == epoch && !w.all {
		f()
	}
}

// readWhole checks the slot at a place in full, and remembers if it passes.
func (s *Shelf) readWhole(r io.ReaderAt, p group.Place) error {
	w := &s.wholeness
	_, epoch := s.allWhole()
	s.Plan(SlotsAt+p.Offset, SlotsAt+p.End())
	if err := s.slotsIn(r).verify(p); err != nil {
		return err
	}
	w.learn(epoch, func() {
		if w.slots == nil {
			w.slots = map[group.Place]bool{}
		}
		w.slots[p] = true
	})
	return nil
}

// ensureWhole is [Shelf.readWhole], unless the slot is known to be whole.
func (s *Shelf) ensureWhole(r io.ReaderAt, p group.Place) error {
	if _, known, _ := s.knownWhole(p); known {
		return nil
	}
	return s.readWhole(r, p)
}

// markDirty returns once the head durably says that the shelf is not clean. It must
// come before any change to a slot, and is given the places that are about to be written. The caller holds s.order.
func (s *Shelf) markDirty(head Head, adding ...group.Place) error {
	otherKinds := head.otherKinds || slices.ContainsFunc(adding, func(p group.Place) bool { return p.Entry.Kind != slot.File })
	if !head.clean && head.copiesMatch && head.otherKinds == otherKinds { // If the copies differ, the newer one may not be durable.
		return nil
	}
	s.allWhole() // Remember in memory that the shelf was clean.
	r := head.next()
	r.Clean, r.OtherKinds = false, otherKinds
	return s.writeHead(head, r)
}

// mayMarkClean reports whether the next head may say that the shelf is clean. Writing
// a head begins with a sync. The caller holds s.order, so no writer can begin.
func (s *Shelf) mayMarkClean() bool {
	if s.hasWriters() { // Check this first: a repair that fails resets wholeness.
		return false
	}
	all, _ := s.allWhole()
	return all
}

// markClean reads the slots that are not known to be whole. If all are, and the shelf is
// sealed, it spares later processes that work.
func (s *Shelf) markClean(r io.ReaderAt) error {
	if all, epoch := s.allWhole(); !all {
		l, err := s.checkedLog()
		if err != nil {
			return nil // The shelf only stays dirty.
		}
		for _, p := range l.places() {
			if err := s.ensureWhole(r, p); err != nil && !errors.Is(err, slot.ErrAbsent) {
				return nil
			}
		}
		s.wholeness.learn(epoch, func() { s.wholeness.all, s.wholeness.slots = true, nil })
	}
	s.order.Lock()
	defer s.order.Unlock()
	head, err := s.readHead()
	if err != nil || head.clean || !head.Sealed() || !s.mayMarkClean() {
		return err
	}
	next := head.next()
	next.Clean = true
	return s.writeHead(head, next)
}
