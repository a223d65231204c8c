package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

// mendSuffix ends the name of a file that holds the replacement for one damaged
// slot. It lies at the same position as on the shelf, since a slot's header is
// good for that one alone.
const mendSuffix = ".mend"

func mendName(id group.ShelfID, offset int64) string {
	return freshName(id, fmt.Sprintf(".%d%s", offset, mendSuffix))
}

func parseMendName(name string) (id group.ShelfID, offset int64, ok bool) {
	parts := strings.Split(strings.TrimSuffix(name, mendSuffix), ".")
	id, ok = parseName(parts[0] + shelfSuffix)
	offset, err := strconv.ParseInt(parts[len(parts)-1], 10, 64)
	return id, offset, ok && err == nil
}

// replace mends a damaged slot. The new one is made and checked in a file of its
// own, so that a lying helper cannot turn one bad cell into many. That file is
// durable from before the shelf is touched until after it is synced, so neither
// can a power cut: [Open] finishes the work.
func (s *Shelf) replace(w *writer, head slot.Head, write func(io.Writer) error) error {
	release, err := s.store.space.reserve(2*spanOf(w.place), forUpkeep) // The damage may be a hole.
	if err != nil {
		return err
	}
	defer release()
	defer s.measure()

	fsys, name := s.store.fs, mendName(s.ID, w.place.Offset)
	replacement, err := fsys.Create(name)
	if err != nil {
		return err
	}
	defer fsys.Remove(name)
	defer replacement.Close()
	if err := s.writeSlot(replacement, w.at(), head, write); err != nil {
		return err
	}
	return s.copyOver(w, replacement)
}

// copyOver syncs a checked replacement, and then writes the pages of it that the
// shelf has wrong. No good page is written, so none can be torn.
func (s *Shelf) copyOver(w *writer, replacement disk.File) error {
	if err := errors.Join(replacement.Sync(), s.store.fs.Sync()); err != nil {
		return err
	}
	want, have := make([]byte, page), make([]byte, page)
	for at := w.at(); at < SlotsAt+w.place.End(); at += page {
		if _, err := replacement.ReadAt(want, at); err != nil {
			return err
		}
		_, err := s.file.ReadAt(have, at)
		if IsLoss(err) || err == nil && !bytes.Equal(have, want) {
			_, err = w.WriteAt(want, at)
		}
		if err != nil {
			return err
		}
	}
	return s.confirm([]*writer{w})
}

// resumeMend finishes the replacement of a slot that a crash cut short. After a
// passing trouble it leaves the file for the next start.
func (s *Store) resumeMend(name string) {
	id, offset, ok := parseMendName(name)
	if !ok {
		return // not ours to remove
	}
	if err := s.applyMend(name, id, offset); err == nil || IsLoss(err) || errors.Is(err, ErrStale) {
		_ = s.fs.Remove(name) // If it stays, it only wastes space.
	}
}

func (s *Store) applyMend(name string, id group.ShelfID, offset int64) error {
	replacement, err := s.fs.Open(name)
	if err != nil {
		return err
	}
	defer replacement.Close()
	stored, err := openSlot(replacement, id, offset)
	if err == nil {
		err = stored.Verify()
	}
	if err != nil {
		return err // It was never finished, so the shelf was never touched.
	}
	sh, err := s.Get(id)
	if err != nil {
		return err
	}
	defer sh.Close()
	writers, err := sh.begin(group.List{{Offset: offset, Entry: stored.Entry}}, true)
	for _, w := range writers {
		defer w.close()
	}
	if err != nil {
		return err
	}
	defer sh.measure()
	return sh.copyOver(writers[0], replacement)
}
