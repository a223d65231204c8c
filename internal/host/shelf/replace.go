package shelf

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// replacementSuffix ends the name of a file that holds the replacement for one damaged
// slot. It lies at the same position as on the shelf, since a slot's header is
// good for that one alone.
const replacementSuffix = ".repair"

func replacementName(id group.ShelfID, offset int64) string {
	return freshName(id, fmt.Sprintf(".%d%s", offset, replacementSuffix))
}

func parseReplacementName(name string) (id group.ShelfID, offset int64, ok bool) {
	parts := strings.Split(strings.TrimSuffix(name, replacementSuffix), ".")
	id, ok = parseName(parts[0] + shelfSuffix)
	offset, err := strconv.ParseInt(parts[len(parts)-1], 10, 64)
	return id, offset, ok && err == nil && strings.HasSuffix(name, replacementSuffix)
}

// replace repairs a damaged slot. The new slot is made and checked in a file of its own, so that a lying
// helper cannot turn one bad cell into many. A power cut cannot either: that file is durable from before
// the shelf is touched until after it is synced, and [Open] finishes the work.
func (s *Shelf) replace(w *writer, head slot.Head, write func(io.Writer) error) error {
	release, err := s.store.space.reserveAfresh(2*spanOf(w.place), forUpkeep) // The damage may be a hole.
	if err != nil {
		return err
	}
	defer release()
	defer s.measure()

	fsys, name := s.store.fs, replacementName(s.ID, w.place.Offset)
	replacement, err := fsys.Create(name)
	if err != nil {
		return err
	}
	if err = s.writeSlot(replacement, w.at(), head, write); err == nil {
		err = s.copyOver(w, replacement)
	}
	replacement.Close()
	s.store.removeReplacement(name, err)
	return err
}

// removeReplacement removes a replacement after a repair that ended in err, unless pages that were
// copied from it may yet be torn.
func (s *Store) removeReplacement(name string, err error) {
	if !errors.Is(err, disk.ErrUnsynced) {
		_ = s.fs.Remove(name) // If it stays, it only wastes space.
	}
}

// copyOver syncs a checked replacement, and then writes the pages of it that the
// shelf has wrong. It syncs the shelf even if it could not write them all.
func (s *Shelf) copyOver(w *writer, replacement disk.File) error {
	if err := errors.Join(replacement.Sync(), s.store.fs.Sync()); err != nil {
		return err
	}
	err := s.copyWrongPages(w, replacement)
	if err != nil {
		s.wholeness.reset(false) // The slot may have its header now, and not all of its body.
	}
	return errors.Join(err, s.confirm([]*writer{w}))
}

func (s *Shelf) copyWrongPages(w *writer, replacement disk.File) error {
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
	return nil
}

// resumeReplacement finishes the replacement of a slot that a crash or a failed sync cut short. After an
// error that may pass, it leaves the file for the next start.
func (s *Store) resumeReplacement(name string) {
	id, offset, _ := parseReplacementName(name)
	switch err := s.applyReplacement(name, id, offset); {
	case disk.IsBroken(err) || errors.Is(err, errUnreadable):
	case err == nil || IsLoss(err) || errors.Is(err, ErrStale):
		s.removeReplacement(name, err)
	}
}

func (s *Store) applyReplacement(name string, id group.ShelfID, offset int64) error {
	replacement, err := s.fs.Open(name)
	if err != nil {
		return err
	}
	defer replacement.Close()
	sh, err := s.Get(id)
	if err != nil {
		return err
	}
	defer sh.Close()
	stored, err := sh.slotsIn(replacement).at(offset)
	if err == nil {
		err = stored.Verify()
	}
	if err != nil {
		return err // It was never finished, so the shelf was never touched.
	}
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
