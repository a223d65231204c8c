//go:build !linux

package bulk

import (
	"io/fs"
	"os"
	"time"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

func inodeOf(fs.FileInfo) uint64 { return 0 }

// mountAt reports whether a folder is on another disk than its parent.
func mountAt(folder string) (inode uint64, isMount, known bool) {
	own, err := os.Stat(folder)
	point, _ := os.Stat(disk.MountPoint(folder)) // There is none on the root's disk.
	return 0, os.SameFile(own, point), err == nil
}

func mountDepth(string) uint64 { return 0 }

func isBoundOntoItself(string) bool { return false }

// isUnchangedSince cannot tell here, so a row that a mirror on Linux has noted is kept.
func isUnchangedSince(string, time.Time) bool { return true }
