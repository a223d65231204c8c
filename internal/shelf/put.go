package shelf

import (
	"errors"
	"fmt"
	"io"

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

// Put stores an uploaded slot on an open shelf, and returns once it is checked
// and synced. A slot that is already there is never overwritten: Put succeeds,
// without reading body, only if that slot is this one and is whole.
func (s *Shelf) Put(place group.Place, head slot.Head, body io.Reader) error {
	return explain(s.ID, s.put(place, head, body))
}

func (s *Shelf) put(place group.Place, head slot.Head, body io.Reader) error {
	w, err := s.begin(place, head, false)
	if err != nil {
		return err
	}
	defer w.close()

	switch err := verifySlot(s.file, s.ID, place); {
	case err == nil:
		return w.confirm()
	case errors.Is(err, slot.ErrAbsent):
	case IsLoss(err):
		return fmt.Errorf("%w: the place is taken (%v)", ErrStale, err)
	default:
		return err
	}
	return s.fill(w, func() error {
		if err := slot.Write(w, w.at(), head, s.ID.Index, body); err != nil {
			return err
		}
		return w.confirm()
	})
}

// Restore writes one slot of a rebuild, whose body comes from write. The slot
// is checked but not synced. If Restore fails, whatever good cells were at
// that place are still there.
func (s *Shelf) Restore(place group.Place, head slot.Head, write func(body io.Writer) error) error {
	return explain(s.ID, s.restore(place, head, write))
}

func (s *Shelf) restore(place group.Place, head slot.Head, write func(io.Writer) error) error {
	w, err := s.begin(place, head, true)
	if err != nil {
		return err
	}
	defer w.close()

	_, err = s.Slot(place.Offset)
	if errors.Is(err, slot.ErrAbsent) {
		err = s.fill(w, func() error { return s.writeSlot(w, w.at(), head, write) })
	} else if err == nil || IsLoss(err) {
		err = s.replace(w, head, write)
	}
	if err == nil {
		s.order.Lock()
		defer s.order.Unlock()
		s.note(place.Offset, nil)
	}
	return err
}

// begin checks that a slot may be written, and claims its place.
func (s *Shelf) begin(place group.Place, slotHead slot.Head, rebuild bool) (*writer, error) {
	s.order.Lock()
	defer s.order.Unlock()
	head, err := s.readHead()
	switch {
	case err != nil:
		return nil, err
	case head.Sealed() && !rebuild:
		return nil, fmt.Errorf("%w: the shelf is sealed", ErrStale)
	case !validOffset(place.Offset):
		return nil, fmt.Errorf("offset %d %w", place.Offset, ErrInvalid)
	case place.Entry.Validate() != nil, place.Entry.Code != head.Label.Code, place.Entry != slotHead.Entry:
		return nil, fmt.Errorf("the file's entry %w", ErrInvalid)
	}
	return s.claim(place, rebuild)
}

// fill finds room for a slot at an empty place, and gives it back if write fails.
func (s *Shelf) fill(w *writer, write func() error) error {
	release, err := s.store.space.reserve(extentOf(w.place).Length, forSlots)
	if err != nil {
		return err
	}
	defer release()
	defer s.measure()
	if err = write(); err != nil {
		w.erase()
	}
	return err
}

// replace mends a damaged slot. The new one is made and checked in a scratch
// file first, so that a lying helper cannot turn one bad cell into many.
func (s *Shelf) replace(w *writer, head slot.Head, write func(io.Writer) error) error {
	span := extentOf(w.place).Length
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
