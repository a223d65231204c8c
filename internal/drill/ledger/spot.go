package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// slotsAt is where a shelf's slots begin, by docs/format.md.
const slotsAt = 2 << 20

// Spot is a good slot, and where its bytes lie.
type Spot struct {
	record.Slot // whose Offset counts from the start of the file
	GroupID     group.ID
	Entry       slot.Entry
	File        string // the shelf's, by name
	folder      Folder
	bodyAt      int64
}

func (d *Disk) spots() (all []Spot) {
	for _, s := range d.shelves {
		all = append(all, s.spots...)
	}
	slices.SortFunc(all, func(a, b Spot) int { return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Offset, b.Offset)) })
	return all
}

// scan finds the good slots in a shelf's file. Of those in trusted it checks
// only that they still have their headers.
func scan(folder Folder, name string, trusted []Spot) (*shelf, error) {
	digits, _, _ := strings.Cut(name, "-")
	id, err := group.ParseID(digits)
	if err != nil {
		return nil, fmt.Errorf("the name of shelf %s: %w", name, err)
	}
	file, err := folder.FS().Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	found := new(shelf)
	if found.bytes, err = file.Allocated(); err != nil {
		return nil, fmt.Errorf("the size of %s: %w", name, err)
	}
	found.name, _ = shelfNamed(name)
	for at := int64(slotsAt); ; {
		if at, err = file.NextData(at); err == io.EOF {
			return found, nil
		}
		spot := Spot{GroupID: id, File: name, folder: folder}
		if at -= at % slot.Align; err == nil {
			err = spot.read(file, at, trusted)
		}
		switch {
		case err == nil:
			found.spots = append(found.spots, spot)
			at += spot.Entry.Layout().Span()
		case errors.Is(err, slot.ErrAbsent) || errors.Is(err, slot.ErrDamaged):
			at += slot.Align
		default:
			return nil, fmt.Errorf("read %s at %d: %w", name, at, err)
		}
	}
}

func (s *Spot) read(file disk.File, at int64, trusted []Spot) error {
	stored, err := slot.Open(file, at)
	if err != nil {
		return err
	}
	s.Slot = record.Slot{Root: record.Name(stored.Entry.Root[:]), Group: record.Name(s.GroupID[:]), Offset: at, Index: stored.Index, Term: stored.Entry.Term.Duration()}
	s.Entry, s.bodyAt = stored.Entry, stored.BodyAt()
	i, known := slices.BinarySearchFunc(trusted, at, func(s Spot, at int64) int { return cmp.Compare(s.Offset, at) })
	if known && trusted[i] == *s {
		return nil
	}
	return stored.Verify()
}

// Place returns the slot's place, as a packing list has it.
func (s Spot) Place() group.Place { return group.Place{Offset: s.Offset - slotsAt, Entry: s.Entry} }

// RemoveShelf deletes the whole shelf that the slot lies on.
func (s Spot) RemoveShelf() error {
	return cmp.Or(s.folder.FS().Remove(s.File), s.folder.FS().Sync())
}

// Cells returns the number of cells in the slot's body.
func (s Spot) Cells() int64 { return (s.Entry.Layout().Body() + merkle.CellSize - 1) / merkle.CellSize }

// Erase overwrites the whole slot with zeros.
func (s Spot) Erase() error {
	return s.rewrite(s.Offset, s.Entry.Layout().Span(), func(b []byte) { clear(b) })
}

// Rot flips one bit in each of some cells of the slot's body.
func (s Spot) Rot(cells ...int64) error {
	return s.rewrite(s.bodyAt, s.Entry.Layout().Body(), func(body []byte) {
		for _, cell := range cells {
			body[cell*merkle.CellSize] ^= 1
		}
	})
}

// RotAll flips one bit in every cell of the slot's body. Undo flips back those that nobody has written over.
func (s Spot) RotAll() (undo func() error, _ error) {
	var rotted []byte // the first byte of each cell
	undo = func() error {
		return s.rewrite(s.bodyAt, s.Entry.Layout().Body(), func(body []byte) {
			for cell, b := range rotted {
				if body[cell*merkle.CellSize] == b {
					body[cell*merkle.CellSize] ^= 1
				}
			}
		})
	}
	return undo, s.rewrite(s.bodyAt, s.Entry.Layout().Body(), func(body []byte) {
		for cell := range slices.Chunk(body, merkle.CellSize) {
			cell[0] ^= 1
			rotted = append(rotted, cell[0])
		}
	})
}

// UnderRepair reports whether the host has begun to write a replacement for the slot, beside it or over it.
func (s Spot) UnderRepair() bool {
	files, _ := s.folder.FS().List() // The watch reports a folder that cannot be read.
	for name := range files {
		if strings.HasPrefix(name, s.GroupID.String()) && strings.HasSuffix(name, ".repair") {
			return true
		}
	}
	file, err := s.folder.FS().Open(s.File)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = slot.Open(file, s.Offset)
	return err != nil
}

func (s Spot) rewrite(at, length int64, change func([]byte)) error {
	file, err := s.folder.FS().Open(s.File)
	if err != nil {
		return err
	}
	b := make([]byte, length)
	n, err := file.ReadAt(b, at)
	if err == io.EOF { // The file may end in the slot's padding, or have just been cut back.
		err = nil
	}
	if err == nil {
		change(b)
		_, err = file.WriteAt(b[:n], at)
	}
	return errors.Join(err, file.Sync(), file.Close())
}
