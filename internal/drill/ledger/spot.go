package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/merkle"
	"github.com/ferrowood/holdfast/internal/slot"
)

// slotsAt is where a shelf's slots begin, by docs/format.md.
const slotsAt = 2 << 20

// Spot is a good slot, and where its bytes lie.
type Spot struct {
	record.Slot // whose Offset counts from the start of the file
	GroupID     group.ID
	Entry       slot.Entry
	Path        string
	bodyAt      int64
}

func (d *Disk) spots() (all []Spot) {
	for _, s := range d.shelves {
		all = append(all, s.spots...)
	}
	slices.SortFunc(all, func(a, b Spot) int { return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Offset, b.Offset)) })
	return all
}

// scan finds the good slots in a shelf's file. Of those in trusted it checks
// only that they still have their headers.
func scan(path string, trusted []Spot) (spots []Spot, err error) {
	digits, _, _ := strings.Cut(filepath.Base(path), "-")
	id, err := group.ParseID(digits)
	if err != nil {
		return nil, fmt.Errorf("the name of shelf %s: %w", path, err)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	for at := int64(slotsAt); at < info.Size(); {
		spot, err := read(file, id, at, trusted)
		switch {
		case err == nil:
			spots = append(spots, spot)
			at += spot.Entry.Layout().Span()
		case errors.Is(err, slot.ErrAbsent) || errors.Is(err, slot.ErrDamaged):
			at += slot.Align
		default:
			return nil, fmt.Errorf("read %s at %d: %w", path, at, err)
		}
	}
	return spots, nil
}

func read(file *os.File, id group.ID, at int64, trusted []Spot) (Spot, error) {
	stored, err := slot.Open(file, at)
	if err != nil {
		return Spot{}, err
	}
	spot := Spot{
		Slot:    record.Slot{Root: record.Name(stored.Entry.Root[:]), Group: record.Name(id[:]), Offset: at, Index: stored.Index},
		GroupID: id, Entry: stored.Entry, Path: file.Name(), bodyAt: stored.BodyAt(),
	}
	i, known := slices.BinarySearchFunc(trusted, at, func(s Spot, at int64) int { return cmp.Compare(s.Offset, at) })
	if known && trusted[i] == spot {
		return spot, nil
	}
	return spot, stored.Verify()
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

func (s Spot) rewrite(at, length int64, change func([]byte)) error {
	file, err := os.OpenFile(s.Path, os.O_RDWR, 0)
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
	return errors.Join(err, file.Close())
}
