package shelf

import (
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/group"
)

// Damage is noted by where it is, so that mending clears exactly what it
// mends: at a slot's offset, or at one of these.
const (
	headSpot = -1 - iota
	listSpot
	syncSpot
)

// Damaged returns the shelves that are known to be damaged, in order. A shelf
// stays among them until it is mended or dropped.
func (s *Store) Damaged() []group.ShelfID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.damage), group.ShelfID.Compare)
}

// DamageOn returns the offsets of a shelf's slots that are known to be damaged, in
// order. A negative one stands for some other part of the shelf.
func (s *Store) DamageOn(id group.ShelfID) []int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.damage[id]))
}

// note records what is wrong at a spot: nothing, if err is nil.
func (s *Shelf) note(spot int64, err error) {
	damage := s.store.damage
	s.store.mu.Lock()
	defer s.store.mu.Unlock()
	if err == nil {
		if delete(damage[s.ID], spot); len(damage[s.ID]) == 0 {
			delete(damage, s.ID)
		}
		return
	}
	if damage[s.ID] == nil {
		damage[s.ID] = map[int64]bool{}
	}
	damage[s.ID][spot] = true
}

// keepDamage forgets all damage but that at places, once a shelf is sealed.
func (s *Store) keepDamage(id group.ShelfID, places group.List) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.damage[id], func(spot int64, _ bool) bool {
		_, listed := places.At(spot)
		return !listed
	})
	if len(s.damage[id]) == 0 {
		delete(s.damage, id)
	}
}

// Check verifies the slot at a place in full, and returns what is wrong with
// it. A slot that passes is kept, since a rebuild will count it as made. Damage is
// noted if the shelf is meant to hold that slot.
func (s *Shelf) Check(place group.Place) error {
	if _, err := openPlace(s.file, s.ID, place); err == nil {
		s.Keep(place.Offset)
	}
	return s.check(s.file, place)
}

func (s *Shelf) check(r io.ReaderAt, place group.Place) error {
	err := verifySlot(r, s.ID, place)
	if err == nil {
		s.note(place.Offset, nil)
	} else if IsLoss(err) {
		// The slot may just have been mended or freed: the verdict that counts
		// is the one given while neither can happen.
		s.order.Lock()
		defer s.order.Unlock()
		if owed, ok := s.owed(place.Offset); ok && owed == place {
			if err = verifySlot(s.file, s.ID, place); IsLoss(err) {
				s.note(place.Offset, err)
			}
		}
	}
	return err
}

// owed returns the slot that the shelf is meant to hold at an offset. That is
// known only of a sealed shelf. On an open one, a bad slot may be the remains
// of an upload that was never confirmed.
func (s *Shelf) owed(offset int64) (group.Place, bool) {
	places, _ := s.audit()
	return places.At(offset)
}

// audit checks the head and the packing list, notes how they are, and returns
// the list. The caller holds s.order.
func (s *Shelf) audit() (group.List, error) {
	head, err := s.readHead()
	if err == nil || errors.Is(err, ErrDamaged) {
		s.note(headSpot, err)
	}
	if err != nil || !head.Sealed() {
		return nil, err
	}
	list, err := readList(s.file, head)
	if err == nil || errors.Is(err, ErrDamaged) {
		s.note(listSpot, err)
	}
	if err != nil {
		return nil, err
	}
	return group.DecodeList(list)
}

// Recheck checks the head, the packing list and the slot at an offset, if
// there should be one, and notes any damage. The offset need not be trusted.
func (s *Shelf) Recheck(offset int64) error {
	s.order.Lock()
	places, err := s.audit()
	s.order.Unlock()
	if place, ok := places.At(offset); ok {
		err = s.Check(place)
	}
	return explain(s.ID, err)
}

// Scrub reads all that a sealed shelf should hold, and notes any damage. It
// calls pace before each read, and gives up if that fails.
func (s *Shelf) Scrub(pace func(n int) error) error {
	s.measure()
	s.order.Lock()
	places, err := s.audit()
	if err == nil {
		err = errors.Join(s.mendTwin(), s.mendLog(places))
	}
	s.order.Unlock()
	for _, place := range places {
		if err := s.check(pacedReader{s.file, pace}, place); err != nil && !IsLoss(err) {
			return explain(s.ID, err)
		}
	}
	if IsLoss(err) {
		return nil // It has been noted.
	}
	return explain(s.ID, err)
}

// mendTwin writes the head again if only one of its copies is good.
func (s *Shelf) mendTwin() error {
	head, err := s.readHead()
	if err != nil || head.twin {
		return err
	}
	return s.writeHead(head, head.next())
}

type pacedReader struct {
	file disk.File
	pace func(n int) error
}

func (r pacedReader) ReadAt(p []byte, off int64) (int, error) {
	if err := r.pace(len(p)); err != nil {
		return 0, err
	}
	return r.file.ReadAt(p, off)
}
