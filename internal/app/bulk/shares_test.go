package bulk

import (
	"io/fs"
	"syscall"
	"testing"
)

func TestOnlyADiskThatCannotSyncAnyFolderIsForgiven(t *testing.T) {
	for errno, forgiven := range map[syscall.Errno]bool{syscall.EINVAL: true, syscall.ENOTSUP: true, syscall.EIO: false, syscall.ENOSPC: false} {
		if err := unlessUnsupported(&fs.PathError{Op: "sync", Err: errno}); (err == nil) != forgiven {
			t.Errorf("%v gave %v", errno, err)
		}
	}
}
