package disk_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eachFS holds the fake to the behaviour of the real thing.
func eachFS(t *testing.T, test func(*testing.T, disk.FS)) {
	t.Run("real", func(t *testing.T) { test(t, disk.Dir(filepath.Join(t.TempDir(), "not", "made"))) })
	t.Run("fake", func(t *testing.T) { test(t, disktest.New()) })
}

func TestPunchZeroesARangeAndNoMore(t *testing.T) {
	eachFS(t, func(t *testing.T, fsys disk.FS) {
		const part = 1 << 20
		want := bytes.Repeat([]byte{7}, 3*part)
		check(t, disk.WriteFile(fsys, "a", want))
		f, err := fsys.Open("a")
		check(t, err)
		defer f.Close()
		check(t, f.Punch(part, part))
		check(t, f.Punch(5*part, part))
		clear(want[part : 2*part])

		if got, err := disk.ReadFile(fsys, "a", 9*part); err != nil || !bytes.Equal(got, want) {
			t.Errorf("read %d bytes, not as expected: %v", len(got), err)
		}
		if size, err := f.Allocated(); err != nil || size >= 3*part {
			t.Errorf("the file still takes %d bytes: %v", size, err)
		}
		if next, err := f.NextData(part); err != nil || next < part || next > 2*part {
			t.Errorf("data after the hole is at %d: %v", next, err)
		}
		if _, err := f.NextData(3 * part); err != io.EOF {
			t.Errorf("data after the end: %v", err)
		}
	})
}

func TestAnOpenFileKnowsThatItLostItsName(t *testing.T) {
	for name, lose := range map[string]func(disk.FS) error{
		"removed":  func(fsys disk.FS) error { return fsys.Remove("a") },
		"renamed":  func(fsys disk.FS) error { return fsys.Rename("a", "b") },
		"replaced": func(fsys disk.FS) error { return disk.WriteFile(fsys, "a", nil) },
	} {
		t.Run(name, func(t *testing.T) {
			eachFS(t, func(t *testing.T, fsys disk.FS) {
				f, err := fsys.Create("a")
				check(t, err)
				defer f.Close()
				check(t, f.Linked())
				check(t, lose(fsys))
				if err := f.Linked(); !disk.IsMissing(err) {
					t.Errorf("Linked: %v", err)
				}
			})
		})
	}
}

func TestNoNameLeadsOutOfTheFolder(t *testing.T) {
	outside := t.TempDir()
	inside := filepath.Join(outside, "inside")
	if err := errors.Join(os.Mkdir(inside, 0o755), os.WriteFile(filepath.Join(outside, "secret"), nil, 0o644)); err != nil {
		t.Fatal(err)
	}
	_ = os.Symlink("../secret", filepath.Join(inside, "link")) // Windows may refuse.
	_ = os.Symlink("..", filepath.Join(inside, "up"))
	for _, name := range []string{"../secret", "link", "up/secret", filepath.Join(outside, "secret")} {
		if f, err := disk.Dir(inside).Open(name); err == nil {
			f.Close()
			t.Errorf("%s was opened", name)
		}
	}
}

func TestWriteFileLeavesTheOldOrTheNew(t *testing.T) {
	fsys, rng := disktest.New(), rand.New(rand.NewPCG(1, 1))
	check(t, disk.WriteFile(fsys, "a", []byte("old")))
	fsys.SetHook(func(op disktest.Op) error {
		for range 20 {
			if got, err := disk.ReadFile(fsys.Crash(rng), "a", 9); string(got) != "old" && string(got) != "new" {
				t.Errorf("power lost before a %s leaves %q: %v", op, got, err)
			}
		}
		return nil
	})
	check(t, disk.WriteFile(fsys, "a", []byte("new")))
	if got, err := disk.ReadFile(fsys.Crash(nil), "a", 9); string(got) != "new" {
		t.Errorf("power lost afterwards leaves %q: %v", got, err)
	}
}

func TestTheFakeForgetsWhatWasNotSynced(t *testing.T) {
	fsys := disktest.New()
	f, err := fsys.Create("a")
	check(t, err)
	_, err = f.WriteAt([]byte("data"), 0)
	check(t, err)
	if _, err := fsys.Crash(nil).Open("a"); !disk.IsMissing(err) {
		t.Errorf("an unsynced name survived: %v", err)
	}
	check(t, fsys.Sync())
	if got, err := disk.ReadFile(fsys.Crash(nil), "a", 9); err != nil || len(got) > 0 {
		t.Errorf("unsynced bytes survived: %q, %v", got, err)
	}
}
