package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Put stores uploaded slots on an open shelf, and returns once they are checked
// and synced. For each place in turn, upload yields a head and then a body. A
// slot that is already there is never overwritten: Put succeeds only if that
// slot is this one and is whole.
func (s *Shelf) Put(places group.List, upload io.Reader) error {
	return explain(s.ID, s.put(places, upload))
}

func (s *Shelf) put(places group.List, upload io.Reader) error {
	writers, err := s.begin(places, false)
	for _, w := range writers {
		defer w.close()
	}
	if err != nil {
		return err
	}
	return s.fill(writers, forUploads, func() error {
		for _, w := range writers {
			if err := w.receive(upload); err != nil {
				return err
			}
		}
		return s.confirm(writers)
	})
}

// receive reads the next slot of an upload, and writes it if its place is empty.
// If not, the place must hold that very slot.
func (w *writer) receive(upload io.Reader) error {
	if !w.empty {
		if err := w.shelf.slotsIn(w.shelf.file).verify(w.place); IsLoss(err) {
			return fmt.Errorf("%w (%v)", ErrTaken, err)
		} else if err != nil {
			return err
		}
	}
	head, err := slot.ReadHead(upload, w.place.Entry)
	if err != nil {
		return err
	}
	// The root covers the file's tree, but does not show that it leads to the content ID. No reader would take one that does not.
	if _, err := slot.NewVerifier(head.Entry, head.Tree); err != nil {
		return err
	}
	if !w.empty {
		_, _ = io.CopyN(io.Discard, upload, head.Layout().Body()) // If more is wanted, that will fail too.
		return nil
	}
	if err := w.markUnfinished(); err != nil {
		return err
	}
	padding := head.Layout().NewPaddingChecker(w.shelf.ID.Index)
	if err := w.shelf.key.Write(w, w.at(), head, w.shelf.ID.Index, io.TeeReader(upload, padding)); err != nil {
		return err
	}
	return padding.Err()
}

// Expect logs the places that a rebuild is about to fill, and syncs the log, so
// that what a power cut leaves at them can be repaired. It returns those of them
// that are not [ErrTaken], once bytes that nothing accounts for have gone to the trash.
func (s *Shelf) Expect(places group.List) (usable group.List, err error) {
	if len(places) == 0 {
		return nil, nil
	}
	usable, unaccounted, err := s.expect(places, nil)
	if len(unaccounted) > 0 {
		var release func()
		if release, err = s.store.space.reserveAfresh(purgedSize(unaccounted), forUpkeep); err == nil {
			defer release()
			usable, _, err = s.expect(places, unaccounted)
		}
	}
	if err == nil {
		err = s.sync()
	}
	return usable, explain(s.ID, err)
}

// expect sets aside unaccounted bytes at the places for which the trash has room, and returns the other places that have such.
func (s *Shelf) expect(places, hasRoom group.List) (usable, unaccounted group.List, _ error) {
	s.order.Lock()
	defer s.order.Unlock()
	l, err := s.admit(places, true)
	if err != nil {
		return nil, nil, err
	}
	defer s.measure()
	var aside group.List
	for _, place := range places {
		s.stopWriters(func(w *writer) bool { return overlap(w.place, place) })
		switch _, err := s.makeWay(l, place, true); {
		case err == errUnaccounted && !hasRoom.Has(place):
			unaccounted = append(unaccounted, place)
		case err == errUnaccounted:
			aside = append(aside, place)
			fallthrough
		case err == nil:
			usable = append(usable, place)
		case !errors.Is(err, ErrTaken):
			return nil, nil, err
		}
	}
	if err := s.setAside(l, aside); err != nil {
		return nil, nil, err
	} else if err := s.logPlaces(l, usable.Without(l.places())); err != nil {
		return nil, nil, err
	}
	return usable, unaccounted, nil
}

// setAside moves the bytes at some places to the trash. No header and no line of the log names them,
// so they can be neither read nor proved. It refuses if a later version has listed files on the shelf,
// as the bytes may be theirs. Bad sectors go as zeros. The caller holds s.order.
func (s *Shelf) setAside(l *placeLog, places group.List) error {
	if len(places) == 0 {
		return nil
	} else if err := s.checkUnderstood(); errors.Is(err, ErrUnknownVersion) {
		return errUnaccounted
	} else if err != nil {
		return err
	} else if _, err := s.trashSlots(overlay{File: s.file, under: bytes.NewReader(nil)}, places); err != nil {
		return err
	}
	s.recent.mu.Lock()
	defer s.recent.mu.Unlock()
	for _, p := range places {
		if err := s.punch(l, p); err != nil {
			return err
		}
	}
	return nil
}

// Restore writes one slot of a rebuild, whose body comes from write. The slot is
// checked and kept, but may not be synced. If Restore fails, whatever good cells
// were at that place are still there. For a badly damaged slot on a nearly full host it calls
// write twice, which must give the body in the same pieces both times.
func (s *Shelf) Restore(place group.Place, head slot.Head, write func(body io.Writer) error) error {
	return explain(s.ID, s.restore(place, head, write))
}

func (s *Shelf) restore(place group.Place, head slot.Head, write func(io.Writer) error) error {
	if place.Entry != head.Entry {
		return errWrongEntry
	}
	writers, err := s.begin(group.List{place}, true)
	for _, w := range writers {
		defer w.close()
	}
	if err != nil {
		return err
	}
	w := writers[0]
	s.keep(place)
	if w.empty {
		err = s.fill(writers, forSlots, func() error {
			if err := w.markUnfinished(); err != nil {
				return err
			}
			return s.writeSlot(w, w.at(), head, write)
		})
	} else {
		err = s.replace(w, head, write)
	}
	if err == nil {
		s.order.Lock()
		defer s.order.Unlock()
		s.note(place.Offset, nil)
	}
	return err
}

var errWrongEntry = fmt.Errorf("the file's entry %w", ErrInvalid)

// begin checks that the slots of a valid list may be written, and claims and logs
// their places. The caller must close the writers, even beside an error.
func (s *Shelf) begin(places group.List, rebuild bool) (writers []*writer, _ error) {
	s.order.Lock()
	defer s.order.Unlock()
	l, err := s.admit(places, rebuild)
	if err != nil {
		return nil, err
	}
	for _, place := range places {
		w, err := s.claim(place, rebuild)
		if err != nil {
			return writers, err
		}
		writers = append(writers, w)
		if w.empty, err = s.makeWay(l, place, rebuild); err != nil {
			return writers, err
		}
	}
	if err := s.logPlaces(l, places.Without(l.places())); err != nil {
		return writers, err
	}
	for _, w := range writers {
		if err := w.do(w.begin); err != nil {
			return writers, err
		}
	}
	return writers, nil
}

// admit checks that places could belong on the shelf now, readies it for them, and
// returns its log. The caller holds s.order.
func (s *Shelf) admit(places group.List, rebuild bool) (*placeLog, error) {
	if s.handovers.underWay(s.opened) {
		return nil, ErrBusy
	}
	head, err := s.readHead()
	if err != nil {
		return nil, err
	} else if head.Sealed() && !rebuild {
		return nil, fmt.Errorf("%w: the shelf is sealed", ErrStale)
	}
	for _, place := range places {
		if !validOffset(place.Offset) {
			return nil, fmt.Errorf("offset %d %w", place.Offset, ErrInvalid)
		} else if place.Entry.Validate() != nil || place.Entry.Code != head.Label.Code {
			return nil, errWrongEntry
		}
	}
	if err := places.Validate(); err != nil {
		return nil, fmt.Errorf("%v, and so %w", err, ErrInvalid)
	}
	l, err := s.checkedLog()
	if err != nil {
		return nil, err
	}
	return l, s.markDirty(head, places...)
}

// makeWay decides whether a slot may be written at a place that nobody else is
// writing to. It may if the place is empty, once unfinished slots have been freed,
// and for a rebuild unproved ones too. Or the place may hold that very slot, whole
// or not. Anything else there is [ErrTaken].
func (s *Shelf) makeWay(l *placeLog, place group.Place, rebuild bool) (empty bool, _ error) {
	for _, old := range overlapping(l.places(), place) {
		c, err := contentsAt(s.file, old)
		switch {
		case err != nil:
			return false, err
		case c == finished && old == place:
			return false, nil
		case c == finished && !rebuild:
			return false, ErrTaken
		}
		if freed, err := s.free(old); err != nil {
			return false, err
		} else if !freed {
			return false, ErrTaken
		}
	}
	if blank, err := isBlank(s.file, SlotsAt+place.Offset, spanOf(place)); blank || err != nil {
		return blank, err
	}
	return false, errUnaccounted
}

var errUnaccounted = fmt.Errorf("%w by bytes that no header and no line of the log accounts for", ErrTaken)

// fill finds room for the slots whose places are empty, and gives it back if
// write fails.
func (s *Shelf) fill(writers []*writer, need need, write func() error) error {
	empty := slices.DeleteFunc(slices.Clone(writers), func(w *writer) bool { return !w.empty })
	if len(empty) == 0 {
		return write() // even on a full disk
	}
	var room int64
	for _, w := range empty {
		room += spanOf(w.place)
	}
	release, err := s.store.space.reserveAfresh(room, need)
	if err == nil {
		defer release()
		if last := empty[len(empty)-1]; s.store.space.limit != noLimit {
			s.file.Extend(SlotsAt + last.place.End())
		}
		err = write()
	}
	defer s.measure()
	if err != nil {
		for _, w := range empty {
			w.erase()
		}
	}
	return err
}

func (s *Shelf) writeSlot(to io.WriterAt, at int64, head slot.Head, write func(io.Writer) error) error {
	body, err := s.key.NewWriter(to, at, head, s.ID.Index)
	if err != nil {
		return err
	}
	if err := write(body); err != nil {
		return err
	}
	return body.Close()
}
