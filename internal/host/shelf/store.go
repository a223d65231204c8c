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

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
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
	// Host is the source of the tags in slots' headers. With another, the slots count as
	// damaged. Nil means tags that anybody can make.
	Host  *identity.Self
	Space int64 // most bytes of disk for shelves and trash; zero for no limit
	// Reserve has the store hold 20 KiB of disk, with which it can mend slots when no block is free.
	Reserve bool
	// LastLimit is what [Store.LastLimit] gave before this start; zero if unknown.
	LastLimit int64
	// Trust tells which labels and seals are void. Nil means that none is.
	Trust *identity.Trust
	// Deadline gives the network's, with which the trash's day and week scale.
	// Nil means the default.
	Deadline func() settings.Deadline
	// Needed reports whether a shelf must stay in the trash, whatever its age and however
	// little room there is. It must not block, or call the store. Nil means that none must.
	Needed func(group.ShelfID) bool
	// Useful is like Needed, for a shelf that stays whatever its age, but is the last to give up its room.
	Useful func(group.ShelfID) bool
	// Recheck brings Needed and Useful up to date before the trash gives up room for a shelf or a slot. It may block, or be nil.
	Recheck func()
}

// Store is a host's shelves. It is safe for concurrent use.
type Store struct {
	fs     disk.FS
	space  *space
	trust  *identity.Trust
	secret [32]byte

	index     index
	summaries summaries
	scrubs    lastScrubs
	nonces    purgeNonces
	// transit is held while slots move between a shelf and the trash. It is taken before any shelf's lock.
	transit pause.Mutex
	reserve pause.Mutex // held while the file of that name is in use

	lingering lingering

	mu     sync.Mutex
	inUse  map[group.ShelfID]*shared
	damage map[group.ShelfID]map[int64]fault // by slot offset, or a spot
}

// Open opens the shelves in a folder. It reads none of them, except to finish
// repairing or moving a slot or to undo a copy that filled their holes, so it is quick and no shelf can stop it.
func Open(fsys disk.FS, opts Options) (*Store, error) {
	files, err := fsys.List()
	if err != nil {
		return nil, fmt.Errorf("list shelves: %w", err)
	}
	s := &Store{
		fs:        fsys,
		space:     newSpace(fsys, opts),
		trust:     cmp.Or(opts.Trust, identity.NewTrust(identity.Network{})),
		nonces:    purgeNonces{byShelf: map[nonceKey]purgeNonce{}},
		summaries: summaries{byShelf: map[group.ShelfID]timedSummary{}},
		inUse:     map[group.ShelfID]*shared{},
		damage:    map[group.ShelfID]map[int64]fault{},
	}
	if opts.Host != nil {
		s.secret = opts.Host.Secret("holdfast slot tags v1")
	}
	s.distrustCache(files)
	s.space.testHoles()
	s.space.restoreHoles(files)
	for name, size := range files {
		if id, ok := parseName(name); ok {
			s.space.set(id, size)
		} else if id, ok := parseSuffixed(name, sidecarSuffix); ok {
			s.space.setSidecar(id, max(size, 1))
		} else if isTrashName(name) {
			s.space.trash.found(name, size)
		} else if strings.HasSuffix(name, disk.TempSuffix) {
			_ = fsys.Remove(name) // If it stays, it only wastes space.
		} else {
			s.space.others += size
		}
	}
	s.space.noteExcess(opts.LastLimit)
	for name := range files {
		if id, ok := parseSuffixed(name, unsyncedSuffix); ok {
			s.loadFailedSync(id)
		} else if id, ok := parseSuffixed(name, batchSuffix); ok {
			s.resumeBatch(id)
		}
	}
	for name := range files {
		if id, _, ok := parseReplacementName(name); ok && s.Has(id) && s.rewriteIfUnsynced(id) != nil {
			continue // It is finished once the shelf can be copied.
		} else if ok {
			s.resumeReplacement(name)
		}
	}
	_ = s.settleAll() // The next purge or untrash tries again.
	if s.Used() > 0 {
		s.holdReserve()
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

// IsUnreadable reports whether a shelf is there, and an error keeps its head from being read. Unlike damage, that may pass.
func (s *Store) IsUnreadable(id group.ShelfID) bool {
	f, err := s.fs.Open(fileName(id))
	if err != nil {
		return !disk.IsMissing(err)
	}
	defer f.Close()
	r := &errorRecorder{file: f}
	_, err = readHead(r, id)
	return err != nil && (r.broken != nil || !errors.Is(err, ErrDamaged))
}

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
	return &Shelf{ID: id, key: s.keyOf(id), store: s, file: f, shared: sh, opened: opened, copiesAtOpen: copies}, nil
}

func (s *Store) keyOf(id group.ShelfID) slot.Key {
	return slot.Key(merkle.Sum(slices.Concat(s.secret[:], id.Group[:], []byte{byte(id.Index)})))
}

// Create makes an empty shelf, or relabels the one that is there and keeps all
// that it holds. A label older than the present one is [ErrStale], unless that
// one is void. The shelf is on disk when Create returns, even if a sync of it had failed.
//
// A shelf that is in the trash comes back, so that a new, empty one of that name cannot
// block [Store.Untrash]. A second shelf of a group is an [OtherShelfError]. An empty shelf of another
// code gives way if its label is void, as a stolen key could leave one on every free host.
func (s *Store) Create(signed identity.Signed[group.Label]) error {
	return s.CreateBeside(signed, false)
}

// CreateBeside is [Store.Create], but if beside is set it allows other shelves of the group.
func (s *Store) CreateBeside(signed identity.Signed[group.Label], beside bool) error {
	label, err := signed.Peek()
	if err != nil || label.Validate() != nil {
		return fmt.Errorf("the label %w", ErrInvalid)
	} else if label.Layout != group.SlotsInOrder {
		return fmt.Errorf("a label of layout %d, which needs a later version of holdfast, %w", label.Layout, ErrInvalid)
	}
	if old, void := s.voidLabel(label.Shelf); void && old.Code != label.Code {
		s.dropIfEmpty(old)
	}
	if !s.Has(label.Shelf) && !s.HasTrashed(label.Shelf) {
		if release, err := s.space.reserveAfresh(headSize, forSlots); err == nil {
			release() // This only makes the room, since nobody may be asked under the locks.
		}
	}
	// No shelf has this index, so its lock can stand for the group.
	_, unlockGroup := s.lock(group.ShelfID{Group: label.Shelf.Group, Index: -1})
	defer unlockGroup()
	if err := s.checkOnlyShelf(label.Shelf); err != nil && !beside {
		return explain(label.Shelf, err)
	}
	if err := s.rewriteIfUnsynced(label.Shelf); err != nil {
		return explain(label.Shelf, err)
	}
	sh, unlock := s.lock(label.Shelf)
	defer unlock()
	if _, err := s.restore(label.Shelf); err != nil {
		return explain(label.Shelf, err)
	}

	old, err := s.Get(label.Shelf)
	if errors.Is(err, ErrMissing) {
		return explain(label.Shelf, s.create(label.Shelf, signed, sh))
	} else if err != nil {
		return err
	}
	defer old.Close()
	return explain(label.Shelf, old.relabel(signed, label))
}

// OtherShelfError refuses a shelf, because the store has another of its group.
// Were several indexes handed over to one host, one failure would take them all.
type OtherShelfError struct{ Index int }

func (e OtherShelfError) Error() string {
	return fmt.Sprintf("the host has shelf %d of its group", e.Index)
}

// HasOther reports whether the store has another shelf of a shelf's group, apart from some.
func (s *Store) HasOther(id group.ShelfID, apartFrom ...group.ShelfID) bool {
	return slices.ContainsFunc(s.Others(id), func(held group.ShelfID) bool { return !slices.Contains(apartFrom, held) })
}

// Others returns the store's other shelves of a shelf's group, in order.
func (s *Store) Others(id group.ShelfID) []group.ShelfID {
	others := slices.DeleteFunc(s.space.shelvesOf(id.Group), func(held group.ShelfID) bool { return held == id })
	slices.SortFunc(others, group.ShelfID.Compare)
	return others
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

// voidLabel returns a shelf's label, if there is such a shelf and the label's signer has been removed or revoked.
func (s *Store) voidLabel(id group.ShelfID) (_ group.Label, void bool) {
	if !s.Has(id) {
		return group.Label{}, false
	}
	sh, err := s.Examine(id)
	if err != nil {
		return group.Label{}, false
	}
	defer sh.Close()
	head, err := sh.Head()
	return head.Label, err == nil && head.SignedLabel.Void(s.trust)
}

// dropIfEmpty drops a shelf that keeps no slot, and so needs no successor.
func (s *Store) dropIfEmpty(label group.Label) {
	if kept, err := s.KeptUnder(label); err != nil || len(kept) > 0 {
		return // without making the shelf busy
	}
	_, _ = s.Drop(label, func(kept group.List) error {
		if len(kept) > 0 {
			return ErrTaken
		}
		return nil
	})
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
	s.forget(id, sh) // An earlier shelf of this name may have been deleted by hand.
	if err := s.removeBatch(id); err != nil {
		return err
	}
	s.space.testHoles()
	release, err := s.space.reserve(headSize, forSlots)
	if err != nil {
		return err
	}
	defer release()
	err = disk.WriteFile(s.fs, fileName(id), bytes.Repeat(page, headCopies))
	if errors.Is(err, disk.ErrUnsynced) {
		sh.syncer.fail(err)
		s.saveFailedSync(id)
	} else if err != nil {
		return s.space.noticeFull(err)
	} else {
		sh.syncer.created()
		sh.wholeness.reset(true)
	}
	s.space.set(id, headSize)
	s.holdReserve()
	return err
}

// forgetIfGone corrects the space accounts for a shelf that was deleted by hand.
func (s *Store) forgetIfGone(id group.ShelfID) {
	sh, unlock := s.lock(id)
	defer unlock()
	if f, err := s.fs.Open(fileName(id)); err == nil {
		f.Close()
	} else if disk.IsMissing(err) {
		s.forget(id, sh)
	}
}

// forget drops all that is known of a shelf whose file has gone. A failed sync is
// remembered while the file is in the trash, from where it may come back.
func (s *Store) forget(id group.ShelfID, sh *shared) {
	sh.stopWriters(func(*writer) bool { return true })
	if s.space.trash.has(id) {
		sh.syncer.nameChanged()
	} else {
		s.forgetSyncs(id, sh)
	}
	sh.recent.keepAll()
	sh.forgetLog()
	s.space.remove(id)
	s.nonces.forget(id)
	s.index.forget(id)
	s.summaries.forget(id)
	s.scrubs.forget(id)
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
