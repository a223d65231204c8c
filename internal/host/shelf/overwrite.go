package shelf

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// A power cut can leave anything in a page that was being written. So pages that may hold good bytes are written
// over in batches, and each batch is first synced in a file of its own, from which the next start writes it again.
// A batch fits the room that a full host keeps for upkeep, however large the shelf.

const (
	minBatchPages = 4
	maxBatchPages = 256
	positionSize  = 8
	batchEntry    = positionSize + page
)

// batch is some pages of a shelf, each after its position. Only the last may be short.
type batch []byte

func (b batch) with(at int64, content []byte) batch {
	return append(binary.BigEndian.AppendUint64(b, uint64(at)), content...)
}

func (b batch) pages() int64 { return int64(len(b)+batchEntry-1) / batchEntry }

func (b batch) writeTo(shelf io.WriterAt) error {
	for entry := range slices.Chunk(b, batchEntry) {
		if _, err := shelf.WriteAt(entry[positionSize:], int64(binary.BigEndian.Uint64(entry))); err != nil {
			return err
		}
	}
	return nil
}

// saveAs writes the batch to a file, in the blocks that it has if there is one, and syncs it.
func (b batch) saveAs(fsys disk.FS, name string) error {
	file, err := fsys.Open(name)
	if disk.IsMissing(err) {
		file, err = fsys.Create(name)
	}
	if err != nil {
		return err
	}
	sum := merkle.Sum(b)
	n, err := file.WriteAt(append(sum[:], b...), 0)
	if err == nil {
		err = file.Truncate(int64(n))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// batchPages returns how many pages to put in a batch: fewer if room is short, so that the trash need not give way.
func (s *space) batchPages() int64 {
	return min(max(s.forUpkeep()/2/page, minBatchPages), maxBatchPages)
}

// batchRoom returns the bytes of disk that the file of a batch takes.
func batchRoom(pages int64) int64 { return (pages + 1) * page }

// overwrite writes a batch to the shelf, and calls sync even if it could not write all of it. Unless
// the batch's file is then durably gone, the shelf takes no more writes, since the next start would undo them.
func (s *Shelf) overwrite(b batch, sync func() error) error {
	s.overwriting.Lock()
	defer s.overwriting.Unlock()
	if err := s.finishBatch(); err != nil { // Another slot's sync may just have failed.
		return err
	} else if len(b) == 0 {
		return sync()
	}
	err := s.saveAndWrite(b, sync)
	if !errors.Is(err, errNoBatchFile) || !s.store.space.hasReserve {
		return err
	}
	for small := range slices.Chunk(b, minBatchPages*batchEntry) { // Free bytes say nothing of inodes or quotas.
		if err := s.saveAndWrite(small, sync); err != nil {
			return err
		}
	}
	return nil
}

var errNoBatchFile = errors.New("no room for the file of a batch")

func (s *Shelf) saveAndWrite(b batch, sync func() error) error {
	remove := s.store.removeBatch
	var err error
	if s.store.space.fitsReserve(b.pages()) {
		s.store.reserve.Lock()
		defer s.store.reserve.Unlock()
		remove, err = s.store.returnReserve, s.store.saveInReserve(s.ID, b)
	} else if err = b.saveAs(s.store.fs, batchName(s.ID)); disk.IsFull(err) {
		err = errors.Join(errNoBatchFile, err)
	}
	if err = errors.Join(err, s.store.fs.Sync()); err == nil {
		err = s.store.space.noticeFull(b.writeTo(s.file))
		if syncErr := sync(); syncErr != nil {
			return syncErr
		}
	}
	if removeErr := remove(s.ID); removeErr != nil {
		return s.noteFailedSync(s.syncer.fail(removeErr))
	}
	return err
}

func (s *Store) removeBatch(id group.ShelfID) error {
	if err := s.fs.Remove(batchName(id)); disk.IsMissing(err) {
		return nil
	} else if err != nil {
		return err
	}
	return s.fs.Sync()
}

// finishBatch writes again the batch that a crash or a failed sync has left, if any. Nobody else may be writing.
func (s *Shelf) finishBatch() error {
	file, err := s.store.fs.Open(batchName(s.ID))
	if disk.IsMissing(err) {
		return nil
	} else if err != nil {
		return err
	}
	saved, err := io.ReadAll(io.NewSectionReader(file, 0, batchRoom(maxBatchPages)))
	if file.Close(); err != nil {
		return err
	}
	n := min(len(saved), merkle.HashSize)
	if sum := merkle.Sum(saved[n:]); bytes.Equal(sum[:], saved[:n]) { // If not, the shelf was never touched.
		if err := errors.Join(batch(saved[n:]).writeTo(s.file), s.file.Sync()); err != nil {
			return err
		}
	}
	if s.store.space.fitsReserve(batch(saved[n:]).pages()) && len(saved) >= minBatchPages*batchEntry {
		s.store.reserve.Lock()
		defer s.store.reserve.Unlock()
		return s.store.returnReserve(s.ID)
	}
	return s.store.removeBatch(s.ID)
}

// resumeBatch is [Shelf.finishBatch] for a store that is being opened. If that cannot
// be done yet, the shelf is treated as after a failed sync.
func (s *Store) resumeBatch(id group.ShelfID) {
	sh, err := s.Get(id)
	if err == nil {
		err = sh.finishBatch()
		sh.measure()
		sh.Close()
	}
	if err != nil {
		s.loadFailedSync(id)
	}
}
