package bulk

import (
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// watchWriters returns a function that reports whether some program has f open
// for writing. It lasts until f is closed.
//
// A read lease is the sure way: the kernel grants none while there is a writer,
// and breaks it when one comes. But only a file's owner gets one, and not on
// every file system. Then the processes that we may look at are searched.
func watchWriters(f *os.File) (written func() bool) {
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		refused := err == unix.EAGAIN && !onNetwork(f)
		return func() bool { return refused || hasWriter(f) }
	}
	return func() bool {
		lease, err := unix.FcntlInt(f.Fd(), unix.F_GETLEASE, 0)
		return err != nil || lease != unix.F_RDLCK
	}
}

// seesWriters reports whether [watchWriters], run by a user, can rule out a writer.
func seesWriters(f *os.File, user int) bool {
	var stat unix.Stat_t
	return unix.Fstat(int(f.Fd()), &stat) == nil && (user == 0 || user == int(stat.Uid)) && !onNetwork(f)
}

// onNetwork reports whether f is on a file system that refuses leases as if
// there were a writer, whenever its server has not lent it the file.
func onNetwork(f *os.File) bool {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &stat) != nil {
		return false
	}
	kind := uint32(stat.Type)
	return kind == unix.NFS_SUPER_MAGIC || kind == unix.CIFS_SUPER_MAGIC || kind == unix.SMB2_SUPER_MAGIC
}

// hasWriter searches /proc, where the link for a descriptor has the owner's
// write bit if the descriptor can write.
func hasWriter(f *os.File) bool {
	info, err := f.Stat()
	if err != nil {
		return true
	}
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // The pattern is valid.
	for _, link := range links {
		if l, err := os.Lstat(link); err == nil && l.Mode()&fs.FileMode(unix.S_IWUSR) != 0 {
			if target, err := os.Stat(link); err == nil && os.SameFile(info, target) {
				return true
			}
		}
	}
	return false
}
