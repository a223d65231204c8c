package shelf

import (
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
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

// Keep opens a slot for a proof, and returns once the slot is kept, synced and known not to be torn. It
// waits for no upload: a slot is absent until its writer has ended. It voids any purge nonce for the slot.
// It refuses a slot that is known to be damaged, though most challenges would miss that.
func (s *Shelf) Keep(offset int64) (*slot.Stored, error) {
	stored, err := s.keepSynced(offset)
	if err != nil {
		return nil, err
	}
	place := group.Place{Offset: offset, Entry: stored.Entry}
	if err := s.knownDamage(place); err != nil {
		return nil, err
	} else if err := s.ensureWhole(servedFile{s}, place); err != nil {
		return nil, err
	}
	// A power cut may have left the file too short, and another slot's write made it longer since.
	if stored.BodyAt()+stored.Entry.Layout().Body() > s.syncer.length.Load() {
		return stored, s.syncForProof()
	}
	return stored, nil
}

func (s *Shelf) syncForProof() error {
	if err := s.sync(); err != nil {
		return fmt.Errorf("cannot vouch for the slot: %v", err) // Not wrapped, or it might count as a loss.
	}
	return nil
}

func (s *Shelf) keepSynced(offset int64) (*slot.Stored, error) {
	for {
		frees := s.recent.frees.Load()
		stored, err := s.Slot(offset)
		if err != nil {
			return nil, err
		}
		synced, err := s.keepOpened(group.Place{Offset: offset, Entry: stored.Entry}, frees)
		if errors.Is(err, errFreedMeanwhile) {
			continue
		} else if err != nil {
			return nil, err
		}
		if s.handovers.underWay(s.opened) {
			return nil, ErrBusy // Its successor may not have been asked for this slot.
		} else if s.copies.Load() != s.copiesAtOpen || s.copiesAtOpen%2 == 1 {
			return nil, ErrBusy // The copy may no longer have it.
		} else if synced {
			return stored, nil
		}
		return stored, s.syncForProof()
	}
}

var errFreedMeanwhile = errors.New("space was freed while the slot was being opened")

func (s *Shelf) keepOpened(p group.Place, frees uint64) (synced bool, _ error) {
	r := &s.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	need := max(r.unsynced[p.Offset], 1) // A killed host may have left any slot in the page cache alone.
	if r.frees.Load() != frees {
		return false, errFreedMeanwhile
	} else if need == beingWritten {
		return false, slot.ErrAbsent
	}
	s.keepLocked(p)
	return s.syncer.done.Load() >= need, nil
}

// keep has the host keep whatever is finished at some places, now or later.
func (s *Shelf) keep(places ...group.Place) {
	s.recent.mu.Lock()
	defer s.recent.mu.Unlock()
	for _, p := range places {
		s.keepLocked(p)
	}
}

func (s *Shelf) keepLocked(p group.Place) {
	s.store.nonces.void(s.ID, p.Offset)
	s.recent.remove(p)
}

// Kept returns the slots that the host keeps, by rising offset, whether or not
// the packing list names them. A slot is kept from the moment that the host
// begins to prove it, has rebuilt it or is given a list with it, and stays so if it
// is damaged later. After a restart every finished slot is kept. There may be more
// than [group.MaxFiles].
//
// Kept waits for no writer, and needs no head or list unless they are of an unknown version.
// It fails if the disk cannot read what lies outside the logged places.
func (s *Shelf) Kept() (group.List, error) {
	kept, err := s.kept()
	return kept, explain(s.ID, err)
}

func (s *Shelf) kept() (group.List, error) {
	if err := s.checkUnderstood(); err != nil {
		return nil, err
	}
	places, err := s.scan(unreadableAnywhere)
	if err != nil {
		return nil, err
	}
	return s.keptOf(places)
}

// ErrHidden means that errors of the disk keep a sealed shelf from naming its slots.
var ErrHidden = fmt.Errorf("%w: the disk can read neither its lists nor all its slots' headers", ErrDamaged)

// Unlisted returns the kept slots that a sealed shelf's packing list omits, which is all of them if the disk cannot read that
// list. It reads no listed slot, unless such an error in the list or log makes it go by the slots' headers.
func (s *Shelf) Unlisted() (group.List, error) {
	return settled(s, func() (group.List, error) {
		r := &errorRecorder{file: s.file}
		head, listed, listErr := readPlaces(r, s.ID)
		if !head.Sealed() || listErr != nil && r.broken == nil {
			return nil, listErr
		}
		l, err := s.log()
		if err != nil {
			return nil, err
		}
		places := l.places()
		if listErr != nil || l.partial || len(places) == 0 { // A log that was overwritten with zeros reads as an empty one.
			if places, err = s.scan(unreadableAnywhere); err != nil {
				return nil, ErrHidden
			}
		}
		return s.keptOf(places.Without(listed))
	})
}

func (s *Shelf) keptOf(places group.List) (kept group.List, _ error) {
	for _, p := range places {
		if c, err := contentsAt(s.file, p); err != nil {
			return nil, err
		} else if c == finished && !s.recent.isUnproved(p) {
			kept = append(kept, p)
		}
	}
	return kept, nil
}

// wholeOf reads the slots at some places, and returns those that pass.
func (s *Shelf) wholeOf(places group.List) (whole group.List, _ error) {
	for _, p := range places {
		if err := s.slotsIn(s.file).verify(p); err == nil {
			whole = append(whole, p)
		} else if !IsLoss(err) {
			return nil, err
		}
	}
	return whole, nil
}

// free gives back the space of a logged place, and reports whether the place is
// now empty. It leaves a kept slot alone. The caller sees to it that nobody writes
// there meanwhile.
func (s *Shelf) free(p group.Place) (empty bool, _ error) {
	c, err := contentsAt(s.file, p)
	if err != nil {
		return false, err
	}
	l, err := s.log()
	if c == unfinished {
		l, err = s.checkedLog()
	}
	if err != nil {
		return false, err
	} else if !l.places().Has(p) {
		return false, nil // Another slot's header has cancelled it.
	}
	s.recent.mu.Lock() // so that no proof begins between the check and the punch
	defer s.recent.mu.Unlock()
	if c == finished && !s.recent.unproved.Has(p) {
		return false, nil
	} else if c != nothing {
		if err := s.punch(l, p); err != nil {
			return false, err
		}
	}
	s.recent.remove(p)
	return true, nil
}

func (s *Shelf) punch(l *placeLog, p group.Place) error { return s.punchRange(l, p.Offset, spanOf(p)) }

// punchRange is the only way in which a slot's bytes leave a shelf. The caller holds s.recent.mu.
func (s *Shelf) punchRange(l *placeLog, offset, n int64) error {
	defer s.recent.frees.Add(1)
	defer l.unsynced.Store(true)
	return s.file.Punch(SlotsAt+offset, n)
}
