//go:build linux || darwin

package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

var (
	fullErrors     = []error{unix.ENOSPC, unix.EDQUOT, unix.EFBIG}
	brokenErrors   = []error{unix.EIO, unix.EBADMSG, unix.EISDIR, errDamaged}
	passingErrors  = []error{unix.ENOMEM, unix.ENOBUFS, unix.EBUSY}
	readOnlyErrors = []error{unix.EROFS}
)

// openConfined follows no link out of the file's folder. A host opens a shelf for
// every call, and this takes two system calls where an [os.Root] takes a dozen.
func openConfined(path string, flag int) (*os.File, error) {
	for {
		fd, err := unix.Open(path, flag|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o644)
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		} else if err != unix.EINTR {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

func makeSparse(*os.File) {}

func allocated(_ string, info fs.FileInfo) int64 {
	return info.Sys().(*syscall.Stat_t).Blocks * 512
}

func freeSpace(path string) (int64, error) {
	var s unix.Statfs_t
	if err := unix.Statfs(path, &s); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return available(&s), nil
}

// SyncDir makes the creations, renames and removals in a folder durable.
func SyncDir(path string) error {
	d, err := os.Open(path)
	if err != nil {
		return err
	}
	defer d.Close()
	return d.Sync()
}

// HasOtherNames reports whether an open file is known to have more than one hard link.
func HasOtherNames(f *os.File) bool {
	var s unix.Stat_t
	return unix.Fstat(int(f.Fd()), &s) == nil && s.Nlink > 1
}

// TryLock takes an advisory lock on a file until that is closed. It reports false only if another is known to hold it.
func TryLock(f *os.File) bool {
	return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) != unix.EWOULDBLOCK
}

func nextData(f *os.File, off int64) (int64, error) {
	next, err := f.Seek(off, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return 0, io.EOF
	} else if err != nil {
		return off, nil // This file system cannot tell.
	}
	return next, nil
}

func sameDisk(a, b fs.FileInfo) bool {
	return a.Sys().(*syscall.Stat_t).Dev == b.Sys().(*syscall.Stat_t).Dev
}

// deviceOf takes a folder that need not exist yet. One that cannot be read gets a device of its own.
func deviceOf(dir string) string {
	var s unix.Stat_t
	point := cmp.Or(MountPoint(dir), "/")
	if unix.Stat(point, &s) != nil {
		return dir
	}
	return cmp.Or(poolOf(point), fmt.Sprint(s.Dev))
}
