package shelf

import (
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// TrashedShelf is a shelf in the trash, open for reading. Nothing proves or changes it.
type TrashedShelf struct {
	file  disk.File
	id    group.ShelfID
	slots slots
}

// GetTrashed opens a shelf in the trash, which the caller must close.
func (s *Store) GetTrashed(id group.ShelfID) (*TrashedShelf, error) {
	f, err := s.space.trash.open(id)
	if err != nil {
		return nil, explain(id, err)
	}
	return &TrashedShelf{f, id, slots{f, id.Index, s.keyOf(id).Open}}, nil
}

// Slot is as [Shelf.Slot].
func (s *TrashedShelf) Slot(offset int64) (*slot.Stored, error) { return s.slots.at(offset) }

// Head is as [Shelf.Head].
func (s *TrashedShelf) Head() (Head, error) { return readHead(s.file, s.id) }

// Describe returns the shelf's head and its packing list, or the head alone with [ErrDamaged].
// If it fails after an error of the disk, it returns that error too, since the shelf may yet be whole.
func (s *TrashedShelf) Describe() (Head, group.List, error) {
	r := &errorRecorder{file: s.file}
	head, places, err := readPlaces(r, s.id)
	if errors.Is(err, ErrDamaged) {
		err = errors.Join(err, r.broken)
	}
	return head, places, err
}

// Close releases the shelf.
func (s *TrashedShelf) Close() error { return s.file.Close() }

// errorRecorder keeps the last error of the disk, which the readers of a shelf take for damage.
type errorRecorder struct {
	file   disk.File
	broken error
}

func (r *errorRecorder) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.file.ReadAt(p, offset)
	if disk.IsBroken(err) {
		r.broken = err
	}
	return n, err
}

// TrashLacks reports whether it is certain that no copy of a shelf in the trash has a byte at any of some places.
func (s *Store) TrashLacks(id group.ShelfID, places group.List) bool {
	if places.Validate() != nil {
		return false
	}
	mayHaveAny := func(trashed *trashed) bool {
		if !trashed.isShelf(id) {
			return false
		}
		f, err := s.space.trash.openFile(trashed)
		if err != nil {
			return true
		}
		defer f.Close()
		return slices.ContainsFunc(places, func(p group.Place) bool {
			blank, err := isBlank(f, SlotsAt+p.Offset, spanOf(p))
			return !blank || err != nil
		})
	}
	return !slices.ContainsFunc(s.space.trash.oldestFirst(), mayHaveAny)
}
