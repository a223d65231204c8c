package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/windows"
)

var (
	fullErrors     = []error{windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED}
	brokenErrors   = []error{windows.ERROR_CRC, windows.ERROR_FILE_CORRUPT, windows.ERROR_IO_DEVICE}
	passingErrors  = []error{windows.ERROR_NOT_ENOUGH_MEMORY, windows.ERROR_NO_SYSTEM_RESOURCES, windows.ERROR_TOO_MANY_OPEN_FILES, windows.ERROR_SHARING_VIOLATION, windows.ERROR_LOCK_VIOLATION}
	readOnlyErrors = []error{windows.ERROR_WRITE_PROTECT}

	unsupportedErrors = []error{windows.ERROR_INVALID_FUNCTION, windows.ERROR_NOT_SUPPORTED}

	getCompressedFileSize = windows.NewLazySystemDLL("kernel32.dll").NewProc("GetCompressedFileSizeW")
)

// openConfined goes through an [os.Root], whose files can be renamed while they are open.
func openConfined(path string, flag int) (*os.File, error) {
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	return root.OpenFile(filepath.Base(path), flag, 0o644)
}

func control(f *os.File, code uint32, in *byte, size uint32) error {
	var returned uint32
	return windows.DeviceIoControl(windows.Handle(f.Fd()), code, in, size, nil, 0, &returned, nil)
}

// makeSparse may fail, as on FAT. Holes then take space, and nothing worse.
func makeSparse(f *os.File) { _ = control(f, windows.FSCTL_SET_SPARSE, nil, 0) }

func punch(f *os.File, off, n int64) error {
	span := [2]int64{off, off + n}
	if control(f, windows.FSCTL_SET_ZERO_DATA, (*byte)(unsafe.Pointer(&span)), uint32(unsafe.Sizeof(span))) != nil {
		return errors.ErrUnsupported
	}
	return nil
}

func allocated(path string, info fs.FileInfo) int64 {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return info.Size()
	}
	var high uint32
	low, _, _ := getCompressedFileSize.Call(uintptr(unsafe.Pointer(name)), uintptr(unsafe.Pointer(&high)))
	if uint32(low) == ^uint32(0) {
		return info.Size()
	}
	return int64(high)<<32 | int64(uint32(low))
}

func freeSpace(path string) (int64, error) {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return 0, err
	}
	var free uint64
	err = windows.GetDiskFreeSpaceEx(name, &free, nil, nil)
	return int64(free), err
}

// SyncDir makes the creations, renames and removals in a folder durable. Windows flushes a folder only through
// a handle that may write to it. A user gets none for the root of a drive, and some file systems, such
// as network shares, cannot flush a folder at all. Neither is an error, since nothing more can be done there.
func SyncDir(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|windows.O_FILE_FLAG_BACKUP_SEMANTICS, 0)
	if errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Sync(); !isAny(err, unsupportedErrors) {
		return err
	}
	return nil
}

// HasOtherNames reports whether an open file is known to have more than one hard link.
func HasOtherNames(f *os.File) bool {
	var info windows.ByHandleFileInformation
	return windows.GetFileInformationByHandle(windows.Handle(f.Fd()), &info) == nil && info.NumberOfLinks > 1
}

// TryLock takes an advisory lock on a file until that is closed. It reports false only if another is known to hold it.
func TryLock(f *os.File) bool {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	beyondTheEnd := &windows.Overlapped{OffsetHigh: 1 << 30} // Nobody else could read a byte that is locked.
	return windows.LockFileEx(windows.Handle(f.Fd()), flags, 0, 1, 0, beyondTheEnd) != windows.ERROR_LOCK_VIOLATION
}

func nextData(_ *os.File, off int64) (int64, error) { return off, nil }

// Windows takes such advice only when a file is opened.
func startSync(*os.File, int64, int64) {}

func scatter(*os.File) {}

func prefetch(*os.File, int64, int64) {}

func uncache(*os.File) {}

// sameDisk need not tell disks apart: on Windows the paths of a disk that has gone lead nowhere, and not to a disk beneath.
func sameDisk(_, _ fs.FileInfo) bool { return true }

func extend(*os.File, int64) {}

func deviceOf(dir string) string { return MountPoint(dir) }
