package shelf

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/merkle"
	"github.com/ferrowood/holdfast/internal/slot"
)

// Shelf is an open shelf. It is safe for concurrent use, and reading from it
// never waits for a writer.
type Shelf struct {
	ID group.ShelfID

	store        *Store
	file         disk.File
	opened       uint64 // what handovers read when it was opened
	copiesAtOpen uint64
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

	logMu    sync.Mutex
	placeLog *placeLog // nil until it is needed
	unproved unproved

	sizing sync.Mutex // keeps an older measurement from being booked last
	syncer syncer

	handovers handoverCount
	copies    atomic.Uint64 // rises before and after a copy takes the file's place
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
	if sh.users--; sh.users == 0 && sh.syncer.failure() == nil && !sh.unproved.filling.Load() {
		delete(s.inUse, id)
	}
}

// Close releases the shelf. Slots opened from it can no longer be read.
func (s *Shelf) Close() error {
	s.unproved.closed(s)
	s.store.unshare(s.ID, s.shared)
	return s.file.Close()
}

// linked fails once s is no longer the file under the shelf's name. If a copy has
// taken its place then nothing is lost, and the caller need only try again.
func (s *Shelf) linked() error {
	err := s.file.Linked()
	if disk.IsMissing(err) && s.copies.Load() != s.copiesAtOpen {
		return ErrBusy
	}
	return err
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
	stored, err := slot.Open(r, SlotsAt+offset)
	if err == nil && stored.Index != id.Index {
		return nil, fmt.Errorf("%w: it has index %d", slot.ErrDamaged, stored.Index)
	}
	return stored, err
}

// openPlace opens the slot at a place, if its header is that file's.
func openPlace(r io.ReaderAt, id group.ShelfID, place group.Place) (*slot.Stored, error) {
	stored, err := openSlot(r, id, place.Offset)
	if err == nil && stored.Entry != place.Entry {
		return nil, fmt.Errorf("%w: it is another file's", slot.ErrDamaged)
	}
	return stored, err
}

// verifySlot checks in full that the shelf holds the right slot at a place.
func verifySlot(r io.ReaderAt, id group.ShelfID, place group.Place) error {
	stored, err := openPlace(r, id, place)
	if err != nil {
		return err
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
	list := make([]byte, head.Seal.Contents.Files*group.PlaceSize)
	if _, err := r.ReadAt(list, listAt(head.list)); err != nil && !IsLoss(err) {
		return nil, err
	}
	if merkle.Sum(list) != head.Seal.Contents.List {
		return nil, fmt.Errorf("%w: its packing list does not match its seal", ErrDamaged)
	}
	return list, nil
}

// Describe returns the shelf's head and its packing list, or the head alone
// with [ErrDamaged]. For an open shelf it reads all of it, and lists the kept
// slots of its log that are whole, up to [group.MaxFiles].
func (s *Shelf) Describe() (head Head, places group.List, err error) {
	places, err = settled(s, func() (places group.List, err error) {
		head, places, err = readPlaces(s.file, s.ID)
		return places, err
	})
	if err != nil || head.Sealed() {
		return head, places, err
	}
	l, err := s.log()
	if err == nil {
		places, err = s.keptOf(l.places())
	}
	if err == nil {
		places, err = s.wholeOf(s.file, places)
	}
	return head, places[:min(len(places), group.MaxFiles)], explain(s.ID, err)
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

// measure brings the books up to date with the space that the shelf takes.
func (s *Shelf) measure() {
	s.sizing.Lock()
	defer s.sizing.Unlock()
	if size, err := s.file.Allocated(); err == nil && s.file.Linked() == nil {
		s.store.space.set(s.ID, size)
	}
}
