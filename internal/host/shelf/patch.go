package shelf

import (
	"bytes"
	"io"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// patch is a slot as it should be, read through to the shelf where that has it right. Its file has only the other pages, each
// at its position on the shelf. The file begins with a bit for each page of the slot, set if the shelf's is right.
type patch struct {
	file  disk.File
	shelf io.ReaderAt
	at    int64 // where the slot begins
	right []byte

	room   *allowance // for writing
	noRoom error
}

// newPatch returns a patch that changes nothing yet.
func newPatch(file disk.File, shelf io.ReaderAt, at, span int64, room *allowance) *patch {
	right := bytes.Repeat([]byte{0xff}, int(span/page+7)/8)
	room.wanted += int64(len(right)) + page
	return &patch{file: file, shelf: shelf, at: at, right: right, room: room}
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

// byPage calls f for each part of b, which begins at a position, that lies within one page.
func byPage(b []byte, at int64, f func(part []byte, at int64) error) (done int, _ error) {
	for done < len(b) {
		n := min(len(b)-done, int(page-at%page))
		if err := f(b[done:done+n], at); err != nil {
			return done, err
		}
		done, at = done+n, at+int64(n)
	}
	return done, nil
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

// WriteAt discards the rest once there is no room, and leaves that error to [patch.finish]. The slot's
// check then comes first, so that a helper's wrong bytes do not pass for a lack of room.
func (p *patch) WriteAt(b []byte, at int64) (int, error) {
	have := make([]byte, page)
	return byPage(b, at, func(part []byte, at int64) (err error) {
		if p.noRoom != nil {
			return nil
		} else if p.has(at) {
			_, err = p.file.WriteAt(part, at)
			return err
		}
		clear(have)
		within := at % page
		_, err = p.shelf.ReadAt(have, at-within)
		if err == nil && bytes.HasPrefix(have[within:], part) || err != nil && !IsLoss(err) {
			return err
		} else if p.noRoom = p.takeRoomFor(have); p.noRoom != nil {
			return nil
		}
		n := (at - p.at) / page
		p.right[n/8] &^= 1 << (n % 8)
		copy(have[within:], part)
		_, err = p.file.WriteAt(have, at-within)
		return err
	})
}

// takeRoomFor counts the room that it takes to replace one page of the shelf.
func (p *patch) takeRoomFor(old []byte) error {
	if isZeros(old) {
		return p.room.take(page, page) // It may be a hole, which the shelf must fill too.
	}
	return p.room.take(page, 0)
}

// finish completes the file, but does not sync it.
func (p *patch) finish() error {
	if p.noRoom != nil {
		return p.noRoom
	}
	_, err := p.file.WriteAt(p.right, 0)
	return err
}
