package shelf

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Shelf is an open shelf. It is safe for concurrent use, and reading from it
// never waits for a writer.
type Shelf struct {
	ID group.ShelfID

	key          slot.Key
	store        *Store
	file         disk.File
	opened       uint64 // the handover count when the shelf was opened
	copiesAtOpen uint64
	bytesRead    *atomic.Int64 // nil unless [Shelf.CountReads] was called
	*shared
}

// shared is the state of a shelf that all its open [Shelf] values share.
type shared struct {
	users int // guarded by Store.mu

	// order serialises changes to the head, the granting of places to writers, and the recording of damage. It
	// is never held while waiting for a peer.
	order sync.Mutex

	writersMu sync.Mutex
	writers   []*writer

	logMu    sync.Mutex
	placeLog *placeLog // nil until it is needed
	recent   recent

	wholeness wholeness

	sizing sync.Mutex // keeps an older measurement from being recorded last
	syncer syncer

	overwriting sync.Mutex // a shelf has one [batch] at a time

	handovers handoverCount
	copies    atomic.Uint64 // rises before and after the shelf is written again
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
	if sh.users--; sh.users > 0 || sh.recent.filling.Load() {
		return
	}
	if sh.syncer.used() {
		sh.forgetLog() // The log is large. The syncer's state must stay for as long as the file does.
	} else {
		delete(s.inUse, id)
	}
}

// Close releases the shelf. Slots opened from it can no longer be read.
func (s *Shelf) Close() error {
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

// Head reads the shelf's label and seal.
func (s *Shelf) Head() (Head, error) { return settled(s, s.readHead) }

// settled calls read without a lock. If the result looks damaged, it may have been read in the middle of a
// change, so settled reads again under the lock.
func settled[T any](s *Shelf, read func() (T, error)) (T, error) {
	v, err := read()
	if errors.Is(err, ErrDamaged) {
		s.order.Lock()
		defer s.order.Unlock()
		v, err = read()
	}
	return v, explain(s.ID, err)
}

// Slot opens the slot at an offset, for reading. It checks the slot's header, not its
// body. For a proof, use [Shelf.Keep].
func (s *Shelf) Slot(offset int64) (*slot.Stored, error) {
	return s.openPlanned(s.slotsIn(servedFile{s}), offset)
}

// SlotForShares is [Shelf.Slot] by [slot.Key.OpenForShares].
func (s *Shelf) SlotForShares(offset int64) (*slot.Stored, error) {
	return s.openPlanned(slots{servedFile{s}, s.ID.Index, s.key.OpenForShares}, offset)
}

// CountReads has the bytes that are read for slots added to total. Call it before any other use of s.
func (s *Shelf) CountReads(total *atomic.Int64) { s.bytesRead = total }

// Lacks reports whether the disk shows, with no error of its own, that no whole slot begins at an offset.
func (s *Shelf) Lacks(offset int64) bool {
	r := &errorRecorder{file: s.file}
	stored, err := s.slotsIn(r).at(offset)
	if err == nil {
		err = s.slotsIn(r).verify(group.Place{Offset: offset, Entry: stored.Entry})
	}
	return IsLoss(err) && r.broken == nil
}

// slots opens the slots of one shelf's file.
type slots struct {
	file  io.ReaderAt
	index int
	open  func(io.ReaderAt, int64) (*slot.Stored, error)
}

// slotsIn finds only what this host has written.
func (s *Shelf) slotsIn(r io.ReaderAt) slots { return slots{r, s.ID.Index, s.key.Open} }

func (ss slots) at(offset int64) (*slot.Stored, error) {
	if !validOffset(offset) {
		return nil, slot.ErrAbsent
	}
	stored, err := ss.open(ss.file, SlotsAt+offset)
	if err == nil && stored.Index != ss.index {
		return nil, fmt.Errorf("%w: it has index %d", slot.ErrDamaged, stored.Index)
	}
	return stored, err
}

var errOtherFile = fmt.Errorf("%w: it is another file's", slot.ErrDamaged)

// verify checks in full that the right slot is at a place.
func (ss slots) verify(place group.Place) error {
	stored, err := ss.at(place.Offset)
	if err != nil {
		return err
	} else if stored.Entry != place.Entry {
		return errOtherFile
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
	list := make([]byte, head.Seal.Contents.ListSize())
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
// slots that are whole, up to [group.MaxFiles].
func (s *Shelf) Describe() (head Head, places group.List, err error) {
	places, err = settled(s, func() (places group.List, err error) {
		head, places, err = readPlaces(s.file, s.ID)
		return places, err
	})
	if err != nil || head.Sealed() {
		return head, places, err
	}
	if places, err = s.scan(unreadableAnywhere); err == nil {
		places, err = s.keptOf(places)
	}
	if err == nil {
		places, err = s.wholeOf(places)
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
	places, unknown, err := head.Seal.Contents.ReadList(list)
	head.UnknownRows = unknown
	return head, places, err
}

// checkUnderstood is [ErrUnknownVersion] if the head or any row of the packing list is of a
// later version. The host cannot then tell which slots it keeps, so it may free none.
func (s *Shelf) checkUnderstood() error {
	if err := s.linked(); err != nil {
		return err
	}
	head, _, err := readPlaces(s.file, s.ID)
	if head.UnknownRows > 0 {
		return ErrUnknownVersion
	} else if errors.Is(err, ErrDamaged) && !errors.Is(err, ErrUnknownVersion) {
		return nil
	}
	return err
}

// measure updates the space accounts with the disk that the shelf takes.
func (s *Shelf) measure() {
	s.sizing.Lock()
	defer s.sizing.Unlock()
	if size, err := s.file.Allocated(); err == nil && s.file.Linked() == nil {
		s.store.space.set(s.ID, size)
	}
}

// holding runs f under a lock, which is freed even if f panics.
func holding(lock sync.Locker, f func()) {
	lock.Lock()
	defer lock.Unlock()
	f()
}
