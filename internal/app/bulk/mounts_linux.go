package bulk

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// inodeOf tells a file from another that has taken its name, with the same size and time.
func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// mountAt reports whether a folder is a mount point or a subvolume. Before Linux 5.8, a bind mount within one disk does not show.
func mountAt(folder string) (inode uint64, isMount, known bool) {
	var own, parent unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, folder+"/.", 0, unix.STATX_INO, &own) != nil || unix.Statx(unix.AT_FDCWD, folder+"/..", 0, 0, &parent) != nil {
		return 0, false, false
	}
	isMount = own.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || own.Dev_major != parent.Dev_major || own.Dev_minor != parent.Dev_minor
	return own.Ino, isMount, isMount || own.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT != 0
}
