package bulk

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"
)

// foldingTree writes files into a folder where "DOCS" is another name for "docs", as on a disk that ignores case.
func foldingTree(t *testing.T, files tree) string {
	dir := files.write(t)
	check(t, os.MkdirAll(filepath.Join(dir, "docs"), 0o700))
	check(t, os.Symlink("docs", filepath.Join(dir, "DOCS")))
	for name := range files {
		check(t, os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Unix(1e9, 0)))
	}
	return dir
}

// restoredBy returns the results that are no failures.
func restoredBy(t *testing.T, job *Restore, dir string, items ...Item) (restored []Result) {
	job.Report = func(r Result) {
		if r.Err == nil {
			restored = append(restored, r)
		} else if !strings.Contains(r.Err.Error(), aliasAdvice) {
			t.Errorf("%s: %v", r.Path, r.Err)
		}
	}
	check(t, job.Run(t.Context(), items, dir))
	return restored
}

func TestOnlyOneOfTwoPathsToAFileIsRestored(t *testing.T) {
	for name, c := range map[string]struct {
		before          tree
		second          string
		replace, linked bool
	}{
		"into an empty folder":          {second: "two"},
		"with --replace":                {second: "two", replace: true},
		"with the same content":         {second: "one"},
		"resumed":                       {before: tree{"docs/a": "two"}, second: "two"},
		"resumed with the same content": {before: tree{"docs/a": "one"}, second: "one"},
		"over a third file":             {before: tree{"docs/a": "old"}, second: "two", replace: true},
		"when inodes cannot tell":       {before: tree{"docs/a": "two"}, second: "two", replace: true, linked: true},
	} {
		t.Run(name, func(t *testing.T) {
			dir, m := foldingTree(t, c.before), &memory{}
			if c.linked {
				check(t, os.Link(filepath.Join(dir, "docs/a"), filepath.Join(t.TempDir(), "a")))
			}
			for run := range 2 {
				restored := restoredBy(t, &Restore{Source: m, Replace: c.replace}, dir,
					Item{Path: "docs/a", CID: m.add("one")}, Item{Path: "DOCS/a", CID: m.add(c.second)})
				if got := readTree(t, dir); len(restored) != 1 || len(got) != 1 || cidOf(got["docs/a"]) != restored[0].CID || run > 0 && !restored[0].Had {
					t.Fatalf("run %d reported %+v, and left %q", run, restored, got)
				}
			}
		})
	}
}

func TestFilesThatAreOnlyAlikeAreAllRestored(t *testing.T) {
	dir, m := foldingTree(t, tree{"docs/a": "same", "docs/b": "same", "other/a": "same"}), &memory{}
	check(t, os.Link(filepath.Join(dir, "docs/a"), filepath.Join(dir, "docs/c")))
	var items []Item
	for _, path := range []string{"DOCS/a", "docs/b", "DOCS/c", "other/a", "DOCS/new"} {
		items = append(items, Item{Path: path, CID: m.add("same")})
	}
	if restored := restoredBy(t, &Restore{Source: m}, dir, items...); len(restored) != len(items) || len(readTree(t, dir)) != len(items) {
		t.Errorf("it reported %+v, and left %q", restored, readTree(t, dir))
	}
}

func TestALinkThatOtherPathsLeadThroughIsNotReplaced(t *testing.T) {
	dir, m := foldingTree(t, tree{"docs/a": "one"}), &memory{}
	job := &Restore{Source: m, Replace: true, Report: func(r Result) {
		if (r.Err != nil) != (r.Path == "DOCS") {
			t.Errorf("%s: %v", r.Path, r.Err)
		}
	}}
	check(t, job.Run(t.Context(), []Item{{Path: "DOCS/a", CID: m.add("one")}, {Path: "DOCS", CID: m.add("two")}}, dir))
	wantTree(t, dir, tree{"docs/a": "one"})
}

// The store is shown other listings of the folder: as a disk that numbers each spelling would give it, and without the name.
func TestAStoreRefusesASpellingByWhichItWouldNotKnowItsList(t *testing.T) {
	for _, hidden := range []bool{false, true} {
		dir, err := filepath.EvalSymlinks(tree{"SRC/list": "lines"}.write(t))
		check(t, err)
		src := filepath.Join(dir, "SRC")
		info, err := os.Stat(src)
		check(t, err)
		shown := fstest.MapFS{"src": {Data: make([]byte, info.Size()), ModTime: info.ModTime()}}
		if hidden {
			clear(shown)
		}
		job := &Store{Sink: &memory{}, Remove: true, Report: func(Result) error { return nil }}
		job.folders = newListings(func(folder string) ([]fs.DirEntry, error) {
			if folder == dir {
				return shown.ReadDir(".")
			}
			return os.ReadDir(folder)
		})
		if job.Run(t.Context(), []string{src}); len(readTree(t, dir)) == 0 != hidden {
			t.Errorf("with the name hidden %v, it left %q", hidden, readTree(t, dir))
		}
	}
}
