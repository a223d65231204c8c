package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
)

func TestTheFirstReleaseCannotLockAFolderOnceThisOneHas(t *testing.T) {
	for _, ranBefore := range []bool{false, true} {
		dir := t.TempDir()
		first := flock.New(filepath.Join(dir, "lock")) // as 0f04413 does
		if ranBefore {
			if locked, err := first.TryLock(); !locked {
				t.Fatal(err)
			} else if _, err := Lock(dir); err == nil {
				t.Fatal("two releases have one folder")
			}
			first.Unlock()
		}
		for range 2 {
			unlock, err := Lock(dir)
			if err != nil {
				t.Fatal(err)
			}
			unlock()
			if locked, err := first.TryLock(); locked || err == nil {
				t.Errorf("it had run there: %v; it has the lock: %v, %v", ranBefore, locked, err)
			}
		}
	}
}

func TestTheNextTwoReleasesCannotLockItEither(t *testing.T) {
	for _, before := range []string{"nothing", "it had run", "a power cut between the removal of its lock and the rename"} {
		dir := t.TempDir()
		path := filepath.Join(dir, "lock", "held")
		released := flock.New(path) // as 779d6422 and ba470c3f do
		if before != "nothing" {
			if err := MakeDir(filepath.Dir(path)); err != nil {
				t.Fatal(err)
			}
		}
		if before == "it had run" {
			if locked, err := released.TryLock(); !locked {
				t.Fatal(err)
			} else if _, err := Lock(dir); err == nil || isStamped(dir) {
				t.Fatalf("the folder is stamped or locked under a running release: %v", err)
			}
			released.Unlock()
		}
		for range 2 {
			unlock, err := Lock(dir)
			if err != nil {
				t.Fatal(err)
			}
			unlock()
			if locked, err := released.TryLock(); locked || err == nil || !isStamped(dir) {
				t.Errorf("after %s it has the lock: %v, %v; stamped: %v", before, locked, err, isStamped(dir))
			}
		}
	}
}

func TestAFileThatIsOnlyNamedLockIsKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	if err := WriteFile(path, []byte("notes")); err != nil {
		t.Fatal(err)
	}
	MakeLockFolder(filepath.Dir(path))
	if text, err := os.ReadFile(path); string(text) != "notes" {
		t.Errorf("it has %q: %v", text, err)
	}
}
