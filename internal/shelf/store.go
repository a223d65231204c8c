// Package shelf is a host's disk: one sparse file for each shelf, which says
// what it is and needs no index. docs/format.md has the layout.
//
// A host keeps what it has proved or rebuilt. No packing list, upload or rebuild
// frees or overwrites such a slot, or any bytes that the host cannot account for.
// All freeing goes through [Shelf.free], and all writing through [Shelf.makeWay].
//
// No slot, head or list is cached, and no file stays open between uses, so what is
// deleted or overwritten behind the host's back shows at the next use.
// Callers check signatures. What is on the disk is taken to have been checked,
// so a shelf outlives the revocation of the keeper that ordered it.
package shelf

import (
	"bytes"
	"cmp"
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
	// ErrBusy means that the shelf is being handed over, or has just been copied.
	ErrBusy = errors.New("the shelf is being handed over")
	// ErrTaken is the [ErrStale] of a slot whose place holds another slot, or bytes
	// that the host cannot account for.
	ErrTaken = fmt.Errorf("%w: the place is taken", ErrStale)
	// ErrUnknownVersion is the [ErrDamaged] of a shelf whose head a later program
	// wrote. Nothing on such a shelf is changed.
	ErrUnknownVersion = fmt.Errorf("%w, or was written by a later version of holdfast", ErrDamaged)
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
	// LastLimit is what [Store.LastLimit] gave before this start; zero if unknown.
	LastLimit int64
	// Trust tells which labels and seals are void. Nil means that none is.
	Trust *identity.Trust
	// Deadline gives the network's, with which the trash's day and week scale.
	// Nil means the default.
	Deadline func() settings.Deadline
}

// Store is a host's shelves. It is safe for concurrent use.
type Store struct {
	fs    disk.FS
	space *space
	trust *identity.Trust

	nonces purgeNonces

	mu     sync.Mutex
	inUse  map[group.ShelfID]*shared
	damage map[group.ShelfID]map[int64]bool // by slot offset, or a spot
}

// Open opens the shelves in a folder. It reads none of them, except to finish
// mending a slot, so it is quick and no shelf can stop it.
func Open(fsys disk.FS, opts Options) (*Store, error) {
	files, err := fsys.List()
	if err != nil {
		return nil, fmt.Errorf("list shelves: %w", err)
	}
	s := &Store{
		fs:     fsys,
		space:  newSpace(fsys, opts),
		trust:  cmp.Or(opts.Trust, identity.NewTrust(identity.ID{})),
		nonces: purgeNonces{byShelf: map[group.ShelfID]purgeNonce{}},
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
	s.space.noteExcess(opts.LastLimit)
	for name := range files {
		if strings.HasSuffix(name, mendSuffix) {
			s.resumeMend(name)
		}
	}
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

// Has reports whether a shelf was on the disk when the store last looked.
func (s *Store) Has(id group.ShelfID) bool { return slices.Contains(s.space.shelvesOf(id.Group), id) }

// Get opens a shelf, which the caller must close. One whose head is damaged
// still opens, and serves its good slots. It is [ErrBusy] during a handover, and so
// are the slots of a shelf that was opened before one.
func (s *Store) Get(id group.ShelfID) (*Shelf, error) {
	sh, err := s.Examine(id)
	if err != nil {
		return nil, err
	}
	if sh.handovers.underWay(sh.opened) {
		sh.Close()
		return nil, explain(id, ErrBusy)
	}
	return sh, nil
}

// Examine is like [Store.Get], but works during a handover too. It is for reading
// the shelf's head and lists, and for checks whose bytes never leave the host.
func (s *Store) Examine(id group.ShelfID) (*Shelf, error) {
	sh := s.share(id)
	opened, copies := sh.handovers.now(), sh.copies.Load() // before the file is opened, which may then lose its name
	f, err := s.fs.Open(fileName(id))
	if err != nil {
		s.unshare(id, sh)
		return nil, explain(id, err)
	}
	return &Shelf{ID: id, store: s, file: f, shared: sh, opened: opened, copiesAtOpen: copies}, nil
}

// Create makes an empty shelf, or relabels the one that is there and keeps all
// that it holds. A label older than the present one is [ErrStale], unless that
// one is void. The shelf is on disk when Create returns, even if a sync of it had failed.
//
// A shelf that is in the trash comes back, so that no empty namesake can keep
// [Store.Untrash] from it. A second shelf of a group is an [OtherShelfError].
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
	// No shelf has this index, so its lock can stand for the group.
	_, unlockGroup := s.lock(group.ShelfID{Group: label.Shelf.Group, Index: -1})
	defer unlockGroup()
	if err := s.checkOnlyShelf(label.Shelf); err != nil {
		return explain(label.Shelf, err)
	}
	sh, unlock := s.lock(label.Shelf)
	defer unlock()
	if _, err := s.restore(label.Shelf); err != nil {
		return explain(label.Shelf, err)
	}

	old, err := s.Get(label.Shelf)
	if err == nil && sh.syncer.failure() != nil {
		if err := errors.Join(old.rewrite(), old.Close()); err != nil {
			return explain(label.Shelf, err)
		}
		old, err = s.Get(label.Shelf)
	}
	if errors.Is(err, ErrMissing) {
		return explain(label.Shelf, s.create(label.Shelf, signed, sh))
	} else if err != nil {
		return err
	}
	defer old.Close()
	return explain(label.Shelf, old.relabel(signed, label, unseal))
}

// OtherShelfError refuses a shelf, because the store has another of its group.
// Were several indexes handed over to one host, one failure would take them all.
type OtherShelfError struct{ Index int }

func (e OtherShelfError) Error() string {
	return fmt.Sprintf("the host has shelf %d of its group", e.Index)
}

func (s *Store) checkOnlyShelf(id group.ShelfID) error {
	for _, held := range s.space.shelvesOf(id.Group) {
		s.forgetIfGone(held)
	}
	if held := s.space.shelvesOf(id.Group); len(held) > 0 && !slices.Contains(held, id) {
		return OtherShelfError{held[0].Index}
	}
	return nil
}

// lock takes a shelf's order lock, whether or not there is such a shelf.
func (s *Store) lock(id group.ShelfID) (_ *shared, unlock func()) {
	sh := s.share(id)
	sh.order.Lock()
	return sh, func() {
		sh.order.Unlock()
		s.unshare(id, sh)
	}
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

// forgetIfGone corrects the books for a shelf that was deleted by hand.
func (s *Store) forgetIfGone(id group.ShelfID) {
	sh, unlock := s.lock(id)
	defer unlock()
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
	sh.unproved.reset()
	sh.forgetLog()
	s.space.remove(id)
	s.nonces.forget(id)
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
