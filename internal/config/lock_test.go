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
