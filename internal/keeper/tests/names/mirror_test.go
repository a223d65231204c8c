package names_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

const keyFile = "-----BEGIN PRIVATE KEY-----\nMC4CAQAwBQYDK2VwBCIEIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA\n-----END PRIVATE KEY-----\n"

// folderOf returns a new folder with some files. A path that ends in a slash is an empty folder.
func folderOf(s *rig.Swarm, files rig.Contents) string {
	dir := s.TempDir()
	for path, data := range files {
		folder, name := filepath.Split(path)
		if s.Must(os.MkdirAll(filepath.Join(dir, folder), 0o700)); name != "" {
			s.Must(os.WriteFile(filepath.Join(dir, path), []byte(data), 0o600))
		}
	}
	return dir
}

// mirrored is what came of `put --mirror --name n/db`.
type mirrored struct {
	stored, failed, removed []string
	version                 uint64
	err                     error
}

// mirror calls onFailure, unless that is nil, for each file that fails.
func mirror(s *rig.Swarm, ctx context.Context, onFailure func(), exclude []string, dirs ...string) (m mirrored) {
	c := s.ClientOf(s.Operator)
	globs, err := bulk.ParseGlobs(exclude)
	s.Must(err)
	name, err := c.OpenName("n")
	s.Must(err)
	job := &bulk.Store{Sink: c, Exclude: globs, Report: func(r bulk.Result) error {
		if r.Err == nil {
			m.stored = append(m.stored, r.Path)
		} else if m.failed = append(m.failed, r.Path); onFailure != nil {
			onFailure()
		}
		return nil
	}}
	m.removed, m.version, m.err = job.Mirror(ctx, c, name, "db", dirs)
	return m
}

func inFolder(folder string, files rig.Contents) rig.Contents {
	moved := rig.Contents{}
	for path, data := range files {
		moved[folder+path] = data
	}
	return moved
}

func TestAMirrorIsOneVersionWithJustTheFoldersFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, beside := rig.NewSwarm(t), rig.Contents{"db.txt": "1", "dbs/a": "2"}
		s.Write(s.OpenName("n"), beside)
		s.Write(s.OpenName("n"), inFolder("db/", rig.Contents{"same": "3", "changed": "4", "gone": "5", "file": "6", "folder/a": "7", "wal/1": "8"}))
		files := smallFiles(100) // which take two steps
		maps.Copy(files, rig.Contents{"same": "3", "changed": "9", "file/large": string(rig.Random(200_000)), "folder": "10"})
		dir := folderOf(s, files)
		m := mirror(s, t.Context(), nil, nil, dir)
		if m.err != nil || m.version != 3 || len(m.stored) != len(files) || fmt.Sprint(m.removed) != "[db/file db/folder/a db/gone db/wal/1]" {
			t.Errorf("the mirror gave %+v", m)
		}
		maps.Copy(beside, inFolder("db/", files))
		wantContents(s, "n", beside)
		if m := mirror(s, t.Context(), nil, nil, dir); m.err != nil || m.version != 3 || len(m.stored) != len(files) || len(m.removed) > 0 {
			t.Errorf("the second mirror gave %+v", m)
		}
	})
}

func TestAMirrorKeepsThePathsThatAreExcludedOrRefused(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		kept := inFolder("db/", rig.Contents{"a.tmp": "1", "gone.tmp": "2", "cache/deep/a": "3", "key": "4", "link/a": "5", "marker/": ""})
		s.Write(s.OpenName("n"), kept)
		s.Write(s.OpenName("n"), rig.Contents{"db/gone": "6"})
		dir := folderOf(s, rig.Contents{"a.tmp": "changed", "key": keyFile, "new": "7"})
		s.Must(os.Symlink(t.TempDir(), filepath.Join(dir, "link")))
		if m := mirror(s, t.Context(), nil, []string{"*.tmp", "cache/"}, dir); m.err != nil || len(m.failed) != 2 || fmt.Sprint(m.removed) != "[db/gone]" {
			t.Errorf("the mirror gave %+v", m)
		}
		kept["db/new"] = "7"
		wantContents(s, "n", kept)
	})
}

func TestAMirrorOfADoubtfulSourceChangesNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), inFolder("db/", rig.Contents{"a": "1", "gone": "2", "old/deep/a": "3", "x.tmp": "4"})
		s.Write(s.OpenName("n"), files)
		good := func() string { return folderOf(s, rig.Contents{"a": "new", "old/deep/a": "3"}) }
		unmounted, vanishing := folderOf(s, rig.Contents{"a": "new", "old/": ""}), good()
		for i := range 100 { // They are in the step after that of the link.
			s.Must(os.WriteFile(filepath.Join(vanishing, fmt.Sprint("z", i)), rig.Random(100_000), 0o600))
		}
		s.Must(os.Symlink("a", filepath.Join(vanishing, "link")))
		for why, dirs := range map[string][]string{
			"empty":           {folderOf(s, rig.Contents{"lost+found/": ""})},
			"missing":         {filepath.Join(t.TempDir(), "missing")},
			"a file":          {filepath.Join(good(), "a")},
			"all excluded":    {folderOf(s, rig.Contents{"a.tmp": "1"})},
			"all refused":     {folderOf(s, rig.Contents{"key": keyFile})},
			"one of two bare": {good(), t.TempDir()},
			"two that clash":  {good(), good()},
			"half mounted":    {unmounted},
			"a file vanishes": {vanishing},
			"a kept row":      {folderOf(s, rig.Contents{"a": "new", "old": "5"})},
		} {
			vanish := func() { _ = os.Remove(filepath.Join(dirs[0], "z99")) } // Most have none.
			exclude := []string{"*.tmp"}
			if why == "a kept row" {
				exclude = []string{"deep/"}
			}
			if m := mirror(s, t.Context(), vanish, exclude, dirs...); m.err == nil || m.version != 0 || len(m.stored)+len(m.removed) > 0 || s.SnapshotOf("n").Version() != 1 {
				t.Fatalf("%s: the mirror gave %+v", why, m)
			}
		}
	})
}

func TestAMirrorRefusesAGapInItsFolder(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), inFolder("db/", numbered("")))
		loseLeafOf(s, "n", "db/1000")
		if m := mirror(s, t.Context(), nil, nil, folderOf(s, rig.Contents{"0001": "1"})); client.CodeOf(m.err) != client.Unavailable || s.SnapshotOf("n").Version() != 1 {
			t.Errorf("the mirror gave %v", m.err)
		}
	})
}

func TestAMirrorYieldsOnlyToAWriterOfItsOwnFolder(t *testing.T) {
	for key, want := range map[string]rig.Contents{"db/theirs": {"db/gone": "1", "db/theirs": "2"}, "theirs": {"db/new": "3", "theirs": "2"}} {
		simtest.RunNamed(t, key, func(t *testing.T) {
			s := rig.NewSwarm(t)
			s.Write(s.OpenName("n"), rig.Contents{"db/gone": "1"})
			m := mirror(s, t.Context(), func() {
				if _, err := s.Apply(s.OpenName("n"), s.Change(key, "2")); err != nil {
					t.Error(err)
				}
			}, nil, folderOf(s, rig.Contents{"new": "3", "key": keyFile}))
			if errors.Is(m.err, client.ErrConflict) != (key == "db/theirs") {
				t.Errorf("the mirror gave %+v", m)
			}
			wantContents(s, "n", want)
		})
	}
}

func TestAMirrorThatIsCutShortShowsNothingAndIsNotPaidForTwice(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), smallFiles(170) // Two steps, and the start of a third.
		s.Write(s.OpenName("n"), rig.Contents{"db/gone": "1"})
		dir := folderOf(s, files)
		writeFiles(s, dir, rig.Contents{"zkey": keyFile})
		used := func() int64 {
			usage, err := s.Client.Usage(t.Context())
			s.Must(err)
			return usage.Bytes
		}
		ctx, cancel := context.WithCancel(t.Context())
		if m := mirror(s, ctx, cancel, nil, dir); m.err == nil || len(m.stored) > 0 || used() < 8<<20 {
			t.Errorf("with %d bytes used the mirror gave %+v", used(), m)
		}
		wantContents(s, "n", rig.Contents{"db/gone": "1"})
		if m := mirror(s, t.Context(), nil, nil, dir); m.err != nil || m.version != 2 || used() > 20<<20 {
			t.Errorf("with %d bytes used the second gave %v", used(), m.err)
		}
		wantContents(s, "n", inFolder("db/", files))
	})
}

// restoreInPairs restores the name "n", by default two files to a batch. It returns the paths that failed, and what the folder then has.
func restoreInPairs(s *rig.Swarm, ctx context.Context, job *bulk.NameRestore, replace bool) (failed []string, got rig.Contents) {
	job.Restore = &bulk.Restore{Source: bulk.From(s.Client), Replace: replace, Report: func(r bulk.Result) {
		if r.Err != nil {
			failed = append(failed, r.Path)
		}
	}}
	job.Client, job.Version, job.Batch, job.Into, job.Moved = s.ClientOf(s.Operator), s.SnapshotOf("n"), cmp.Or(job.Batch, 2), cmp.Or(job.Into, s.TempDir()), func(bulk.Moved) {}
	gaps, err := job.Run(ctx)
	s.Must(errors.Join(gaps.Err(), err))
	got = rig.Contents{}
	s.Must(fs.WalkDir(os.DirFS(job.Into), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			data, err := os.ReadFile(filepath.Join(job.Into, path))
			got[path] = string(data)
			return err
		}
		return err
	}))
	slices.Sort(failed)
	return failed, got
}

func TestARestoreInBatchesKeepsAFileWithTheFolderOfItsPath(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"0": "1", "a": "2", "a-1": "3", "a.2": "4", "b": "6"})
		s.Write(s.OpenName("n"), rig.Contents{"a/x": "5"})
		want := rig.Contents{"0": "1", "a.~1~": "2", "a-1": "3", "a.2": "4", "a/x": "5", "b": "6"}
		if failed, got := restoreInPairs(s, t.Context(), &bulk.NameRestore{}, true); len(failed) > 0 || !maps.Equal(got, want) {
			t.Errorf("%q failed, and the folder has %q", failed, got)
		}
	})
}

func TestAFileAboveTheFoldersThatStripLeavesOutFailsAlone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a/x": "1", "a/y": "3", "top": "5"})
		for _, replace := range []bool{false, true} {
			failed, got := restoreInPairs(s, t.Context(), &bulk.NameRestore{Strip: 1}, replace)
			if strings.Join(failed, " ") != "top" || !maps.Equal(got, rig.Contents{"x": "1", "y": "3"}) {
				t.Errorf("%q failed, and the folder has %q", failed, got)
			}
		}
	})
}

// hideLeafOf loses a leaf of the name "n", and stores it again while a restore waits for it.
func hideLeafOf(s *rig.Swarm, key string) (await func()) {
	nodes := nodesAbove(s, "n", key)
	var leaf bytes.Buffer
	_, err := bulk.Copy(s.Context(), bulk.From(s.Client), nodes[len(nodes)-1].CID, &leaf, &bulk.Progress{})
	s.Must(err)
	loseLeafOf(s, "n", key)
	stored := make(chan error, 1)
	time.AfterFunc(time.Minute, func() {
		_, _, err := s.Client.PutStream(s.Context(), &leaf)
		stored <- err
	})
	return func() { s.Must(<-stored) }
}

func TestAFileFromAGapThatClosesNeverReplacesAnotherUnseen(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), numbered("a/")
		files["b/1000"] = "other"
		s.Write(s.OpenName("n"), files)
		defer hideLeafOf(s, "a/1000")()
		job := &bulk.NameRestore{Batch: len(files), Into: folderOf(s, rig.Contents{"a/": ""})}
		s.Must(os.Symlink("a", filepath.Join(job.Into, "b")))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		if failed, got := restoreInPairs(s, ctx, job, true); strings.Join(failed, " ") != "b/1000" || got["a/1000"] != "1000" || len(got) != len(files)-1 {
			t.Errorf("%q failed, and a/1000 has %q, among %d files", failed, got["a/1000"], len(got))
		}
	})
}

func TestAFolderFromAGapThatClosesIsNotMergedByStrip(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), numbered("b/")
		files["a/1000"] = "other"
		s.Write(s.OpenName("n"), files)
		defer hideLeafOf(s, "a/1000")()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		var failed []string
		job := &bulk.NameRestore{Client: s.ClientOf(s.Operator), Version: s.SnapshotOf("n"), Strip: 1, Into: t.TempDir()}
		job.Restore = &bulk.Restore{Source: bulk.From(s.Client), Replace: true, Report: func(r bulk.Result) {
			if r.Err != nil {
				failed = append(failed, r.Path)
			}
		}}
		_, err := job.Run(ctx)
		if got, _ := os.ReadFile(filepath.Join(job.Into, "1000")); strings.Join(failed, " ") != "a/1000" || string(got) != "1000" {
			t.Errorf("%q failed, and 1000 has %q: %v", failed, got, err)
		}
	})
}

func TestALostFileHoldsUpNoLaterBatchOfARestore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), rig.Contents{"b": "1", "c": "2", "d": "3", "e": "4", "head": ""}
		writeAndLose(s, s.Change("a", "lost"))
		s.Write(s.OpenName("n"), files)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if failed, got := restoreInPairs(s, ctx, &bulk.NameRestore{}, false); fmt.Sprint(failed) != "[a]" || !maps.Equal(got, files) || ctx.Err() == nil {
			t.Errorf("%q failed, and the folder has %q", failed, got)
		}
	})
}

func TestAMirrorOfAnEmptySourceMakesNoName(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for _, files := range []rig.Contents{{}, {"key": keyFile}, {"a.tmp": "1"}} {
			if m := mirror(s, t.Context(), nil, []string{"*.tmp"}, folderOf(s, files)); client.CodeOf(m.err) != client.Usage || m.version != 0 {
				t.Errorf("with %d files the mirror gave %+v", len(files), m)
			}
		}
	})
}
