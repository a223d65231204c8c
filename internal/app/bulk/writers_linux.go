package bulk

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// watchWriters returns a function that reports whether some program has f open
// for writing, and whether that sees every writer. It lasts until f is closed.
//
// A read lease is the sure way: the kernel grants none while there is a writer,
// and breaks it when one comes. But only a file's owner gets one, or root outside a container,
// and not on every file system. Then the processes that we may look at are searched.
func watchWriters(f *os.File) (written func() bool, sure bool) {
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		refused := err == unix.EAGAIN && !isOn(f, leasedByServer)
		return func() bool { return refused || hasWriter(f) }, refused
	}
	// A mapping outlasts its descriptor. On an overlay it holds the file beneath, which our lease is not on.
	mapped := isOn(f, []uint32{unix.OVERLAYFS_SUPER_MAGIC}) && isMapped(f)
	return func() bool {
		lease, err := unix.FcntlInt(f.Fd(), unix.F_GETLEASE, 0)
		return mapped || err != nil || lease != unix.F_RDLCK
	}, !isOn(f, leasedByServer) && !isOn(f, writtenElsewhere)
}

var (
	// These file systems refuse leases as if there were a writer, whenever their server has not lent the file.
	leasedByServer = []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}
	// These may grant one while another machine, or the host of a virtual one, has the file open.
	writtenElsewhere = []uint32{unix.FUSE_SUPER_MAGIC, unix.V9FS_MAGIC, unix.CEPH_SUPER_MAGIC, unix.OCFS2_SUPER_MAGIC}
)

func isOn(f *os.File, fileSystems []uint32) bool {
	var stat unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &stat) == nil && slices.Contains(fileSystems, uint32(stat.Type))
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

// isMapped searches /proc for a mapping through which f can be written.
func isMapped(f *os.File) bool {
	info, err := f.Stat()
	if err != nil {
		return true
	}
	lists, _ := filepath.Glob("/proc/[0-9]*/maps") // The pattern is valid.
	for _, list := range lists {
		maps, _ := os.ReadFile(list) // The process may have ended, or be another user's.
		for line := range strings.Lines(string(maps)) {
			if head, path, ok := strings.Cut(strings.TrimSuffix(line, "\n"), " /"); ok && strings.Contains(head, "w-s ") {
				if target, err := os.Stat("/" + path); err == nil && os.SameFile(info, target) {
					return true
				}
			}
		}
	}
	return false
}
