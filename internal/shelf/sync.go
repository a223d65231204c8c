package shelf

import (
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/group"
)

// Sync makes all that was written to the shelf durable. After one failure it
// fails, and the shelf counts as damaged, until [Store.Create] has copied it.
func (s *Shelf) Sync() error { return explain(s.ID, s.sync()) }

// Synced reports whether the slots at some places were synced by the uploads that wrote them.
func (s *Shelf) Synced(places group.List) bool {
	l, err := s.log()
	return err == nil && !slices.ContainsFunc(places, func(p group.Place) bool {
		synced, _ := l.begun.Load(p)
		return synced != true
	})
}

func (s *Shelf) sync() error {
	err := s.syncer.sync(s.file)
	if errors.Is(err, disk.ErrUnsynced) {
		s.note(syncSpot, err)
	}
	return err
}

// rewrite replaces a shelf whose sync has failed with a copy of itself. The kernel may
// have dropped any of the unsynced pages, so only a new file can be made durable. The
// caller holds s.order, and must open the shelf again.
func (s *Shelf) rewrite() error {
	s.stopWriters(func(*writer) bool { return true })
	size, err := s.file.Allocated()
	if err != nil {
		return err
	}
	release, err := s.store.space.reserve(size, forUpkeep)
	if err != nil {
		return err
	}
	defer release()
	s.sizing.Lock()
	defer s.sizing.Unlock()
	s.copies.Add(1)
	defer s.copies.Add(1)
	err = disk.Replace(s.store.fs, fileName(s.ID), s.copyTo)
	if err != nil && !errors.Is(err, disk.ErrUnsynced) {
		return err
	}
	s.forgetLog() // The copy may lack pages of it.
	if s.note(syncSpot, err); err == nil {
		s.syncer.reset()
	}
	return err
}

// copyTo copies the shelf's file, and keeps its holes. A page that cannot be read is an
// error, since that may pass.
func (s *Shelf) copyTo(to disk.File) error {
	size, err := s.file.Size()
	if err != nil {
		return err
	} else if err := to.Truncate(size); err != nil { // The last slot may end in a hole.
		return err
	}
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
		} else if _, err := to.WriteAt(buf[:n], at); err != nil {
			return err
		}
	}
}

// syncer lets the writers of one file share its syncs.
type syncer struct {
	begun  atomic.Uint64
	failed atomic.Pointer[error]

	beginning sync.Mutex // held to add to begun

	mu   sync.Mutex
	done uint64 // the number of the last sync that succeeded
}

// sync returns once a sync that began after the call has ended, and the file
// is still the one under the shelf's name.
func (s *syncer) sync(f disk.File) error {
	need := s.begun.Load() + 1
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.failure(); err != nil {
		return err
	}
	if s.done >= need {
		return f.Linked()
	}
	s.beginning.Lock()
	n := s.begun.Add(1)
	s.beginning.Unlock()
	if err := s.fail(f.Sync()); err != nil {
		return err
	}
	if err := f.Linked(); err != nil {
		return err // Ours was a dead file, so this sync is no use to the others.
	}
	s.done = n
	return nil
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

// fail records the outcome of a sync, if it was an error, and returns it.
func (s *syncer) fail(err error) error {
	if err != nil {
		err = errors.Join(disk.ErrUnsynced, err)
		s.failed.Store(&err)
	}
	return err
}

func (s *syncer) failure() error {
	if err := s.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// reset forgets a failure, once the file that it befell is gone.
func (s *syncer) reset() { s.failed.Store(nil) }
