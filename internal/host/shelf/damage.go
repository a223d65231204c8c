package shelf

import (
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Damage is recorded by spot, so that a repair clears only what it has put right. A spot is a slot's
// offset, or one of these.
const (
	headSpot = -1 - iota
	listSpot
	syncSpot
)

// Damaged returns the shelves that are known to be damaged, in order. A shelf
// stays among them until it is repaired or dropped.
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
// it. A slot that passes is kept and synced, since a rebuild will count it as made.
// Damage is noted if the shelf is meant to hold that slot.
func (s *Shelf) Check(place group.Place) error {
	if err := s.check(s.file, place); err != nil {
		return err
	}
	stored, err := s.Keep(place.Offset)
	if err == nil && stored.Entry != place.Entry {
		return errOtherFile
	}
	return err
}

func (s *Shelf) check(r io.ReaderAt, place group.Place) error {
	err := s.readWhole(r, place)
	if err == nil {
		s.note(place.Offset, nil)
	} else if IsLoss(err) {
		// The slot may just have been repaired or freed. So check it again under the lock, when neither can
		// happen.
		s.order.Lock()
		defer s.order.Unlock()
		if owed, ok := s.listedAt(place.Offset); ok && owed == place {
			if err = s.slotsIn(s.file).verify(place); IsLoss(err) {
				s.note(place.Offset, err)
			}
		}
	}
	return err
}

// listedAt returns the slot that the shelf is meant to hold at an offset. That is
// known only of a sealed shelf. On an open one, a bad slot may be the remains
// of an upload that was never confirmed.
func (s *Shelf) listedAt(offset int64) (group.Place, bool) {
	places, _ := s.checkMetadata()
	return places.At(offset)
}

// checkMetadata checks the head and the packing list, notes how they are, and returns
// the list. The caller holds s.order.
func (s *Shelf) checkMetadata() (group.List, error) {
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
	places, _, err := head.Seal.Contents.ReadList(list)
	return places, err
}

// Recheck checks the head, the packing list and the slot at an offset, if
// there should be one, and notes any damage. The offset need not be trusted.
func (s *Shelf) Recheck(offset int64) (err error) {
	var places group.List
	holding(&s.order, func() { places, err = s.checkMetadata() })
	if place, ok := places.At(offset); ok {
		err = s.check(s.file, place)
	}
	return explain(s.ID, err)
}

// Scrub reads all that a sealed shelf should hold, and notes any damage. It
// calls pace before each read, and gives up if that fails.
func (s *Shelf) Scrub(pace func(n int) error) error {
	s.measure()
	_, _ = s.checkedLog() // for repairLog. The slots must be read even if this fails.
	var places group.List
	var err error
	holding(&s.order, func() {
		if places, err = s.checkMetadata(); err == nil {
			err = errors.Join(s.repairHead(), s.repairLog())
		}
	})
	for _, place := range places {
		if err := s.check(pacedReader{s.file, pace}, place); err != nil && !IsLoss(err) {
			return explain(s.ID, err)
		}
	}
	if err == nil && len(places) > 0 {
		err = s.markClean(pacedReader{s.file, pace})
	}
	if IsLoss(err) {
		return nil // It has been noted.
	}
	return explain(s.ID, err)
}

// repairHead writes the head again if only one of its copies is good.
func (s *Shelf) repairHead() error {
	head, err := s.readHead()
	if err != nil || head.copiesMatch {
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
