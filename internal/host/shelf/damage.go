package shelf

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Damage is recorded by spot, so that a repair clears only what it has put right. A spot is a slot's
// offset, or one of these.
const (
	headSpot = -1 - iota
	listSpot
	syncSpot
)

// fault is the damage at one spot.
type fault struct {
	entry slot.Entry // of the slot, if the spot is one
	// unlisted damage is not reported. It may be the remains of an upload that was never
	// confirmed, and only a sealed shelf knows which slots it is meant to hold.
	unlisted bool
}

var errKnownDamage = fmt.Errorf("an earlier check failed: %w", slot.ErrDamaged)

// Damaged returns the shelves that are known to be damaged, in order. A shelf
// stays among them until it is repaired or dropped.
func (s *Store) Damaged() []group.ShelfID {
	s.mu.Lock()
	defer s.mu.Unlock()
	ids := slices.SortedFunc(maps.Keys(s.damage), group.ShelfID.Compare)
	return slices.DeleteFunc(ids, func(id group.ShelfID) bool { return !anyListed(s.damage[id]) })
}

func anyListed(faults map[int64]fault) bool {
	for _, f := range faults {
		if !f.unlisted {
			return true
		}
	}
	return false
}

// DamageOn returns the offsets of a shelf's slots that are known to be damaged, in
// order. A negative one stands for some other part of the shelf.
func (s *Store) DamageOn(id group.ShelfID) []int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.damage[id])), func(spot int64) bool { return s.damage[id][spot].unlisted })
}

// knownDamage returns an error if the slot at a place has failed a check, and
// has neither passed one nor been repaired since.
func (s *Shelf) knownDamage(p group.Place) error {
	s.store.mu.Lock()
	defer s.store.mu.Unlock()
	if f, ok := s.store.damage[s.ID][p.Offset]; ok && f.entry == p.Entry {
		return errKnownDamage
	}
	return nil
}

// note records what is wrong at a spot: nothing, if err is nil.
func (s *Shelf) note(spot int64, err error) {
	if err != nil {
		s.noteFault(spot, fault{})
		return
	}
	damage := s.store.damage
	s.store.mu.Lock()
	defer s.store.mu.Unlock()
	if delete(damage[s.ID], spot); len(damage[s.ID]) == 0 {
		delete(damage, s.ID)
	}
}

func (s *Shelf) noteFault(spot int64, f fault) {
	damage := s.store.damage
	s.store.mu.Lock()
	defer s.store.mu.Unlock()
	if damage[s.ID] == nil {
		damage[s.ID] = map[int64]fault{}
	}
	damage[s.ID][spot] = f
}

// keepDamage forgets all damage but that of slots, once a shelf is sealed with some list.
func (s *Store) keepDamage(id group.ShelfID, listed group.List) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for spot, f := range s.damage[id] {
		f.unlisted = !listed.Has(group.Place{Offset: spot, Entry: f.entry})
		if s.damage[id][spot] = f; spot < 0 {
			delete(s.damage[id], spot)
		}
	}
	if len(s.damage[id]) == 0 {
		delete(s.damage, id)
	}
}

// Check verifies the slot at a place in full, and returns what is wrong with
// it. A slot that passes is kept and synced, since a rebuild will count it as made.
// Damage is noted, and reported if the shelf is meant to hold that slot.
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

// CheckAt verifies in full whichever slot is at an offset, unless it is known to be
// damaged, and notes the outcome. It reads the shelf through what wrap makes of it.
func (s *Shelf) CheckAt(offset int64, wrap func(io.ReaderAt) io.ReaderAt) error {
	r := wrap(servedFile{s})
	stored, err := s.slotsIn(r).at(offset)
	if err != nil {
		return err
	}
	return s.checkUnlessDamaged(r, group.Place{Offset: offset, Entry: stored.Entry})
}

// checkUnlessDamaged keeps a popular file with a bad cell from being read whole for each reader.
func (s *Shelf) checkUnlessDamaged(r io.ReaderAt, place group.Place) error {
	if err := s.knownDamage(place); err != nil {
		return err
	}
	return s.check(r, place)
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
		list, _ := s.checkMetadata()
		err = s.slotsIn(s.file).verify(place)
		there := !errors.Is(err, slot.ErrAbsent) && !errors.Is(err, errOtherFile)
		if listed := list.Has(place); IsLoss(err) && (listed || there) {
			s.noteFault(place.Offset, fault{place.Entry, !listed})
		}
	}
	return err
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
// there is or should be one, and notes any damage. The offset need not be trusted.
func (s *Shelf) Recheck(offset int64) (err error) {
	var places group.List
	holding(&s.order, func() { places, err = s.checkMetadata() })
	if place, ok := places.At(offset); ok {
		err = s.checkUnlessDamaged(s.file, place)
	} else if stored, absent := s.slotsIn(s.file).at(offset); absent == nil {
		err = cmp.Or(err, s.checkUnlessDamaged(s.file, group.Place{Offset: offset, Entry: stored.Entry}))
	}
	return explain(s.ID, err)
}

// Scrub reads all that a sealed shelf should hold, or that an open one does, and notes any damage. It
// calls pace before each read, and gives up if that fails.
func (s *Shelf) Scrub(pace func(n int) error) error {
	ended := s.store.scrubs.begin(s.ID)
	s.measure()
	l, logErr := s.checkedLog() // for repairLog. The slots must be read even if this fails.
	var places group.List
	var err error
	holding(&s.order, func() {
		if places, err = s.checkMetadata(); err == nil {
			err = errors.Join(s.repairHead(), s.repairLog())
		}
	})
	if head, headErr := s.Head(); headErr == nil && !head.Sealed() && logErr == nil {
		places = l.places()
	}
	s.Plan(SlotsAt, SlotsAt+maxOffset)
	var whole []int64
	for _, place := range places {
		if err := s.check(pacedReader{s.file, pace}, place); err == nil {
			whole = append(whole, place.Offset)
		} else if !IsLoss(err) {
			return explain(s.ID, err)
		}
	}
	ended(whole)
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
