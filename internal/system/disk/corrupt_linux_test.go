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

// B2303. A link to itself stands in for a damaged inode.
func TestGoingRoundACorruptFolderKeepsWhatIsSound(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data")
	etcd := filepath.Join(data, "etcd")
	if err := errors.Join(os.MkdirAll(filepath.Join(etcd, "current", "member"), 0o700), os.Symlink("damaged", filepath.Join(etcd, "damaged"))); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(Renew(data, "etcd"), Weed(etcd)); err != nil || LatestFolder(data) != data {
		t.Fatalf("the data is in %s: %v", LatestFolder(data), err)
	} else if !isListed(filepath.Join(etcd, "current", "member")) || isListed(filepath.Join(etcd, "damaged")) {
		t.Error("the sound entry has gone, or the corrupt one has stayed")
	}
	err := errors.Join(os.RemoveAll(etcd), os.Symlink("etcd", etcd), Renew(data, "etcd"), os.Remove(etcd), Renew(data, "etcd"))
	if got := LatestFolder(data); err != nil || got != data+"-anew-2" {
		t.Errorf("once the old folder is mended, the data is in %s: %v", got, err)
	}
}

func TestTheLatestFolderIsFoundThoughEarlierOnesAreDeleted(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data")
	if err := os.Mkdir(data+"-anew-3", 0o700); err != nil {
		t.Fatal(err)
	} else if got := LatestFolder(data); got != data+"-anew-3" {
		t.Errorf("got %s", got)
	}
}
