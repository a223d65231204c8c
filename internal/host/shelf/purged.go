package shelf

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// The slots that a purge takes from a shelf go to the trash, in a file of their own. It has their
// number in four bytes, their places, and then each slot's bytes as they lay on the shelf.

const purgedPlacesAt = 4

func purgedHead(places group.List) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(places))), places.Encode()...)
}

// trashSlots copies some slots to the trash, and returns once the copy is durable. It reserves no room.
func (s *Shelf) trashSlots(from io.ReaderAt, places group.List) (*trashed, error) {
	return s.trashFile(purgedSuffix, func(f disk.File) error { return writePurged(f, from, places) })
}

func (s *Shelf) trashFile(suffix string, write func(disk.File) error) (*trashed, error) {
	fsys, name := s.store.fs, trashName(s.ID, 0, suffix)
	f, err := fsys.Create(name + disk.TempSuffix)
	if err != nil {
		return nil, err
	}
	var size int64
	if err = write(f); err == nil {
		err = f.Sync()
	}
	if err == nil {
		size, err = f.Allocated()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fsys.Rename(name+disk.TempSuffix, name)
	}
	if err != nil {
		_ = fsys.Remove(name + disk.TempSuffix) // The next start does that too.
		return nil, err
	}
	return s.store.space.trash.add(&trashed{id: s.ID, name: name, size: size}, 0), fsys.Sync()
}

// purgedSize returns the most disk that [Shelf.trashSlots] takes.
func purgedSize(places group.List) int64 {
	size := int64(purgedPlacesAt + page)
	for _, p := range places {
		size += group.PlaceSize + spanOf(p)
	}
	return size
}

func writePurged(f disk.File, from io.ReaderAt, places group.List) error {
	head := purgedHead(places)
	if _, err := f.WriteAt(head, 0); err != nil {
		return err
	}
	at := int64(len(head))
	for _, p := range places {
		if err := copyReadable(f, at, from, SlotsAt+p.Offset, spanOf(p)); err != nil {
			return err
		}
		at += spanOf(p)
	}
	return nil
}

// copyReadable copies n bytes, with zeros for those beyond the end of the file. It fails at an error of the disk, which may pass.
func copyReadable(to io.WriterAt, toAt int64, from io.ReaderAt, fromAt, n int64) error {
	buf := make([]byte, min(n, 16*page))
	for done := int64(0); done < n; done += int64(len(buf)) {
		buf = buf[:min(n-done, int64(len(buf)))]
		clear(buf)
		if _, err := from.ReadAt(buf, fromAt+done); disk.IsBroken(err) || err != nil && !IsLoss(err) {
			return err
		} else if _, err := to.WriteAt(buf, toAt+done); err != nil {
			return err
		}
	}
	return nil
}

// unpurge puts the slots of one file in the trash back on their shelf. The file stays, and that is
// no error, if it is damaged, the shelf is gone, or another slot has taken one of the places. The caller holds s.transit.
func (s *Store) unpurge(purged *trashed) (restored bool, err error) {
	defer func() {
		if IsLoss(err) || errors.Is(err, ErrTaken) || errors.Is(err, ErrInvalid) {
			err = nil
		}
	}()
	sh, err := s.Get(purged.id)
	if err != nil {
		return false, err
	}
	defer sh.Close()
	defer purged.beginMove(&err)()
	f, err := s.space.trash.openFile(purged)
	if disk.IsMissing(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer f.Close()
	places, err := readPurged(f)
	if err != nil {
		return false, err
	}
	usable, err := sh.Expect(places)
	if err != nil {
		return false, err
	}
	at, allBack := int64(purgedPlacesAt+len(places)*group.PlaceSize), len(usable) == len(places)
	for _, p := range places {
		if usable.Has(p) {
			write := func(w *writer) error {
				if !w.empty {
					return w.mergeIn(f, at)
				} else if len(places) == 1 && spanOf(p) > s.space.piece() {
					return w.moveIn(purged, f)
				}
				return w.copyIn(f, at)
			}
			if err := sh.putBack(p, write); errors.Is(err, errStillDamaged) {
				allBack = false
			} else if err != nil {
				return false, err
			} else {
				restored = true
			}
		}
		at += spanOf(p)
	}
	if err := sh.sync(); err != nil || !allBack {
		return restored, err
	}
	return true, s.space.trash.remove(purged)
}

func readPurged(f disk.File) (group.List, error) {
	count := make([]byte, purgedPlacesAt)
	if _, err := f.ReadAt(count, 0); err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.NewSectionReader(f, purgedPlacesAt, int64(min(binary.BigEndian.Uint32(count), group.MaxFiles))*group.PlaceSize))
	if err != nil {
		return nil, err
	}
	places, err := group.DecodeList(encoded)
	if err != nil {
		return nil, ErrDamaged
	}
	return places, nil
}

// putBack has write fill a slot's place. It reserves no room,
// since the copy in the trash is about to free as much, and other purged slots would give way.
func (s *Shelf) putBack(place group.Place, write func(*writer) error) error {
	writers, err := s.begin(group.List{place}, true)
	for _, w := range writers {
		defer w.close()
	}
	if err != nil {
		return err
	}
	s.keep(place)
	defer s.measure()
	return write(writers[0])
}

// copyIn copies a slot to its empty place. Its header comes last, as for any slot.
func (w *writer) copyIn(from io.ReaderAt, at int64) (err error) {
	defer func() {
		if err != nil {
			w.erase()
		}
	}()
	if err := w.markUnfinished(); err != nil {
		return err
	} else if err := copyReadable(w, w.at()+page, from, at+page, spanOf(w.place)-page); err != nil {
		return err
	}
	return copyReadable(w, w.at(), from, at, page)
}

// mergeIn repairs a damaged slot from its copy, if that is whole, or the two make a whole one. A purge that was cut short,
// and done again by a release that knows no files in transit, leaves a part of the slot in each of two files.
func (w *writer) mergeIn(from disk.File, at int64) error {
	s := w.shelf
	if err := s.slotsIn(s.file).verify(w.place); !IsLoss(err) {
		return err
	}
	for _, under := range []io.ReaderAt{bytes.NewReader(nil), s.file} {
		merged := &patch{file: overlay{File: from, under: under, shift: at - w.at()}}
		if err := s.slotsIn(merged).verify(w.place); IsLoss(err) {
			continue
		} else if err != nil {
			return err
		} else if err := s.copyOver(w, merged); err != nil {
			return err
		}
		holding(&s.order, func() { s.note(w.place.Offset, nil) })
		return nil
	}
	return errStillDamaged
}

// errStillDamaged keeps a copy in the trash, since it may have pages that its slot lacks.
var errStillDamaged = errors.New("neither a slot nor its copy is whole")

// overlay is a purged slot, read at its position on the shelf. Where it has zeros, the bytes under it show.
type overlay struct {
	disk.File
	under io.ReaderAt
	shift int64 // from a position on the shelf to one in the file
}

func (o overlay) ReadAt(b []byte, at int64) (int, error) {
	over := make([]byte, len(b))
	clear(b)
	if _, err := o.under.ReadAt(b, at); err != nil && !IsLoss(err) {
		return 0, err
	} else if _, err := o.File.ReadAt(over, at+o.shift); err != nil && !IsLoss(err) {
		return 0, err
	}
	for i := range b {
		b[i] = cmp.Or(over[i], b[i])
	}
	return len(b), nil
}
