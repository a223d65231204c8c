package bulk

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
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
	// These change a file's time at the first write to each page of a new mapping.
	notingMappedWrites = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC}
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
		if canWrite(link) {
			if target, err := os.Stat(link); err == nil && os.SameFile(info, target) {
				return true
			}
		}
	}
	return false
}

// isMapped searches /proc for a mapping through which f can be written. The device
// and inode that it shows need not be those of Stat, so a mapping of our own tells them.
func isMapped(f *os.File) bool {
	own, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return err != unix.ENODEV // which says that nobody can map it
	}
	defer unix.Munmap(own)
	var file string
	for _, m := range readMappings("/proc/self/maps") {
		if fmt.Sprintf("%#x", m.from) == fmt.Sprintf("%p", own) {
			file = m.file
		}
	}
	ofFile := func(m mapping) bool { return m.file == file }
	writable := func(m mapping) bool { return m.file == file && m.writable }
	processes, _ := filepath.Glob("/proc/[0-9]*") // The pattern is valid.
	return slices.ContainsFunc(processes, func(process string) bool {
		// Only smaps has the flags, but it is slow to read. The modes in map_files can be those of an earlier mapping at that address.
		return slices.ContainsFunc(readMappings(process+"/maps"), ofFile) && slices.ContainsFunc(readMappings(process+"/smaps"), writable)
	})
}

// showsWrites reports whether any write to a file from now on must change its time. One through a mapping need not, if it
// is to a page that is dirty already, or the file system does not note it. A lease shows mappings that /proc would hide.
func showsWrites(path string) bool {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	if !isOn(f, notingMappedWrites) {
		return false
	}
	_, err = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	return err == nil
}

func canWrite(link string) bool {
	l, err := os.Lstat(link)
	return err == nil && l.Mode()&fs.FileMode(unix.S_IWUSR) != 0
}

type mapping struct {
	from     uint64
	file     string // device and inode
	writable bool   // it is shared, and its protection allows writes or could be changed to
}

func readMappings(path string) (all []mapping) {
	text, _ := os.ReadFile(path) // The process may have ended, or be another user's.
	for line := range strings.Lines(string(text)) {
		switch fields := strings.Fields(line); {
		case len(fields) >= 5 && !strings.HasSuffix(fields[0], ":"):
			from, _, _ := strings.Cut(fields[0], "-")
			m := mapping{file: fields[3] + " " + fields[4]}
			m.from, _ = strconv.ParseUint(from, 16, 64) // The kernel wrote it.
			all = append(all, m)
		case len(all) > 0 && strings.HasPrefix(line, "VmFlags:"):
			all[len(all)-1].writable = slices.Contains(fields, "sh") && slices.Contains(fields, "mw")
		}
	}
	return all
}
