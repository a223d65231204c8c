//go:build unix

package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// store returns the lines of the files that were stored, and the paths of those that failed.
func store(t *testing.T, job *Store, paths ...string) (items []Item, failed []string) {
	job.Skipped = func(string) {}
	job.Report = func(r Result) error {
		if r.Err != nil {
			failed = append(failed, r.Path)
		} else {
			items = append(items, Item{Path: r.Path, CID: r.CID})
		}
		return nil
	}
	job.Run(t.Context(), paths)
	slices.Sort(failed)
	return items, failed
}

// meddling is a source that does something else while it serves a file.
type meddling struct {
	found
	meanwhile func()
}

func (m meddling) Find(context.Context, client.Stored) (File, error) { return m, nil }

func (m meddling) CopyRange(ctx context.Context, w io.Writer, from, to int64) error {
	m.meanwhile()
	return m.found.CopyRange(ctx, w, from, to)
}

func TestRestoreReplacesNothing(t *testing.T) {
	dir := tree{"before": "February"}.write(t)
	check(t, os.Symlink("before", filepath.Join(dir, "link")))
	source := meddling{found{&memory{}, "January"}, func() { _ = os.WriteFile(filepath.Join(dir, "during"), []byte("March"), 0o600) }}
	for _, name := range []string{"during", "before", "link"} {
		job := &Restore{Source: source, Report: func(r Result) {
			if r.Err == nil {
				t.Errorf("%s was restored", r.Path)
			}
		}}
		check(t, job.Run(t.Context(), []Item{{Path: name, CID: cidOf("January")}}, dir))
	}
	wantTree(t, dir, tree{"before": "February", "during": "March"})
}

func TestAPathThroughALinkNamesWhatTheSystemSays(t *testing.T) {
	dir, m := tree{"real/blocks/sub/wanted": "a", "real/bin/x": "b", "other/blocks/sub/bystander": "c", "other/out": "d"}.write(t), &memory{}
	check(t, os.Symlink("../real/bin", filepath.Join(dir, "other/current")))
	store(t, &Store{Sink: m, Remove: true}, dir+"/other/current/../blocks")
	_, err := Save(t.Context(), m, m.add("e"), dir+"/other/current/../out", &Progress{})
	check(t, err)
	wantTree(t, dir, tree{"real/bin/x": "b", "real/out": "e", "other/blocks/sub/bystander": "c", "other/out": "d"})
}

// watched is a context that calls look whenever it is asked if it has ended.
type watched struct {
	context.Context
	look func()
}

func (w watched) Err() error { w.look(); return nil }

func TestRemoveLeavesAFileThatIsReplacedAtAnyStep(t *testing.T) {
	for step := 1; ; step++ {
		dir, looks := tree{"file": "stored", "next": "never stored"}.write(t), 0
		path := filepath.Join(dir, "file")
		_ = remove(watched{t.Context(), func() {
			if looks++; looks == step {
				check(t, os.Rename(filepath.Join(dir, "next"), path))
			}
		}}, upload{path: path}, cidOf("stored"))
		if looks < step {
			wantTree(t, dir, tree{"next": "never stored"})
			return
		}
		wantTree(t, dir, tree{"file": "never stored"})
	}
}

func TestSaveKeepsTheModeOfTheFileThatItReplaces(t *testing.T) {
	path, m := filepath.Join(tree{"secret": "old"}.write(t), "secret"), &memory{}
	_, err := Save(t.Context(), m, m.add("new"), path, &Progress{})
	check(t, err)
	if info, _ := os.Stat(path); info.Mode() != 0o600 {
		t.Errorf("the mode became %v", info.Mode())
	}
}

func TestSaveAppendsToAnOpenDescriptor(t *testing.T) {
	dir, m := tree{"all": "earlier "}.write(t), &memory{}
	f, err := os.OpenFile(filepath.Join(dir, "all"), os.O_WRONLY|os.O_APPEND, 0)
	check(t, err)
	defer f.Close()
	_, err = Save(t.Context(), m, m.add("new"), "/dev/fd/"+strconv.Itoa(int(f.Fd())), &Progress{})
	check(t, err)
	wantTree(t, dir, tree{"all": "earlier new"})
}

func TestALinkInAFolderIsAFailure(t *testing.T) {
	dir := tree{"history/1": "one", "elsewhere/2": "two"}.write(t)
	check(t, os.Symlink("../elsewhere", filepath.Join(dir, "history/ancient")))
	if items, failed := store(t, &Store{Sink: &memory{}}, filepath.Join(dir, "history")); len(items) != 1 || !slices.Equal(failed, []string{"ancient"}) {
		t.Errorf("stored %v, and failed %v", items, failed)
	}
}

func TestWhatAStoreListsCanBeRestored(t *testing.T) {
	for _, paths := range [][]string{{"../a/x", "../bin/../b/x/y"}, {"../a", "../b"}, {"../b", "../a"}} {
		dir, m := tree{"a/x": "a file", "b/x/y": "a file in a folder of that name", "bin/z": ""}.write(t), &memory{}
		t.Chdir(filepath.Join(dir, "bin"))
		items, failed := store(t, &Store{Sink: m}, paths...)
		if len(items) == 0 || len(items)+len(failed) != 2 {
			t.Errorf("%q: stored %v, and failed %v", paths, items, failed)
		}
		for _, outcome := range restore(t, m, t.TempDir(), items...) {
			if !strings.HasSuffix(outcome, ":") {
				t.Errorf("%q: the restore gave %s", paths, outcome)
			}
		}
	}
}

func TestABadLineOfAnyKindSpoilsNoOther(t *testing.T) {
	good := Result{Path: "a", CID: cidOf("a")}.Line() + "\n"
	for _, bad := range []string{strings.Repeat("\x00", 3*maxLine) + good, `{"code":"failed","error":"interrupted"}` + "\n"} {
		list, err := ReadList(strings.NewReader(good + bad + good))
		if err != nil || len(list.Items) != 2 || len(list.Bad) != 1 || list.Bad[0].Number != 2 {
			t.Errorf("%.20q gave %+v, %v", bad, list, err)
		}
	}
}

func TestAQuietPipeCanBeInterrupted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	check(t, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	got := make(chan error)
	go (&Store{Sink: &memory{}, Report: func(r Result) error { got <- r.Err; return nil }}).Run(ctx, []string{path})
	select {
	case err := <-got:
		if !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
	case <-time.After(time.Minute):
		t.Error("it still waits for the pipe")
	}
}

func TestARestoreTakesUpThePartsOfOneThatWasKilled(t *testing.T) {
	dir, m := t.TempDir(), &memory{}
	item, left := Item{Path: "small", CID: m.add("small")}, tree{}
	job := &Restore{Source: meddling{found{m, "small"}, func() { left = readTree(t, dir) }}, Report: func(Result) {}}
	check(t, job.Run(t.Context(), []Item{item}, dir))
	dir = left.write(t) // as it was in mid-fetch
	restore(t, m, dir, item)
	wantTree(t, dir, tree{"small": "small"})
}

// sinkFunc does something else before it stores a file.
type sinkFunc struct {
	*memory
	before func(path string)
}

func (s sinkFunc) PutOpened(ctx context.Context, f *os.File, opts ...client.PutOption) (client.ContentID, int64, error) {
	s.before(f.Name())
	return s.memory.PutOpened(ctx, f, opts...)
}

func TestAFileThatChangesWhileItWaitsForItsTurnIsNotRemoved(t *testing.T) {
	dir := tree{"block": "old"}.write(t)
	check(t, os.Chtimes(filepath.Join(dir, "block"), time.Time{}, time.Unix(1e9, 0)))
	writer := sinkFunc{&memory{}, func(path string) { _ = os.WriteFile(path, []byte("old, and half of the new"), 0o600) }}
	if _, failed := store(t, &Store{Sink: writer, Remove: true, MinAge: time.Hour}, dir); len(failed) != 1 {
		t.Errorf("failed %v", failed)
	}
	wantTree(t, dir, tree{"block": "old, and half of the new"})
}

func TestEachHardLinkIsRemovedOnce(t *testing.T) {
	dir := tree{"a/x": "one", "b/y": "two"}.write(t)
	t.Chdir(dir)
	check(t, os.Link("a/x", "b/x"))
	if items, failed := store(t, &Store{Sink: &memory{}, Remove: true}, "a", "b", "./b/"); len(items) != 3 || len(failed) != 0 {
		t.Errorf("stored %v, and failed %v", items, failed)
	}
	wantTree(t, dir, tree{})
}

func TestARestoreClearsThePartOfAFileThatItHasAlready(t *testing.T) {
	dir, m := tree{"block": "whole"}.write(t), &memory{}
	hidden := part{name: "block", cid: cidOf("whole"), resumable: true}.hiddenName()
	check(t, os.Link(filepath.Join(dir, "block"), filepath.Join(dir, hidden)))
	restore(t, m, dir, Item{Path: "block", CID: cidOf("whole")})
	wantTree(t, dir, tree{"block": "whole"})
}

// B1523
func TestRemoveFinishesWhatAKilledRunSetAside(t *testing.T) {
	afterAKill := func(name string) error {
		dir := tree{name: "a"}.write(t)
		root, err := os.OpenRoot(dir)
		check(t, err)
		defer root.Close()
		_, err = setAside(root, name)
		check(t, err)
		items, failed := store(t, &Store{Sink: &memory{}, Remove: true}, dir)
		if wantTree(t, dir, tree{}); len(items) != 1 || items[0].Path != name || len(failed) > 0 {
			return fmt.Errorf("stored %v, and failed %v", items, failed)
		} else if left, err := os.ReadDir(dir); len(left) > 0 || err != nil {
			return fmt.Errorf("the folder still has %v (%v)", left, err)
		}
		return nil
	}
	check(t, afterAKill("a b.xdr"))
	check(t, afterAKill(strings.Repeat("a", 220)))
}

func TestRemoveFinishesANamedFileThatAKilledRunSetAside(t *testing.T) {
	for named, left := range map[string]tree{"a": {"b": "b"}, "b": {"a": "a"}} { // The second is what a shell makes of folder/*.
		dir := tree{"a": "a", "b": "b"}.write(t)
		root, err := os.OpenRoot(dir)
		check(t, err)
		defer root.Close()
		_, err = setAside(root, "a")
		check(t, err)
		if _, failed := store(t, &Store{Sink: &memory{}, Remove: true}, filepath.Join(dir, named)); len(failed) > 0 {
			t.Errorf("it failed %v", failed)
		}
		wantTree(t, dir, left)
	}
}
