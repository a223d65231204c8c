package shelf

import (
	"errors"
	"io"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// restoreHolesFor bounds what [space.restoreHoles] adds to a start, to well under a grace. The next start goes on with the rest.
const restoreHolesFor = 30 * time.Second

// restoreHoles makes shelves sparse again if the folder is over its limit, and corrects their sizes in files.
// A copy by tar, scp or rsync fills the holes, which adds nearly [SlotsAt] to each shelf. Nothing else may be using the folder.
func (s *space) restoreHoles(files map[string]int64) {
	var total int64
	for _, size := range files {
		total += size
	}
	if total <= s.limit || s.noHoles {
		return
	}
	began := time.Now()
	for name, size := range files {
		_, isShelf := parseName(name)
		if !isShelf && !strings.HasSuffix(name, trashSuffix) || size <= SlotsAt || time.Since(began) > restoreHolesFor {
			continue
		}
		f, err := s.fs.Open(name)
		if err != nil {
			continue
		}
		if length, err := f.Size(); err == nil && size >= length {
			_ = punchZeros(f) // What stays filled only takes room.
			if size, err := f.Allocated(); err == nil {
				files[name] = size
			}
		}
		f.Close()
	}
}

// punchZeros frees the pages before a shelf's slots that hold only zeros. The file reads the same afterwards.
func punchZeros(f disk.File) error {
	front := make([]byte, SlotsAt)
	n, err := f.ReadAt(front, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	for at := headSize; at < n; at += page {
		from := at
		for at+page <= n && isZeros(front[at:at+page]) {
			at += page
		}
		if at > from {
			if err := f.Punch(int64(from), int64(at-from)); err != nil {
				return err
			}
		}
	}
	return nil
}
