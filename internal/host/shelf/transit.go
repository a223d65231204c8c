package shelf

import (
	"errors"
	"io"
	"path"
	"strconv"
	"strings"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// A purge, and its undoing, copy no more at a time than the slack has room for. Small slots go in batches. A large one has
// a file of its own in the trash, and moves in pieces. Meanwhile that file's name ends in how many of its bytes count, which is
// a whole number of pages, and the shelf has the rest. The slot then has no header on the shelf, so it is kept and cannot be proved.
// A move that was cut short, in either direction, ends with the slot in the trash.

// piece returns how many bytes to move at a time.
func (s *space) piece() int64 { return max(16*page, s.slack()/2/page*page) }

func transitSuffix(counted int64) string { return transitPrefix + strconv.FormatInt(counted, 10) }

func parseTransitName(name string) (counted int64, ok bool) {
	digits, ok := strings.CutPrefix(path.Ext(name), transitPrefix)
	counted, err := strconv.ParseInt(digits, 10, 64)
	return counted, ok && err == nil && counted > 0
}

// loneSlotAt is where the slot begins in a file that has only one.
const loneSlotAt = purgedPlacesAt + group.PlaceSize

// purgeInPieces moves one slot to the trash. The caller holds s.store.transit and s.order.
func (s *Shelf) purgeInPieces(l *placeLog, nonce uint64, p group.Place) error {
	// Otherwise a bad sector would leave the slot in transit, and hold up every later purge of the shelf.
	if _, err := io.Copy(io.Discard, io.NewSectionReader(s.file, SlotsAt+p.Offset, spanOf(p))); err != nil {
		return err
	}
	const first = 2 * page // of the file, which then has the slot's first page
	copied, err := s.trashFile(transitSuffix(first), func(f disk.File) error {
		if _, err := f.WriteAt(purgedHead(group.List{p}), 0); err != nil {
			return err
		}
		return copyReadable(f, loneSlotAt, s.file, SlotsAt+p.Offset, first-loneSlotAt)
	})
	if err != nil {
		return err
	}
	err = s.ifNonceIsGood(nonce, group.List{p}, func() error { return s.punchRange(l, p.Offset, page) })
	if errors.Is(err, errOldPurge) {
		_ = s.store.space.trash.remove(copied)
	}
	if err != nil {
		return err
	}
	return s.settle(copied)
}

// settleAll ends the moves of a shelf's slots that a crash or an error has cut short. The caller holds s.store.transit.
func (s *Shelf) settleAll() error {
	s.order.Lock()
	defer s.order.Unlock()
	for _, f := range s.store.space.trash.inTransit() {
		if f.id != s.ID {
			continue
		} else if err := s.settle(f); err != nil {
			return err
		}
	}
	return nil
}

// settleAll is [Shelf.settleAll] for every shelf. One that is missing may yet come back from the trash.
func (s *Store) settleAll() (err error) {
	for _, f := range s.space.trash.inTransit() {
		sh, failure := s.Get(f.id)
		if failure == nil {
			failure = explain(f.id, sh.settleAll())
			sh.Close()
		}
		if !IsLoss(failure) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// settle moves the rest of a slot to its file in the trash, or removes that file if the slot has its header on the shelf.
// The caller holds s.store.transit and s.order.
func (s *Shelf) settle(purged *trashed) (err error) {
	trash := s.store.space.trash
	defer purged.beginMove(&err)()
	f, err := trash.openFile(purged)
	if disk.IsMissing(err) {
		return trash.remove(purged)
	} else if err != nil {
		return err
	}
	defer f.Close()
	defer s.measure()
	defer trash.measure(purged, f)
	places, err := readPurged(f)
	if IsLoss(err) || err == nil && len(places) != 1 {
		return trash.setSuffix(purged, purgedSuffix) // It stays its time, as any damaged one does.
	} else if err != nil {
		return err
	}
	p := places[0]
	s.stopWriters(func(w *writer) bool { return overlap(w.place, p) })
	// What follows depends on the file's name and the slot's header, which a killed process may have left unsynced.
	if err := errors.Join(s.store.fs.Sync(), s.sync()); err != nil {
		return err
	}
	l, err := s.checkedLog()
	if err != nil {
		return err
	}
	if _, err := s.slotsIn(s.file).at(p.Offset); err == nil && l.places().Has(p) {
		if err := s.mendFirstPage(p, f); err != nil {
			return err
		}
		return trash.remove(purged)
	} else if err != nil && !IsLoss(err) {
		return err
	} else if l.places().Has(p) { // If not, all of it has left, and the place may be another slot's.
		if err := s.moveOut(l, p, purged, f); err != nil {
			return err
		}
	}
	return trash.setSuffix(purged, purgedSuffix)
}

// mendFirstPage writes a slot's first page again from its file in transit, if that makes a damaged slot whole.
// The page has more than the header, and a power cut may have torn it.
func (s *Shelf) mendFirstPage(p group.Place, from disk.File) error {
	if err := s.slotsIn(s.file).verify(p); disk.IsBroken(err) || !IsLoss(err) {
		return err
	}
	mended := withPage{under: s.file, at: SlotsAt + p.Offset, page: make([]byte, page)}
	_, err := from.ReadAt(mended.page, loneSlotAt)
	if err == nil {
		err = s.slotsIn(mended).verify(p)
	}
	if IsLoss(err) && !disk.IsBroken(err) {
		return nil // The damage is elsewhere.
	} else if err != nil {
		return err
	} else if _, err := s.file.WriteAt(mended.page, mended.at); err != nil {
		return err
	}
	s.note(p.Offset, nil)
	return s.sync()
}

// withPage reads a file as if it had another page at one position.
type withPage struct {
	under io.ReaderAt
	at    int64
	page  []byte
}

func (w withPage) ReadAt(b []byte, at int64) (int, error) {
	return byPage(b, at, func(part []byte, at int64) (err error) {
		if at/page*page == w.at {
			copy(part, w.page[at-w.at:])
		} else {
			_, err = w.under.ReadAt(part, at)
		}
		return err
	})
}

func (s *Shelf) moveOut(l *placeLog, p group.Place, purged *trashed, to disk.File) (err error) {
	space, end := s.store.space, loneSlotAt+spanOf(p)
	for counted, freed := space.trash.counted(purged), int64(0); ; {
		moved := min(counted-loneSlotAt, spanOf(p)) / page * page
		if moved > freed {
			holding(&s.recent.mu, func() { err = s.punchRange(l, p.Offset+freed, moved-freed) })
		}
		if freed = moved; err != nil {
			return err
		} else if counted >= end {
			return s.sync()
		}
		n := min(space.piece(), end-counted)
		if err := copyReadable(to, counted, s.file, SlotsAt+p.Offset+counted-loneSlotAt, n); err != nil {
			return err
		} else if err := to.Sync(); err != nil {
			return err
		}
		counted += (n + page - 1) / page * page
		if err := space.trash.setSuffix(purged, transitSuffix(counted)); err != nil {
			return err
		}
	}
}

// moveIn moves a slot from a file of its own to its empty place, from its end to its start.
func (w *writer) moveIn(purged *trashed, from disk.File) error {
	space := w.shelf.store.space
	defer space.trash.measure(purged, from)
	for left := spanOf(w.place); left > 0; {
		if err := space.trash.setSuffix(purged, transitSuffix(left+page)); err != nil {
			return err
		} else if err := from.Truncate(left + page); err != nil {
			return err
		}
		n := max(page, min(space.piece(), left-page)) // The header comes alone, once the rest is durable.
		left -= n
		if err := copyReadable(w, w.at()+left, from, loneSlotAt+left, n); err != nil {
			return err
		} else if err := w.shelf.confirm([]*writer{w}); err != nil {
			return err
		}
	}
	return nil
}

func (t *trash) inTransit() (files []*trashed) {
	for _, f := range t.oldestFirst() {
		if f.purged && t.counted(f) > 0 {
			files = append(files, f)
		}
	}
	return files
}

// counted returns how many bytes of a file in transit count, or zero for any other file.
func (t *trash) counted(f *trashed) int64 {
	t.changing.Lock()
	defer t.changing.Unlock()
	if counted, ok := parseTransitName(f.name); ok {
		return counted
	}
	return 0
}

// setSuffix renames a file of purged slots, durably.
func (t *trash) setSuffix(f *trashed, suffix string) error {
	t.changing.Lock()
	defer t.changing.Unlock()
	name := strings.TrimSuffix(f.name, path.Ext(f.name)) + suffix
	if err := t.fs.Rename(f.name, name); err != nil {
		return err
	}
	f.name = name
	return t.fs.Sync()
}

// measure notes the size of a file that has changed.
func (t *trash) measure(f *trashed, file disk.File) {
	if size, err := file.Allocated(); err == nil {
		holding(&t.changing, func() { holding(&t.mu, func() { f.size = size }) })
	}
}
