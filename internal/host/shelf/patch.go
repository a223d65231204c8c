package shelf

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// A patch mends a slot from a file that is on the disk already: a purged copy in the trash, or the
// replacement that an earlier release left when its repair was cut short.

// parseReplacementName reads GROUP-INDEX.RANDOM.OFFSET.repair.
func parseReplacementName(name string) (id group.ShelfID, offset int64, ok bool) {
	parts := strings.Split(strings.TrimSuffix(name, batchSuffix), ".")
	id, ok = parseName(parts[0] + shelfSuffix)
	offset, err := strconv.ParseInt(parts[len(parts)-1], 10, 64)
	return id, offset, ok && err == nil && strings.HasSuffix(name, batchSuffix)
}

// patch is a slot as it should be, read through to the shelf where that has it right. Its file has only the other pages, each
// at its position on the shelf. The file begins with a bit for each page of the slot, set if the shelf's is right.
type patch struct {
	file  disk.File
	shelf io.ReaderAt
	at    int64 // where the slot begins
	right []byte
}

// readPatch opens a patch that may not have been finished. Only a check of the slot can tell.
func readPatch(file disk.File, shelf io.ReaderAt, at int64) (*patch, error) {
	right, err := io.ReadAll(io.NewSectionReader(file, 0, SlotsAt))
	return &patch{file: file, shelf: shelf, at: at, right: right}, err
}

// has reports whether the patch's own file has the page at a position.
func (p *patch) has(at int64) bool {
	n := (at - p.at) / page
	return n < 0 || n/8 >= int64(len(p.right)) || p.right[n/8]&(1<<(n%8)) == 0
}

func (p *patch) ReadAt(b []byte, at int64) (int, error) {
	return byPage(b, at, func(part []byte, at int64) (err error) {
		if p.has(at) {
			_, err = p.file.ReadAt(part, at)
		} else {
			_, err = p.shelf.ReadAt(part, at)
		}
		return err
	})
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
	case disk.IsBroken(err) || errors.Is(err, errUnreadable) || errors.Is(err, disk.ErrUnsynced):
	case err == nil || IsLoss(err) || errors.Is(err, ErrStale):
		_ = s.fs.Remove(name) // If it stays, it only wastes space.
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
