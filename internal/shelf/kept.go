package shelf

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

// unfinishedMark is the first thing written at a place, and the slot's header is
// written over it last. So the remains of an upload can be told from a slot whose
// header has been lost.
const unfinishedMark = "unfinished slot."

// contents is what lies at a logged place.
type contents int

const (
	nothing    contents = iota // only zeros
	unfinished                 // a slot that was begun and never completed
	finished                   // anything else: a slot, be it whole, damaged or of a later version
)

func contentsAt(f disk.File, p group.Place) (contents, error) {
	if blank, err := isBlank(f, SlotsAt+p.Offset, spanOf(p)); blank || err != nil {
		return nothing, err
	}
	start := make([]byte, len(unfinishedMark))
	if _, err := f.ReadAt(start, SlotsAt+p.Offset); err != nil && !IsLoss(err) {
		return nothing, err
	} else if string(start) == unfinishedMark {
		return unfinished, nil
	}
	return finished, nil
}

// Kept returns the slots that the host keeps, by rising offset, whether or not
// the packing list names them. A slot is kept from the moment that the host
// begins to prove it, or has rebuilt it, and stays so if it is damaged later.
// After a restart every finished slot is kept. There may be more than
// [group.MaxFiles].
//
// Kept waits for no writer, and needs no head unless that is of an unknown version.
// In case the log is damaged, it adds any whole slots that lie outside the logged
// places. One of those may be forged, so use the answer only to refuse to let go.
// It fails if the disk cannot read what lies there.
func (s *Shelf) Kept() (group.List, error) {
	kept, err := s.kept()
	return kept, explain(s.ID, err)
}

func (s *Shelf) kept() (group.List, error) {
	if _, err := s.readHead(); errors.Is(err, ErrUnknownVersion) || err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	l, err := s.log()
	if err != nil {
		return nil, err
	}
	logged := l.places()
	var skipped group.List // The others are not kept themselves, and may cover a slot that is.
	for _, p := range logged {
		if c, err := contentsAt(s.file, p); err != nil {
			return nil, err
		} else if c != unfinished || l.hasBegun(p) {
			skipped = append(skipped, p)
		}
	}
	found, err := search(mustRead{s.file}, s.ID, skipped)
	if err == nil {
		found, err = s.wholeOf(mustRead{s.file}, found)
	}
	if err != nil {
		return nil, err
	}
	hidden, err := s.hiddenBy(l)
	if err == nil {
		hidden, err = s.wholeOf(s.file, hidden.Without(found))
	}
	if err != nil {
		return nil, err
	}
	return s.keptOf(byOffset(logged, found, hidden))
}

// hiddenBy returns the slots that a log lacks, even inside those of its places that
// may have been cancelled. It passes over what cannot be read.
func (s *Shelf) hiddenBy(l *placeLog) (group.List, error) {
	var sure group.List
	var end int64 // of the last of those
	for _, p := range l.places() {
		if l.hasBegun(p) {
			sure, end = append(sure, p), p.End()
		} else if err := s.checkOwnHeader(p, end); err == nil || disk.IsBroken(err) {
			sure, end = append(sure, p), p.End()
		} else if !IsLoss(err) {
			return nil, err
		}
	}
	found, err := search(s.file, s.ID, sure)
	return found.Without(l.places()), err
}

// checkOwnHeader fails unless a place has its slot's header. If there are bytes between
// an offset and the place, they may begin an upload in which that header was forged. Only
// then is the whole slot read.
func (s *Shelf) checkOwnHeader(p group.Place, from int64) error {
	if _, err := openPlace(s.file, s.ID, p); err != nil || from == p.Offset {
		return err
	} else if blank, err := isBlank(s.file, SlotsAt+from, p.Offset-from); blank || err != nil && !IsLoss(err) {
		return err
	}
	return verifySlot(s.file, s.ID, p)
}

// mustRead is a file whose read errors do not count as losses. They may pass, and
// until then the bytes could be any slot.
type mustRead struct{ disk.File }

func (f mustRead) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(p, at)
	if disk.IsBroken(err) {
		err = fmt.Errorf("cannot tell what the shelf keeps: %v", err)
	}
	return n, err
}

// Unlisted returns the kept slots that a sealed shelf's packing list omits. It
// reads no listed slot.
func (s *Shelf) Unlisted() (group.List, error) {
	return settled(s, func() (group.List, error) {
		head, listed, err := readPlaces(s.file, s.ID)
		if err != nil || !head.Sealed() {
			return nil, err
		}
		l, err := s.log()
		if err != nil {
			return nil, err
		}
		return s.keptOf(l.places().Without(listed))
	})
}

func (s *Shelf) keptOf(places group.List) (kept group.List, _ error) {
	for _, p := range places {
		if c, err := contentsAt(s.file, p); err != nil {
			return nil, err
		} else if c == finished && !s.unproved.has(p.Offset) {
			kept = append(kept, p)
		}
	}
	return kept, nil
}

// wholeOf reads the slots at some places, and returns those that pass.
func (s *Shelf) wholeOf(f disk.File, places group.List) (whole group.List, _ error) {
	for _, p := range places {
		if err := verifySlot(f, s.ID, p); err == nil {
			whole = append(whole, p)
		} else if !IsLoss(err) {
			return nil, err
		}
	}
	return whole, nil
}

// Keep marks the slots at some offsets as kept, and so too any that is finished
// there before s is closed. Call it before reading a slot for a proof. It waits for
// no upload or sync. A purge of any of them that has been shown is then void.
func (s *Shelf) Keep(offsets ...int64) {
	s.store.nonces.void(s.ID, offsets)
	s.unproved.keep(s, offsets)
}

// SlotToProve is like [Shelf.Slot], but finds nothing inside another slot's place.
// An upload can hold what looks like a slot, which would be freed along with it.
func (s *Shelf) SlotToProve(offset int64) (*slot.Stored, error) {
	l, err := s.log()
	if err != nil {
		return nil, explain(s.ID, err)
	}
	if l.hasInside(offset) {
		return nil, slot.ErrAbsent
	}
	stored, err := s.Slot(offset)
	if err == nil && l.hasInside(offset) { // An upload began while the header was being read.
		return nil, slot.ErrAbsent
	}
	return stored, err
}

// Unproved reports whether the shelf has uploads that are not kept.
func (s *Shelf) Unproved() bool { return s.unproved.any() }

// free gives back the space of a logged place, and reports whether the place is
// now empty. It leaves a kept slot alone. The caller sees to it that nobody writes
// there meanwhile.
func (s *Shelf) free(p group.Place) (empty bool, _ error) {
	c, err := contentsAt(s.file, p)
	if err != nil {
		return false, err
	} else if c == unfinished || c == finished && s.unproved.has(p.Offset) {
		if err := s.checkNotAnothers(p); errors.Is(err, ErrTaken) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	u := &s.unproved
	u.mu.Lock() // so that no proof begins between the decision and the deed
	defer u.mu.Unlock()
	if c == finished && !u.offsets[p.Offset] {
		return false, nil
	} else if c != nothing {
		if err := s.punch(p); err != nil {
			return false, err
		}
	}
	delete(u.offsets, p.Offset)
	return true, nil
}

// checkNotAnothers is [ErrTaken] if another file's slot may lie in a logged place, or reach
// into it. An old copy of the log can bring back a place that was cancelled. And a power
// cut can undo the freeing of a slot, and yet keep its successor's place. Neither can have
// happened if the place was blank when we began it, or holds its own slot whole. Its
// header alone may have been forged inside another upload.
func (s *Shelf) checkNotAnothers(p group.Place) error {
	l, err := s.log()
	if err != nil || l.hasBegun(p) {
		return err
	} else if err := verifySlot(s.file, s.ID, p); !IsLoss(err) {
		return err
	}
	from := p.Offset
	_, err = openPlace(s.file, s.ID, p)
	hasHeader := err == nil // Then a page that cannot be read is taken for its own.
	if hasHeader {
		from += page
	}
	for offset := from; offset < p.End(); offset += page {
		if _, err := openSlot(s.file, s.ID, offset); err == nil || disk.IsBroken(err) && offset > p.Offset && !hasHeader {
			return ErrTaken
		} else if !IsLoss(err) {
			return err
		}
	}
	return s.checkNoneReachesInto(l, p)
}

// checkNoneReachesInto searches the shelf once for each reading of the log, since a
// rebuild may ask about every place, and no slot is written without being logged.
func (s *Shelf) checkNoneReachesInto(l *placeLog, p group.Place) error {
	if l.hidden.Load() == nil {
		hidden, err := s.hiddenBy(l)
		if err != nil {
			return err
		}
		l.hidden.Store(&hidden)
	}
	for _, other := range *l.hidden.Load() {
		if other == p || !overlap(other, p) {
			continue
		} else if _, err := openPlace(s.file, s.ID, other); err == nil || disk.IsBroken(err) {
			return ErrTaken
		} else if !IsLoss(err) {
			return err
		}
	}
	return nil
}

func (s *Shelf) punch(p group.Place) error { return s.file.Punch(SlotsAt+p.Offset, spanOf(p)) }

func byOffset(lists ...group.List) group.List {
	all := slices.Concat(lists...)
	slices.SortStableFunc(all, group.ByOffset)
	return all
}

// unproved holds a shelf's uploads that nobody has challenged. A file is
// acknowledged only once all its hosts have proved it, so these never were, and
// they are the only finished slots that may be freed. They are held in memory
// alone, since forgetting one costs only space.
type unproved struct {
	// filling is true from the first upload until the seal. For that long the store
	// holds on to the shelf's shared state, even if nobody has it open.
	filling atomic.Bool

	mu      sync.Mutex
	offsets map[int64]bool
	proving map[*Shelf][]int64 // what each opening of the shelf has been asked to keep
}

// add notes an upload to an empty place.
func (u *unproved) add(offset int64) {
	u.filling.Store(true)
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, offsets := range u.proving {
		if slices.Contains(offsets, offset) {
			return // A challenge that is under way may yet read it.
		}
	}
	if u.offsets == nil {
		u.offsets = map[int64]bool{}
	}
	u.offsets[offset] = true
}

func (u *unproved) keep(by *Shelf, offsets []int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.proving == nil {
		u.proving = map[*Shelf][]int64{}
	}
	u.proving[by] = append(u.proving[by], offsets...)
	for _, offset := range offsets {
		delete(u.offsets, offset)
	}
}

// closed forgets what one opening of the shelf was asked to keep.
func (u *unproved) closed(by *Shelf) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.proving, by)
}

// reset forgets all uploads, so that any that are still there are kept.
func (u *unproved) reset() {
	u.filling.Store(false)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.offsets = nil
}

func (u *unproved) has(offset int64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.offsets[offset]
}

func (u *unproved) any() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.offsets) > 0
}
