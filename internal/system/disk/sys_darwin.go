package disk

import (
	"os"
	"regexp"

	"golang.org/x/sys/unix"
)

// errDamaged is what a failing device gives, besides EIO.
const errDamaged = unix.EDEVERR

func punch(f *os.File, off, n int64) error {
	// fpunchhole_t is laid out like the start of fstore_t.
	return os.NewSyscallError("fcntl", unix.FcntlFstore(f.Fd(), unix.F_PUNCHHOLE, &unix.Fstore_t{Offset: off, Length: n}))
}

// poolOf names the container of an APFS volume, such as /dev/disk3 for /dev/disk3s1. Its volumes share their free space.
func poolOf(dir string) string {
	var s unix.Statfs_t
	if unix.Statfs(dir, &s) != nil || unix.ByteSliceToString(s.Fstypename[:]) != "apfs" {
		return ""
	}
	return regexp.MustCompile(`^/dev/disk\d+`).FindString(unix.ByteSliceToString(s.Mntfromname[:]))
}

func startSync(*os.File, int64, int64) {}

func scatter(f *os.File) { _, _ = unix.FcntlInt(f.Fd(), unix.F_RDAHEAD, 0) }

func prefetch(f *os.File, off, n int64) {
	// struct radvisory is laid out like the start of struct flock.
	_ = unix.FcntlFlock(f.Fd(), unix.F_RDADVISE, &unix.Flock_t{Start: off, Len: n})
}

func uncache(*os.File) {}

// available returns the bytes that a file system has free.
func available(s *unix.Statfs_t) int64 { return int64(s.Bavail) * int64(s.Bsize) }

func extend(*os.File, int64) {}
