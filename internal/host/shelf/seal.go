package shelf

import (
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Seal puts a packing list on the shelf, syncs it with every slot written so
// far, and frees the uploads that the list omits and nobody has challenged. All
// else stays. An empty list removes the shelf, if that leaves nothing on it.
//
// A later seal replaces an earlier one, and any seal replaces a void one. Otherwise
// a seal with the same list only repairs that list, and with another it is [ErrStale].
func (s *Shelf) Seal(signed identity.Signed[group.Seal], list []byte) error {
	s.order.Lock()
	defer s.order.Unlock()
	defer s.store.index.forget(s.ID)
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
	later := !head.Sealed() || seal.Mark.Compare(head.Seal.Mark) > 0 || head.SignedSeal.Void(s.store.trust)
	if !later && seal.Contents != head.Seal.Contents {
		return fmt.Errorf("%w: the shelf has a later seal", ErrStale)
	}

	empty, understood := seal.Contents.Files == 0, seal.Contents.Files == len(places)
	defer s.measure()
	s.keep(places...) // first, since an upload that fails, or the next seal, would free them
	s.stopWriters(func(w *writer) bool { return empty || !w.rebuild && !places.Has(w.place) })
	if !understood {
		s.recent.keepAll() // A row of a later version may name any of them.
	}
	if err := s.freeUnlisted(places); err != nil {
		return err
	}
	if empty {
		if blank, err := isBlank(s.file, SlotsAt, 2*maxOffset); err != nil {
			return err
		} else if blank {
			return s.discard(permanently)
		}
	}

	r := head.next()
	if r.List, err = s.putList(head, seal.Contents, list); err != nil {
		return err
	}
	if later {
		r.Seal = &signed
	}
	if r.Clean = head.clean || s.mayMarkClean(); later || !head.copiesMatch || r.Clean != head.clean {
		err = s.writeHead(head, r)
	} else {
		err = s.sync()
	}
	if err != nil {
		return err
	}
	s.recent.keepAll()
	s.store.keepDamage(s.ID, places)
	if err := s.trimLists(r.List, len(list)); err != nil {
		return err
	}
	return s.repairLog()
}

// openList checks that a seal and a list go together, and with the shelf.
func openList(signed identity.Signed[group.Seal], list []byte, label group.Label) (group.Seal, group.List, error) {
	seal, err := signed.Peek()
	if err != nil || seal.Group != label.Shelf.Group {
		return seal, nil, fmt.Errorf("the seal %w", ErrInvalid)
	}
	places, _, err := seal.Contents.ReadList(list)
	if err != nil || !validOffset(seal.Contents.End) {
		return seal, nil, fmt.Errorf("a packing list that does not match its seal %w", ErrInvalid)
	}
	return seal, places, nil
}

// freeUnlisted frees what it may of the logged places that a list omits.
func (s *Shelf) freeUnlisted(listed group.List) error {
	l, err := s.log()
	if err != nil {
		return err
	}
	return s.freeUploads(l.places().Without(listed))
}

// freeUploads frees what it may of some places. The caller holds s.order, and has stopped the uploads to them.
func (s *Shelf) freeUploads(places group.List) error {
	for _, p := range places {
		if s.isWritten(p) {
			continue // by a rebuild, which frees it if it fails
		}
		if _, err := s.free(p); err != nil && !errors.Is(err, ErrTaken) {
			return err
		}
	}
	return nil
}

func listAt(area int) int64 { return listsAt + int64(area)*listPages*page }

func pagesFor(bytes int) int { return (bytes + page - 1) / page }

// putList writes a list unless it is on the shelf already, and returns its area.
// It spares the list that the head names, which a crash would fall back on.
func (s *Shelf) putList(head Head, contents group.Contents, list []byte) (area int, _ error) {
	l, err := s.log()
	if err != nil {
		return 0, err
	}
	lacking := pagesFor(len(list))
	switch {
	case !head.Sealed():
		lacking -= len(l.pages) // See addLogPage.
	case head.Seal.Contents != contents:
		area = 1 - head.list
	default:
		area = head.list
		if _, err := readList(s.file, head); !errors.Is(err, ErrDamaged) {
			return area, err
		}
	}
	if !head.copiesMatch { // The head that counts may not be durable yet, and the other may name this area.
		if err := s.sync(); err != nil {
			return 0, err
		}
	}
	if lacking > 0 {
		release, err := s.store.space.reserve(int64(lacking)*page, forUpkeep)
		if err != nil {
			return 0, err
		}
		defer release()
		defer s.measure()
	}
	// Whole pages, since writing part of an unreadable one would have to read it.
	padded := make([]byte, pagesFor(len(list))*page)
	copy(padded, list)
	_, err = s.file.WriteAt(padded, listAt(area))
	return area, s.store.space.noticeFull(err)
}

// trimLists frees all of the two areas but the list that the head names.
func (s *Shelf) trimLists(area, length int) error {
	end := listAt(area) + int64(pagesFor(length))*page
	if err := s.file.Punch(listsAt, listAt(area)-listsAt); err != nil {
		return err
	}
	return s.file.Punch(end, SlotsAt-end)
}
