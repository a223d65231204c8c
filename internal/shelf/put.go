package shelf

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

// Put stores uploaded slots on an open shelf, and returns once they are checked
// and synced. For each place in turn, upload yields a head and then a body. A
// slot that is already there is never overwritten: Put succeeds only if that
// slot is this one and is whole.
func (s *Shelf) Put(places group.List, upload io.Reader) error {
	s.store.unproved.expect(s, places)
	err := s.put(places, upload)
	if err != nil {
		for _, p := range places {
			s.store.unproved.forget(s.ID, p.Offset)
		}
	}
	return explain(s.ID, err)
}

func (s *Shelf) put(places group.List, upload io.Reader) error {
	writers, err := s.begin(places, false)
	for _, w := range writers {
		defer w.close()
	}
	if err != nil {
		return err
	}
	empty, err := s.vacant(writers)
	if err != nil {
		return err
	}
	return s.fill(empty, func() error {
		for _, w := range writers {
			if err := w.receive(upload, slices.Contains(empty, w)); err != nil {
				return err
			}
		}
		return s.confirm(writers)
	})
}

// vacant returns the writers whose places are empty. The other places must hold
// the very slots that belong there.
func (s *Shelf) vacant(writers []*writer) (empty []*writer, _ error) {
	for _, w := range writers {
		switch err := verifySlot(s.file, s.ID, w.place); {
		case err == nil:
		case errors.Is(err, slot.ErrAbsent):
			empty = append(empty, w)
		case IsLoss(err):
			return nil, fmt.Errorf("%w: the place is taken (%v)", ErrStale, err)
		default:
			return nil, err
		}
	}
	return empty, nil
}

// receive reads the next slot of an upload, and writes it if it is wanted.
func (w *writer) receive(upload io.Reader, wanted bool) error {
	head, err := slot.ReadHead(upload, w.place.Entry)
	if err != nil {
		return err
	}
	if wanted {
		return slot.Write(w, w.at(), head, w.shelf.ID.Index, upload)
	}
	_, _ = io.CopyN(io.Discard, upload, head.Layout().Body()) // If more is wanted, that will fail too.
	return nil
}

// Restore writes one slot of a rebuild, whose body comes from write. The slot
// is checked but not synced. If Restore fails, whatever good cells were at
// that place are still there.
func (s *Shelf) Restore(place group.Place, head slot.Head, write func(body io.Writer) error) error {
	return explain(s.ID, s.restore(place, head, write))
}

func (s *Shelf) restore(place group.Place, head slot.Head, write func(io.Writer) error) error {
	if place.Entry != head.Entry {
		return errWrongEntry
	}
	writers, err := s.begin(group.List{place}, true)
	if err != nil {
		return err
	}
	w := writers[0]
	defer w.close()

	_, err = s.Slot(place.Offset)
	if errors.Is(err, slot.ErrAbsent) {
		err = s.fill(writers, func() error { return s.writeSlot(w, w.at(), head, write) })
	} else if err == nil || IsLoss(err) {
		err = s.replace(w, head, write)
	}
	if err == nil {
		s.order.Lock()
		defer s.order.Unlock()
		s.note(place.Offset, nil)
		s.Keep(place.Offset)
	}
	return err
}

var errWrongEntry = fmt.Errorf("the file's entry %w", ErrInvalid)

// begin checks that some slots may be written, and claims their places. The
// caller must close the writers, even beside an error.
func (s *Shelf) begin(places group.List, rebuild bool) (writers []*writer, _ error) {
	s.order.Lock()
	defer s.order.Unlock()
	head, err := s.readHead()
	if err != nil {
		return nil, err
	} else if head.Sealed() && !rebuild {
		return nil, fmt.Errorf("%w: the shelf is sealed", ErrStale)
	}
	for _, place := range places {
		if !validOffset(place.Offset) {
			return writers, fmt.Errorf("offset %d %w", place.Offset, ErrInvalid)
		} else if place.Entry.Validate() != nil || place.Entry.Code != head.Label.Code {
			return writers, errWrongEntry
		}
		w, err := s.claim(place, rebuild)
		if err != nil {
			return writers, err
		}
		writers = append(writers, w)
	}
	return writers, nil
}

// fill finds room for slots at empty places, and gives it back if write fails.
func (s *Shelf) fill(empty []*writer, write func() error) error {
	if len(empty) == 0 {
		return write() // even on a full disk
	}
	var room int64
	for _, w := range empty {
		room += w.extent.Length
	}
	release, err := s.store.space.reserve(room, forSlots)
	if err != nil {
		return err
	}
	defer release()
	defer s.measure()
	if err = write(); err != nil {
		for _, w := range empty {
			w.erase()
		}
	}
	return err
}

// pin returns those of some slots that are still there, and sees that they stay.
// An upload that fails takes back even its finished slots, unless it is stopped.
func (s *Shelf) pin(places group.List) group.List {
	s.order.Lock()
	defer s.order.Unlock()
	s.stopWriters(func(w *writer) bool { return !w.rebuild })
	return slices.DeleteFunc(places, func(p group.Place) bool {
		_, err := s.Slot(p.Offset)
		return errors.Is(err, slot.ErrAbsent)
	})
}

// replace mends a damaged slot. The new one is made and checked in a scratch
// file first, so that a lying helper cannot turn one bad cell into many.
func (s *Shelf) replace(w *writer, head slot.Head, write func(io.Writer) error) error {
	span := w.extent.Length
	release, err := s.store.space.reserve(2*span, forUpkeep) // The damage may be a hole.
	if err != nil {
		return err
	}
	defer release()
	defer s.measure()

	name := freshName(s.ID, disk.TempSuffix)
	scratch, err := s.store.fs.Create(name)
	if err != nil {
		return err
	}
	defer s.store.fs.Remove(name)
	defer scratch.Close()
	// At the same position, since a slot's header is good for that one alone.
	if err := s.writeSlot(scratch, w.at(), head, write); err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(w, w.at()), io.NewSectionReader(scratch, w.at(), span))
	return err
}

func (s *Shelf) writeSlot(to io.WriterAt, at int64, head slot.Head, write func(io.Writer) error) error {
	body, err := slot.NewWriter(to, at, head, s.ID.Index)
	if err != nil {
		return err
	}
	if err := write(body); err != nil {
		return err
	}
	return body.Close()
}
