package disk

import (
	"cmp"
	"os"

	"golang.org/x/sys/unix"
)

// errDamaged is what ext4, XFS and Btrfs give for a file whose own structures are corrupt.
const errDamaged = unix.EUCLEAN

func punch(f *os.File, off, n int64) error {
	for {
		err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, off, n)
		if err != unix.EINTR {
			return os.NewSyscallError("fallocate", err)
		}
	}
}

// startSync does not wait, so it uses up no error that the next sync should report.
func startSync(f *os.File, off, n int64) {
	_ = unix.SyncFileRange(int(f.Fd()), off, n, unix.SYNC_FILE_RANGE_WRITE)
}

func extend(f *os.File, size int64) { _ = unix.Fallocate(int(f.Fd()), 0, size-1, 1) }

func scatter(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

func prefetch(f *os.File, off, n int64) {
	adviseInSteps(off, n, func(off, n int64) { _ = unix.Fadvise(int(f.Fd()), off, n, unix.FADV_WILLNEED) })
}

// leastAdvice is the most that Linux reads for one piece of advice on a USB 2 disk. It drops the rest in silence. Other disks allow more.
const leastAdvice = 128 << 10

// adviseInSteps asks for all of some bytes, which is one request on most disks, and then for each piece that may have been dropped.
// Pages that are already on their way are not read again.
func adviseInSteps(off, n int64, advise func(off, n int64)) {
	advise(off, n)
	for done := int64(leastAdvice); done < n; done += leastAdvice {
		advise(off+done, min(leastAdvice, n-done))
	}
}

func uncache(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

// available returns the bytes that a file system has free. Linux counts them in units of Frsize. Bsize is
// only the best size for a transfer, and is far larger on some network and FUSE mounts. One that is read-only has none.
func available(s *unix.Statfs_t) int64 {
	if s.Flags&unix.ST_RDONLY != 0 {
		return 0
	}
	return int64(s.Bavail) * int64(cmp.Or(s.Frsize, s.Bsize))
}
