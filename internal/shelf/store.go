// Package shelf is a host's disk: one sparse file for each shelf, which says
// what it is and needs no index. docs/format.md has the layout.
//
// Nothing read from a shelf is cached, and no file stays open between uses, so
// what is deleted or overwritten behind the host's back shows at the next use.
// Callers check signatures. What is on the disk is taken to have been checked,
// so a shelf outlives the revocation of the keeper that ordered it.
package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/slot"
)

var (
	// ErrMissing means that there is no such shelf.
	ErrMissing = errors.New("no such shelf")
	// ErrDamaged means that a shelf's head or packing list cannot be read.
	ErrDamaged = errors.New("the shelf is damaged")
	// ErrFull means that the space limit, or the disk, has no room.
	ErrFull = errors.New("no room left")
	// ErrStale means that an order or a write was overtaken by another.
	ErrStale = errors.New("overtaken")
	// ErrInvalid means that what was offered could never belong on the shelf.
	ErrInvalid = errors.New("does not belong on this shelf")
)

// IsLoss reports whether an error from reading a shelf means that the bytes
// are gone, rather than out of reach for the moment.
func IsLoss(err error) bool {
	for _, loss := range []error{ErrMissing, ErrDamaged, slot.ErrAbsent, slot.ErrDamaged, io.EOF, io.ErrUnexpectedEOF} {
		if errors.Is(err, loss) {
			return true
		}
	}
	return disk.IsBroken(err)
}

// Options configures a [Store].
type Options struct {
	Space int64 // most bytes of disk for shelves and trash; zero for no limit
	// Deadline gives the network's, with which the trash's day and week scale.
	// Nil means the default.
	Deadline func() settings.Deadline
}

// Store is a host's shelves. It is safe for concurrent use.
type Store struct {
	fs    disk.FS
	space *space

	unproved unproved

	mu     sync.Mutex
	inUse  map[group.ShelfID]*shared
	damage map[group.ShelfID]map[int64]bool // by slot offset, or a spot
}

// Open opens the shelves in a folder. It reads none of them, so it is quick
// and no shelf can stop it.
func Open(fsys disk.FS, opts Options) (*Store, error) {
	files, err := fsys.List()
	if err != nil {
		return nil, fmt.Errorf("list shelves: %w", err)
	}
	s := &Store{
		fs:     fsys,
		space:  newSpace(fsys, opts),
		inUse:  map[group.ShelfID]*shared{},
		damage: map[group.ShelfID]map[int64]bool{},
	}
	for name, size := range files {
		if id, ok := parseName(name); ok {
			s.space.set(id, size)
		} else if strings.HasSuffix(name, trashSuffix) {
			s.space.trash.found(name, size)
		} else if strings.HasSuffix(name, disk.TempSuffix) {
			_ = fsys.Remove(name) // If it stays, it only wastes space.
		}
	}
	if over := s.space.used - s.space.limit; over > 0 {
		s.space.reprieve = over + maxSlack
	}
	s.space.lowered = s.space.used+s.space.trash.totals().bytes > s.space.limit
	return s, nil
}

// Shelves returns the shelves now on the disk, in order, and forgets any that
// have vanished from it.
func (s *Store) Shelves() ([]group.ShelfID, error) {
	files, err := s.fs.List()
	if err != nil {
		return nil, fmt.Errorf("list shelves: %w", err)
	}
	for _, id := range s.space.shelves() {
		if _, ok := files[fileName(id)]; !ok {
			s.forgetIfGone(id)
		}
	}
	var ids []group.ShelfID
	for name := range files {
		if id, ok := parseName(name); ok {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, group.ShelfID.Compare)
	return ids, nil
}

// Get opens a shelf, which the caller must close. One whose head is damaged
// still opens, and serves its good slots.
func (s *Store) Get(id group.ShelfID) (*Shelf, error) {
	f, err := s.fs.Open(fileName(id))
	if err != nil {
		return nil, explain(id, err)
	}
	return &Shelf{ID: id, store: s, file: f, shared: s.share(id)}, nil
}

// Create makes an empty shelf, or relabels the one that is there and keeps all
// that it holds. A label older than the present one is [ErrStale]. The shelf
// is on disk when Create returns.
func (s *Store) Create(signed identity.Signed[group.Label]) error { return s.label(signed, false) }

// CreateUnsealed is like [Store.Create], but a later label takes the shelf's seal
// off, in the same write. Its slots stay.
func (s *Store) CreateUnsealed(signed identity.Signed[group.Label]) error {
	return s.label(signed, true)
}

func (s *Store) label(signed identity.Signed[group.Label], unseal bool) error {
	label, err := signed.Peek()
	if err != nil || label.Code.Validate() != nil || label.Shelf.Index < 0 || label.Shelf.Index >= label.Code.N {
		return fmt.Errorf("the label %w", ErrInvalid)
	}
	sh := s.share(label.Shelf)
	defer s.unshare(label.Shelf, sh)
	sh.order.Lock()
	defer sh.order.Unlock()

	old, err := s.Get(label.Shelf)
	if errors.Is(err, ErrMissing) {
		return explain(label.Shelf, s.create(label.Shelf, signed, sh))
	} else if err != nil {
		return err
	}
	defer old.Close()
	return explain(label.Shelf, old.relabel(signed, label, unseal))
}

func (s *Store) create(id group.ShelfID, label identity.Signed[group.Label], sh *shared) error {
	page, err := record{Serial: 1, Label: label}.encode()
	if err != nil {
		return err
	}
	s.forget(id, sh) // It may have had a namesake that was deleted by hand.
	release, err := s.space.reserve(headSize, forSlots)
	if err != nil {
		return err
	}
	defer release()
	err = disk.WriteFile(s.fs, fileName(id), bytes.Repeat(page, headCopies))
	if errors.Is(err, disk.ErrUnsynced) {
		sh.syncer.fail(err)
	} else if err != nil {
		return s.space.noticeFull(err)
	}
	s.space.set(id, headSize)
	return err
}

// Drop moves a shelf to the trash, if it has this very label or has lost its
// head. Any other shelf stays, and that is no error.
func (s *Store) Drop(label group.Label) (dropped bool, err error) {
	sh, err := s.Get(label.Shelf)
	if errors.Is(err, ErrMissing) {
		_ = s.fs.Sync() // A killed process may have left this undone. At worst the shelf comes back.
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer sh.Close()
	sh.order.Lock()
	defer sh.order.Unlock()
	head, err := sh.readHead()
	if err == nil && head.Label != label || errors.Is(err, ErrMissing) {
		return false, nil
	} else if err != nil && !IsLoss(err) {
		return false, explain(sh.ID, err)
	}
	err = sh.discard(toTrash)
	return err == nil, explain(sh.ID, err)
}

// forgetIfGone corrects the books for a shelf that was deleted by hand.
func (s *Store) forgetIfGone(id group.ShelfID) {
	sh := s.share(id)
	defer s.unshare(id, sh)
	sh.order.Lock()
	defer sh.order.Unlock()
	if f, err := s.fs.Open(fileName(id)); err == nil {
		f.Close()
	} else if disk.IsMissing(err) {
		s.forget(id, sh)
	}
}

// forget drops all that is known of a shelf whose file has gone.
func (s *Store) forget(id group.ShelfID, sh *shared) {
	sh.stopWriters(func(*writer) bool { return true })
	sh.syncer.reset()
	s.space.remove(id)
	s.unproved.forgetShelf(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.damage, id)
}

// explain names the shelf in an error, and gives it one of our kinds.
func explain(id group.ShelfID, err error) error {
	switch {
	case err == nil:
		return nil
	case disk.IsMissing(err):
		err = ErrMissing
	case disk.IsFull(err):
		err = fmt.Errorf("%w: %w", ErrFull, err)
	}
	return fmt.Errorf("shelf %s: %w", stem(id), err)
}
