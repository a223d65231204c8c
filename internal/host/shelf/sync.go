package shelf

import (
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Sync makes the shelf's name and all that was written to it durable. After one
// failure it fails, and the shelf counts as damaged, until [Store.Create] has copied it.
func (s *Shelf) Sync() error { return explain(s.ID, s.sync()) }

func (s *Shelf) sync() error {
	err := s.syncer.sync(s.file, s.store.fs)
	if err == nil {
		s.recent.synced(s.syncer.done.Load())
	} else if errors.Is(err, disk.ErrUnsynced) {
		return s.noteFailedSync(err)
	}
	return err
}

func (s *Shelf) noteFailedSync(err error) error {
	s.note(syncSpot, err)
	s.store.saveFailedSync(s.ID)
	return err
}

// saveFailedSync leaves an empty file for the next process. The kernel reports a failure
// only once, and may go on serving pages that it never wrote. The file needs no sync,
// since a power cut that loses it takes those pages too.
func (s *Store) saveFailedSync(id group.ShelfID) {
	if f, err := s.fs.Create(unsyncedName(id)); err == nil {
		f.Close()
	}
}

// distrustCache has later reads come from the disk, as the last process may have met a failed sync
// that it could not record. Where it did record one, the cache has the best bytes for the copy.
func (s *Store) distrustCache(files map[string]int64) {
	for name := range files {
		stem, _, _ := strings.Cut(name, ".")
		if _, recorded := files[stem+unsyncedSuffix]; !recorded {
			s.fs.Uncache(name)
		}
	}
}

// loadFailedSync marks a shelf whose sync failed before the host restarted.
func (s *Store) loadFailedSync(id group.ShelfID) {
	sh := s.share(id)
	defer s.unshare(id, sh)
	sh.syncer.fail(errors.New("a sync failed before the host restarted"))
	if s.Has(id) {
		s.damage[id] = map[int64]fault{syncSpot: {}}
	} else if !s.space.trash.has(id) {
		s.forgetSyncs(id, sh)
	}
}

// forgetSyncs resets the state of a shelf's syncs, once its file is gone.
func (s *Store) forgetSyncs(id group.ShelfID, sh *shared) {
	sh.syncer.nameChanged()
	if sh.syncer.failed.Swap(nil) != nil {
		_ = s.fs.Remove(unsyncedName(id)) // If it stays, it only costs a copy.
		_ = s.removeBatch(id)             // A new shelf is made only once that has gone.
	}
}

// rewriteIfUnsynced makes a shelf whose sync has failed take writes again.
func (s *Store) rewriteIfUnsynced(id group.ShelfID) error {
	sh, unlock := s.lock(id)
	defer unlock()
	if sh.syncer.failure() == nil {
		return nil
	} else if _, err := s.restore(id); err != nil {
		return err
	}
	old, err := s.Get(id)
	if errors.Is(err, ErrMissing) {
		return nil
	} else if err != nil {
		return err
	}
	defer old.Close()
	return old.rewrite()
}

// rewrite writes every page of a shelf again, since after a failed sync the kernel may count pages as
// written that are not. It makes a copy if there is room, as that takes one sync. The caller holds s.order.
func (s *Shelf) rewrite() error {
	s.stopWriters(func(*writer) bool { return true })
	if err := s.finishBatch(); err != nil {
		return err
	}
	s.sizing.Lock()
	defer s.sizing.Unlock()
	s.copies.Add(1)
	defer s.copies.Add(1)
	err := s.rewriteAsCopy()
	if errors.Is(err, ErrFull) || disk.IsFull(err) && s.file.Linked() == nil {
		err = s.rewriteInPlace()
	}
	if err != nil && !errors.Is(err, disk.ErrUnsynced) {
		return err
	}
	s.forgetLog() // The shelf may now lack pages of it, and of any slot.
	s.wholeness.reset(false)
	if s.note(syncSpot, err); err == nil {
		s.store.forgetSyncs(s.ID, s.shared)
	}
	return err
}

// rewriteAsCopy takes no room from the trash.
func (s *Shelf) rewriteAsCopy() error {
	size, err := s.file.Allocated()
	if err != nil {
		return err
	} else if taken, _ := s.store.space.take(size, forUpkeep); !taken {
		return ErrFull
	}
	defer s.store.space.release(size)
	return disk.Replace(s.store.fs, fileName(s.ID), func(to disk.File) error {
		length, err := s.file.Size()
		if err != nil {
			return err
		} else if err := to.Truncate(length); err != nil { // The last slot may end in a hole.
			return err
		}
		return s.eachPage(func(at int64, content []byte) error {
			_, err := to.WriteAt(content, at)
			return err
		})
	})
}

func (s *Shelf) rewriteInPlace() error {
	most := s.store.space.batchPages()
	release, err := s.store.space.reserve(batchRoom(most), forUpkeep)
	if err != nil {
		return err
	}
	defer release()
	var b batch
	err = s.eachPage(func(at int64, content []byte) (err error) {
		if b = b.with(at, content); b.pages() == most {
			b, err = b[:0], s.overwrite(b, s.file.Sync)
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.overwrite(b, s.file.Sync)
}

// eachPage shows f the pages of the shelf's file that are no holes. A page that cannot be read is an
// error, since that may pass.
func (s *Shelf) eachPage(f func(at int64, content []byte) error) (err error) {
	buf := make([]byte, page)
	for at := int64(0); ; at += page {
		if at, err = s.file.NextData(at); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		n, err := s.file.ReadAt(buf, at)
		if err != nil && err != io.EOF {
			return err
		} else if err := f(at, buf[:n]); err != nil {
			return err
		}
	}
}

// syncer lets the writers of one file share its syncs.
type syncer struct {
	begun  atomic.Uint64
	failed atomic.Pointer[error]

	beginning sync.Mutex // held to add to begun

	mu     sync.Mutex
	done   atomic.Uint64 // the number of the last sync that succeeded; zero until one has covered the name
	length atomic.Int64  // of the file, when that sync began
}

// sync returns once a sync that began after the call has ended, and the file
// is still the one under the shelf's name. The first syncs the folder too, since
// whoever gave the file that name may have failed or been killed before doing so.
func (s *syncer) sync(f disk.File, folder disk.FS) error {
	need := s.begun.Load() + 1
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.failure(); err != nil {
		return err
	}
	if s.done.Load() >= need {
		return f.Linked()
	}
	s.beginning.Lock()
	n := s.begun.Add(1)
	s.beginning.Unlock()
	length, _ := f.Size() // Zero only costs another sync.
	err := f.Sync()
	if err == nil && s.done.Load() == 0 {
		err = folder.Sync()
	}
	if err != nil {
		return s.fail(err)
	}
	if err := f.Linked(); err != nil {
		return err // Our file has been replaced or removed, so this sync covers no other writer.
	}
	s.length.Store(length)
	s.done.Store(n)
	return nil
}

// created counts the syncs of a new file and of its name, which spares its first upload one.
func (s *syncer) created() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.done.Store(s.begun.Add(1))
}

// nameChanged waits for a sync that is under way, and then counts none as done.
func (s *syncer) nameChanged() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.done.Store(0)
}

// between runs write while no sync can begin, and tells it how many have. The last
// of those may still be under way, and the next covers the write.
func (s *syncer) between(write func(begun uint64) error) error {
	s.beginning.Lock()
	defer s.beginning.Unlock()
	if err := s.failure(); err != nil {
		return err
	}
	return write(s.begun.Load())
}

// fail records the error of a sync, and returns it.
func (s *syncer) fail(err error) error {
	err = errors.Join(disk.ErrUnsynced, err)
	s.failed.Store(&err)
	return err
}

func (s *syncer) failure() error {
	if err := s.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// used reports whether a sync of the file has ended, either way.
func (s *syncer) used() bool { return s.done.Load() > 0 || s.failure() != nil }
