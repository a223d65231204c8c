//go:build unix

package cli

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"
)

func TestLeavingOnAReadOnlyDiskIsNotBlamedOnTheUser(t *testing.T) {
	for errno, want := range map[syscall.Errno]string{syscall.EROFS: "copy its folder", syscall.EACCES: "as the user"} {
		if err := adviseOnWrite(&fs.PathError{Op: "open", Path: "leaving", Err: errno}); !strings.Contains(err.Error(), want) {
			t.Errorf("want %q in: %v", want, err)
		}
	}
}
