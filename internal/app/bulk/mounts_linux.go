package bulk

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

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

// mountDepth returns [mount.depth] of the mount at or above a folder.
func mountDepth(folder string) uint64 {
	root, _ := mountPaths(folder)
	if root == "/" {
		return 1
	} else if root == "" {
		return 0
	}
	return uint64(strings.Count(root, "/")) + 1
}

// isBoundOntoItself reports whether a mount point shows just what is beneath it, as those of a service's sandbox do. It is then no disk.
func isBoundOntoItself(folder string) bool {
	var own, parent unix.Stat_t
	if unix.Stat(folder, &own) != nil || unix.Stat(path.Dir(folder), &parent) != nil || own.Dev != parent.Dev {
		return false
	}
	root, point := mountPaths(folder)
	parentRoot, parentPoint := mountPaths(path.Dir(folder))
	return root != "" && parentRoot != "" && root == path.Join(parentRoot, strings.TrimPrefix(point, parentPoint))
}

// mountPaths returns which folder of its file system is mounted at or above another, and where. Both are "" if /proc does not say.
func mountPaths(folder string) (root, point string) {
	f, err := os.OpenFile(folder, unix.O_PATH, 0)
	if err != nil {
		return "", ""
	}
	defer f.Close()
	info, _ := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", f.Fd()))
	_, id, _ := strings.Cut(string(info), "mnt_id:\t")
	id, _, _ = strings.Cut(id, "\n")
	table, _ := os.ReadFile("/proc/self/mountinfo")
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > 4 && fields[0] == id {
			return fields[3], fields[4]
		}
	}
	return "", ""
}

// isUnchangedSince goes by the time that a copy cannot keep, so it is false of a folder that has been copied since.
func isUnchangedSince(folder string, date time.Time) bool {
	var stat unix.Stat_t
	return unix.Stat(folder, &stat) != nil || time.Unix(stat.Ctim.Unix()).Before(date)
}
