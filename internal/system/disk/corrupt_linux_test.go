package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFolderWithACorruptFileIsMovedOutOfTheWay(t *testing.T) {
	for failure, moved := range map[error]bool{syscall.EUCLEAN: true, syscall.EIO: false, syscall.EACCES: false} {
		path := t.TempDir()
		if err := discard(path, func(string) error { return failure }); (err == nil) != moved || isListed(path) == moved {
			t.Errorf("after %v it gave %v", failure, err)
		}
	}
}

func TestAMendedFolderIsNotTakenUpAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "index")
	if err := errors.Join(os.Mkdir(path, 0o700), os.Mkdir(path+"-2", 0o700)); err != nil {
		t.Fatal(err)
	} else if got := SoundPath(path); got != path+"-2" {
		t.Errorf("got %s", got)
	}
}
