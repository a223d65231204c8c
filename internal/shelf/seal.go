package shelf

import (
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
)

// Seal puts a packing list on the shelf, syncs it with every slot written so
// far, and frees all that the list omits. An empty list removes the shelf.
//
// A later seal replaces an earlier one. An earlier one with the same list only
// mends that list, and with another it is [ErrStale].
func (s *Shelf) Seal(signed identity.Signed[group.Seal], list []byte) error {
	s.order.Lock()
	defer s.order.Unlock()
	s.store.unproved.forgetShelf(s.ID)
	return explain(s.ID, s.seal(signed, list))
}

func (s *Shelf) seal(signed identity.Signed[group.Seal], list []byte) error {
	head, err := s.readHead()
	if err != nil {
		return err
	}
	seal, places, err := openList(signed, list, head.Label)
	if err != nil {
		return err
	}
	later := !head.Sealed() || seal.Mark.Compare(head.Seal.Mark) > 0
	if !later && seal.Contents != head.Seal.Contents {
		return fmt.Errorf("%w: the shelf has a later seal", ErrStale)
	}
	if len(places) == 0 && head.Sealed() {
		return s.discard(toTrash) // A keeper once said that these slots mattered.
	} else if len(places) == 0 {
		return s.discard(forGood)
	}

	s.stopWriters(func(w *writer) bool { return !names(places, w.place) })
	defer s.measure()
	r := head.next()
	if r.List, err = s.putList(head, seal.Contents, list); err != nil {
		return err
	}
	if later {
		r.Seal = &signed
	}
	if later || !head.twin {
		if err := s.writeHead(head, r); err != nil {
			return err
		}
	}
	if err := s.sync(); err != nil {
		return err
	}
	s.store.keepDamage(s.ID, places)
	return s.trim(places, r.List)
}

// openList checks that a seal and a list go together, and with the shelf.
func openList(signed identity.Signed[group.Seal], list []byte, label group.Label) (group.Seal, group.List, error) {
	seal, err := signed.Peek()
	if err != nil || seal.Group != label.Shelf.Group {
		return seal, nil, fmt.Errorf("the seal %w", ErrInvalid)
	}
	places, err := group.DecodeList(list)
	if err != nil || places.Contents() != seal.Contents || !validOffset(seal.Contents.End) {
		return seal, nil, fmt.Errorf("a packing list that does not match its seal %w", ErrInvalid)
	}
	return seal, places, nil
}

func names(places group.List, p group.Place) bool {
	listed, ok := places.At(p.Offset)
	return ok && listed == p
}

// putList writes a list after its last slot, unless it is on the shelf already.
// It spares the list that the head names, which a crash would fall back on.
func (s *Shelf) putList(head Head, contents group.Contents, list []byte) (extent, error) {
	at := extent{Offset: contents.End, Length: int64(len(list))}
	if head.Sealed() && head.Seal.Contents == contents {
		at = head.list
		if _, err := readList(s.file, head); !errors.Is(err, ErrDamaged) {
			return at, err
		}
	} else if head.Sealed() && at.overlaps(head.list) {
		at.Offset = head.list.end()
	}
	release, err := s.store.space.reserve(at.end()-at.Offset, forUpkeep)
	if err != nil {
		return at, err
	}
	defer release()
	defer s.measure()
	// Whole pages, since writing part of an unreadable one would have to read it.
	padded := make([]byte, at.end()-at.Offset)
	copy(padded, list)
	_, err = s.file.WriteAt(padded, headSize+at.Offset)
	return at, s.store.space.noticeFull(err)
}

// trim frees all but the head, the slots at places and the list after them.
func (s *Shelf) trim(places group.List, list extent) error {
	var from int64
	keep := func(e extent) (err error) {
		if e.Offset > from {
			err = s.file.Punch(headSize+from, e.Offset-from)
		}
		from = e.end()
		return err
	}
	for _, p := range places {
		if err := keep(extentOf(p)); err != nil {
			return err
		}
	}
	if err := keep(list); err != nil {
		return err
	}
	if err := s.file.Truncate(headSize + list.end()); err != nil {
		return err
	}
	return s.sync()
}
