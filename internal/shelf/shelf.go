package shelf

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/merkle"
	"github.com/ferrowood/holdfast/internal/slot"
)

// Shelf is an open shelf. It is safe for concurrent use, and reading from it
// never waits for a writer.
type Shelf struct {
	ID group.ShelfID

	store  *Store
	file   disk.File
	opened uint64 // what handovers read when it was opened
	*shared
}

// shared is what all who have one shelf open have in common.
type shared struct {
	users int // guarded by Store.mu

	// order puts in sequence the changes to the head, the granting of places to
	// writers, and verdicts of damage. It is never held while waiting for a peer.
	order sync.Mutex

	writersMu sync.Mutex
	writers   []*writer

	sizing sync.Mutex // keeps an older measurement from being booked last
	syncer syncer

	handovers handoverCount
}

func (s *Store) share(id group.ShelfID) *shared {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inUse[id] == nil {
		s.inUse[id] = new(shared)
	}
	s.inUse[id].users++
	return s.inUse[id]
}

func (s *Store) unshare(id group.ShelfID, sh *shared) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// A failed sync must be remembered for as long as the file is there.
	if sh.users--; sh.users == 0 && sh.syncer.failure() == nil {
		delete(s.inUse, id)
	}
}

// Close releases the shelf. Slots opened from it can no longer be read.
func (s *Shelf) Close() error {
	s.store.unshare(s.ID, s.shared)
	return s.file.Close()
}

// Scatter advises the disk that this opening is for a few cells here and there.
func (s *Shelf) Scatter() { s.file.Scatter() }

// Head reads the shelf's label and seal.
func (s *Shelf) Head() (Head, error) { return settled(s, s.readHead) }

// settled reads without a lock. What looks damaged may only have been caught
// in the middle of a change, so then it waits for that and looks again.
func settled[T any](s *Shelf, read func() (T, error)) (T, error) {
	v, err := read()
	if errors.Is(err, ErrDamaged) {
		s.order.Lock()
		defer s.order.Unlock()
		v, err = read()
	}
	return v, explain(s.ID, err)
}

// Slot opens the slot at an offset. It checks the slot's header, not its body.
func (s *Shelf) Slot(offset int64) (*slot.Stored, error) {
	return openSlot(servedFile{s}, s.ID, offset)
}

func openSlot(r io.ReaderAt, id group.ShelfID, offset int64) (*slot.Stored, error) {
	if !validOffset(offset) {
		return nil, slot.ErrAbsent
	}
	stored, err := slot.Open(r, headSize+offset)
	if err == nil && stored.Index != id.Index {
		return nil, fmt.Errorf("%w: it has index %d", slot.ErrDamaged, stored.Index)
	}
	return stored, err
}

// verifySlot checks in full that the shelf holds the right slot at a place.
func verifySlot(r io.ReaderAt, id group.ShelfID, place group.Place) error {
	stored, err := openSlot(r, id, place.Offset)
	if err != nil {
		return err
	} else if stored.Entry != place.Entry {
		return fmt.Errorf("%w: it is another file's", slot.ErrDamaged)
	}
	return stored.Verify()
}

// List returns the encoded packing list, checked against the seal, or nil if
// the shelf is not sealed.
func (s *Shelf) List() ([]byte, error) {
	return settled(s, func() ([]byte, error) {
		head, err := s.readHead()
		if err != nil || !head.Sealed() {
			return nil, err
		}
		return readList(s.file, head)
	})
}

func readList(r io.ReaderAt, head Head) ([]byte, error) {
	list := make([]byte, head.list.Length)
	if _, err := r.ReadAt(list, headSize+head.list.Offset); err != nil && !IsLoss(err) {
		return nil, err
	}
	if merkle.Sum(list) != head.Seal.Contents.List {
		return nil, fmt.Errorf("%w: its packing list does not match its seal", ErrDamaged)
	}
	return list, nil
}

// Describe returns the shelf's head and its packing list, or the head alone
// with [ErrDamaged]. For an open shelf it reads all of it, and lists the good
// slots that it finds; the uploads under way then fail, and leave those be.
func (s *Shelf) Describe() (head Head, places group.List, err error) {
	places, err = settled(s, func() (places group.List, err error) {
		head, places, err = readPlaces(s.file, s.ID)
		return places, err
	})
	if err != nil || head.Sealed() {
		return head, places, err
	}
	err = scan(s.file, s.ID, func(p group.Place, good bool) bool {
		if good && !s.store.unproved.has(s.ID, p.Offset) {
			places = append(places, p)
		}
		return len(places) < group.MaxFiles
	})
	return head, s.pin(places), explain(s.ID, err)
}

// readPlaces returns as much of a shelf's head and packing list as there is.
func readPlaces(r io.ReaderAt, id group.ShelfID) (Head, group.List, error) {
	head, err := readHead(r, id)
	if err != nil || !head.Sealed() {
		return head, nil, err
	}
	list, err := readList(r, head)
	if err != nil {
		return head, nil, err
	}
	places, err := group.DecodeList(list)
	return head, places, err
}

// scan finds slots by their headers, until found returns false. It leaps only
// over slots that verify: a cut upload may have left bytes that pose as a
// header, and these must not hide the slots after them.
func scan(f disk.File, id group.ShelfID, found func(p group.Place, good bool) bool) error {
	for offset := int64(0); ; {
		at, err := f.NextData(headSize + offset)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		offset = (at - headSize) / page * page
		step := int64(page)
		stored, err := openSlot(f, id, offset)
		if err == nil {
			place := group.Place{Offset: offset, Entry: stored.Entry}
			if err = stored.Verify(); err == nil {
				step = extentOf(place).Length
			}
			if (err == nil || IsLoss(err)) && !found(place, err == nil) {
				return nil
			}
		}
		if err != nil && !IsLoss(err) {
			return err
		}
		offset += step
	}
}

// measure brings the books up to date with the space that the shelf takes.
func (s *Shelf) measure() {
	s.sizing.Lock()
	defer s.sizing.Unlock()
	if size, err := s.file.Allocated(); err == nil && s.file.Linked() == nil {
		s.store.space.set(s.ID, size)
	}
}
