// Package disk is the little that a host asks of a file system: one flat
// folder of sparse files. Tests replace it with one that loses power.
package disk

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
)

// FS is a folder. Its methods are safe for concurrent use.
type FS interface {
	// Open opens a file that exists.
	Open(name string) (File, error)
	// Create makes an empty file, in place of any of that name.
	Create(name string) (File, error)
	// List returns the folder's files, with the bytes of disk that each takes.
	List() (map[string]int64, error)
	Rename(from, to string) error
	Remove(name string) error
	// Sync makes the creations, renames and removals so far durable.
	Sync() error
	// Free returns how many more bytes the disk would take.
	Free() (int64, error)
	// Uncache has the system forget what it has cached of a file and takes to be on the
	// disk, if it can. After a failed sync it may think so of pages that it never wrote.
	Uncache(name string)
}

// File is an open, sparse file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
	// StartSync advises that a range is finished, so that the disk can write it now and a later
	// Sync has less to wait for. It makes nothing durable.
	StartSync(off, n int64)
	Truncate(size int64) error
	// Extend advises that the file is about to be written up to a size. It may lengthen the file, and never shortens it.
	// XFS otherwise allocates as much again ahead of a file that grows.
	Extend(size int64)
	// Punch makes a range read as zeros, and gives its space back.
	Punch(off, n int64) error
	// NextData skips a hole at off, if the system can tell that there is one.
	// It returns io.EOF when no data is left.
	NextData(off int64) (int64, error)
	// Scatter advises that reads will jump about, so that to read ahead is waste.
	Scatter()
	// Prefetch advises that a range is about to be read, so that the system can cache it in one read of the disk.
	Prefetch(off, n int64)
	// Size returns the file's length, holes included.
	Size() (int64, error)
	// Allocated returns the bytes of disk that the file takes.
	Allocated() (int64, error)
	// Linked returns fs.ErrNotExist once the name that the file was opened by
	// leads elsewhere or nowhere. An open file outlives its name, but not us.
	Linked() error
}

// ErrUnsynced marks a failed sync. The kernel may have dropped the writes and
// called their pages clean, so a later sync that succeeds would prove nothing.
var ErrUnsynced = errors.New("writes may not have reached the disk")

// WriteFile replaces a file so that a crash leaves the old or the new, whole.
// It goes through name+TempSuffix, so calls for one name must not overlap.
func WriteFile(fsys FS, name string, data []byte) error {
	return Replace(fsys, name, func(f File) error {
		_, err := f.WriteAt(data, 0)
		return err
	})
}

// Replace is like [WriteFile], but has write fill the new file.
func Replace(fsys FS, name string, write func(File) error) error {
	temp := name + TempSuffix
	f, err := fsys.Create(temp)
	if err != nil {
		return err
	}
	if err = write(f); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fsys.Rename(temp, name)
	}
	if err != nil {
		return errors.Join(err, fsys.Remove(temp))
	}
	if err := fsys.Sync(); err != nil {
		return errors.Join(ErrUnsynced, err)
	}
	return nil
}

// TempSuffix ends the name of a file that is worthless after a restart.
const TempSuffix = ".tmp"

// ReadFile returns the first limit bytes of a file, or all of a shorter one.
func ReadFile(fsys FS, name string, limit int64) ([]byte, error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.NewSectionReader(f, 0, limit))
}

// HasHoles reports whether a range of a file that holds nothing can take no space.
func HasHoles(fsys FS) (_ bool, err error) {
	const name, gap = "holes" + TempSuffix, 2 << 20
	f, err := fsys.Create(name)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, f.Close(), fsys.Remove(name)) }()
	if _, err := f.WriteAt([]byte{1}, gap); err != nil {
		return false, err
	}
	size, err := f.Allocated()
	if err == nil && size >= gap { // Some file systems fill a short gap, but can punch it out.
		if err = f.Punch(0, gap); err == nil {
			size, err = f.Allocated()
		}
	}
	return size < gap, err
}

// IsFull reports whether err means that the disk, or a quota on it, is full.
func IsFull(err error) bool { return isAny(err, fullErrors) }

// IsReadOnly reports whether err means that the file system takes no writes.
func IsReadOnly(err error) bool { return isAny(err, readOnlyErrors) }

// IsBroken reports whether err means that the disk cannot give the bytes back,
// as opposed to a passing trouble such as too many open files.
func IsBroken(err error) bool { return isAny(err, brokenErrors) }

// IsLasting reports whether the system refused for a reason that waiting will not cure. File
// systems have many errors for a damaged file, so it goes by the few that pass.
func IsLasting(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && !errno.Temporary() && !isAny(errno, passingErrors)
}

// IsMissing reports whether err means that there is no such file.
func IsMissing(err error) bool { return errors.Is(err, fs.ErrNotExist) }

func isAny(err error, targets []error) bool {
	for _, target := range targets {
		if errors.Is(err, target) {
			return true
		}
	}
	return false
}
