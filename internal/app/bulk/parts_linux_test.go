package bulk

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARestoreWritesThroughNoOtherNameOfItsPart(t *testing.T) {
	// A restore that is killed as it names a file leaves the part as a hard link to it.
	// Its owner then works on the file, and moves it away as the next restore asks.
	for _, link := range []func(from, to string) error{os.Link, func(from, to string) error { return os.Symlink(filepath.Base(from), to) }} {
		dir, m := tree{"moved away": "never stored"}.write(t), &memory{}
		item := Item{Path: "file", CID: m.add("stored")}
		check(t, link(filepath.Join(dir, "moved away"), filepath.Join(dir, part{name: item.Path, cid: item.CID, resumable: true}.hiddenName())))
		restore(t, m, dir, item)
		wantTree(t, dir, tree{"file": "stored", "moved away": "never stored"})
	}
}

func TestAnInterruptedRestoreOverAReadOnlyFileCanGoOn(t *testing.T) {
	dir, m := tree{"file": "rotten"}.write(t), &memory{reach: 1, failure: context.Canceled}
	item := Item{Path: "file", CID: m.add(strings.Repeat("x", worthResuming))}
	check(t, os.Chmod(filepath.Join(dir, "file"), 0o440))
	modeAfterARun := func(name string) os.FileMode {
		check(t, (&Restore{Source: m, Replace: true, Report: func(Result) {}}).Run(t.Context(), []Item{item}, dir))
		info, err := os.Stat(filepath.Join(dir, name))
		check(t, err)
		return info.Mode()
	}
	// The mode is tested, since root could open the part whatever it is.
	if mode := modeAfterARun(part{name: item.Path, cid: item.CID, resumable: true}.hiddenName()); mode != 0o640 {
		t.Errorf("the part has the mode %v", mode)
	}
	m.failure = nil
	if mode := modeAfterARun("file"); mode != 0o440 {
		t.Errorf("the file has the mode %v", mode)
	}
}

// throughProc returns a path to a folder that leads through /proc, as /proc/PID/root leads into a container.
func throughProc(t *testing.T, dir string) string {
	f, err := os.Open(dir)
	check(t, err)
	t.Cleanup(func() { f.Close() })
	return fmt.Sprintf("/proc/self/fd/%d", f.Fd())
}

func TestSaveReplacesAFileThatIsReachedThroughProc(t *testing.T) {
	dir, m := tree{"out": "old"}.write(t), &memory{}
	_, err := Save(t.Context(), m, m.add("new"), throughProc(t, dir)+"/out", &Progress{})
	check(t, err)
	wantTree(t, dir, tree{"out": "new"})
}

func TestALinkInProcIsNotTakenForThePathThatItShows(t *testing.T) {
	// A container's root shows as "/". Without one, only a deleted folder shows as another.
	dir, m := tree{"gone (deleted)/out": "bystander"}.write(t), &memory{}
	check(t, os.Mkdir(filepath.Join(dir, "gone"), 0o700))
	gone := throughProc(t, filepath.Join(dir, "gone"))
	check(t, os.Remove(filepath.Join(dir, "gone")))
	if _, err := Save(t.Context(), m, m.add("new"), gone+"/out", &Progress{}); err == nil {
		t.Error("a file was saved in a deleted folder")
	}
	restore(t, m, gone, Item{Path: "restored", CID: m.add("new")})
	wantTree(t, dir, tree{"gone (deleted)/out": "bystander"})
}

func TestSaveAppendsToAnOpenFileHoweverItIsNamed(t *testing.T) {
	dir, m := tree{"log": "old"}.write(t), &memory{}
	open, link := throughProc(t, filepath.Join(dir, "log")), filepath.Join(t.TempDir(), "out")
	check(t, os.Symlink(open, link))
	for _, path := range []string{link, strings.Replace(open, "/fd/", "/fd//", 1)} {
		_, err := Save(t.Context(), m, m.add(", new"), path, &Progress{})
		check(t, err)
	}
	wantTree(t, dir, tree{"log": "old, new, new"})
}
