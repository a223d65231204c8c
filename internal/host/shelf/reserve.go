package shelf

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// The reserve is a file that holds the blocks for a smallest batch, so that a slot can be mended on a disk that another
// program has filled. It is written in place and renamed, and never freed, since that program would take the blocks.

const reserveName = "reserve"

// holdReserve makes the reserve, unless it is there. A disk that has no room for it is tried again with the next shelf.
func (s *Store) holdReserve() {
	if !s.space.hasReserve {
		return
	}
	s.reserve.Lock()
	defer s.reserve.Unlock()
	var size int64
	if file, err := s.fs.Open(reserveName); err == nil {
		size, _ = file.Size()
		file.Close()
	}
	if filler := slices.Repeat(batch{1}, minBatchPages*batchEntry); size < int64(len(filler)) {
		_ = filler.saveAs(s.fs, reserveName)
	}
}

func (s *space) fitsReserve(pages int64) bool { return s.hasReserve && pages <= minBatchPages }

// roomForBatch returns the bytes of disk that a batch needs, besides the reserve.
func (s *space) roomForBatch(pages int64) int64 {
	if s.fitsReserve(pages) {
		return 0
	}
	return batchRoom(pages)
}

// saveInReserve makes the reserve the file of a small batch. The caller holds s.reserve.
func (s *Store) saveInReserve(id group.ShelfID, b batch) error {
	for len(b) >= batchEntry && b.pages() < minBatchPages { // A shorter file would give blocks back.
		b = slices.Concat(b[:batchEntry], b)
	}
	if err := b.saveAs(s.fs, reserveName); err != nil {
		_ = s.fs.Remove(reserveName) // Its blocks may be bad.
		return err
	}
	return s.fs.Rename(reserveName, batchName(id))
}

// returnReserve is [Store.removeBatch] for a batch that was saved in the reserve.
func (s *Store) returnReserve(id group.ShelfID) error {
	if s.fs.Rename(batchName(id), reserveName) != nil {
		return s.removeBatch(id)
	}
	return s.fs.Sync()
}
