package disk

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Hold returns a path that leads to a folder for as long as this process runs, wherever its own path comes to lead. No check
// before a write can ensure that, since the disk may go in between. Without /proc, or such a folder, it returns the path as it is.
//
// Its descriptor is never closed, or a late write could land in whatever got that number next.
func Hold(path string) string {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return path
	}
	held := fmt.Sprint("/proc/self/fd/", fd)
	if info, err := os.Stat(held); err != nil || !info.IsDir() {
		unix.Close(fd)
		return path
	}
	return held
}
