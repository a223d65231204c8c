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

// replacementSuffix ends the name of a file that holds the [patch] for one damaged slot.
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

// replace repairs a damaged slot. Its right pages go to a file of their own until the slot has been checked, so that a lying
// helper cannot turn one bad cell into many. A power cut cannot either: that file is durable from before
// the shelf is touched until after it is synced, and [Open] finishes the work.
func (s *Shelf) replace(w *writer, head slot.Head, write func(io.Writer) error) error {
	room := &allowance{space: s.store.space}
	defer room.release()
	defer s.measure()

	fsys, name := s.store.fs, replacementName(s.ID, w.place.Offset)
	file, err := fsys.Create(name)
	if err != nil {
		return err
	}
	replacement := newPatch(file, s.file, w.at(), spanOf(w.place), room)
	if err = s.writeSlot(replacement, w.at(), head, write); err == nil {
		err = replacement.finish()
	}
	if err == nil {
		err = s.slotsIn(replacement).verify(w.place) // The shelf may not read as it did when it was compared.
	}
	if err == nil {
		err = s.copyOver(w, replacement)
	}
	file.Close()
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
func (s *Shelf) copyOver(w *writer, replacement *patch) error {
	if err := errors.Join(replacement.file.Sync(), s.store.fs.Sync()); err != nil {
		return err
	}
	err := s.copyWrongPages(w, replacement)
	if err != nil {
		s.wholeness.reset(false) // The slot may have its header now, and not all of its body.
	}
	return errors.Join(err, s.confirm([]*writer{w}))
}

func (s *Shelf) copyWrongPages(w *writer, replacement *patch) error {
	want, have := make([]byte, page), make([]byte, page)
	for at := w.at(); at < SlotsAt+w.place.End(); at += page {
		if !replacement.has(at) {
			continue
		} else if _, err := replacement.ReadAt(want, at); err != nil {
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
	file, err := s.fs.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	sh, err := s.Get(id)
	if err != nil {
		return err
	}
	defer sh.Close()
	replacement, err := readPatch(file, sh.file, SlotsAt+offset)
	if err != nil {
		return err
	}
	stored, err := sh.slotsIn(replacement).at(offset)
	if err == nil {
		err = stored.Verify()
	}
	if err != nil {
		return err // It was never finished, and the shelf never touched. Or more of the slot has been damaged since.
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
