package bulk

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// memory is a swarm in memory. It refuses to store the text "refused".
type memory struct {
	files   sync.Map
	fetched atomic.Int64
	reach   int64 // with failure: reads fail at this offset
	failure error
}

func cidOf(content string) client.ContentID { return merkle.Sum([]byte(content)) }

func (m *memory) add(content string) client.ContentID {
	m.files.Store(cidOf(content), content)
	return cidOf(content)
}

func (m *memory) PutOpened(ctx context.Context, f *os.File, _ ...client.PutOption) (client.ContentID, int64, error) {
	return m.PutStream(ctx, f)
}

func (m *memory) PutStream(_ context.Context, r io.Reader, _ ...client.PutOption) (client.ContentID, int64, error) {
	data, err := io.ReadAll(r)
	if string(data) == "refused" {
		err = rpc.Errorf(rpc.Busy, "no room")
	}
	if err != nil {
		return client.ContentID{}, 0, err
	}
	return m.add(string(data)), int64(len(data)), nil
}

func (m *memory) Find(_ context.Context, file client.Stored) (File, error) {
	if content, ok := m.files.Load(file.CID); ok {
		return found{m, content.(string)}, nil
	}
	return nil, rpc.Errorf(rpc.NotFound, "never stored")
}

type found struct {
	*memory
	content string
}

func (f found) Size() int64 { return int64(len(f.content)) }

func (f found) CopyRange(_ context.Context, w io.Writer, from, to int64) error {
	if f.failure != nil {
		to = max(from, min(to, f.reach))
	}
	f.fetched.Add(to - from)
	_, err := io.WriteString(w, f.content[from:to])
	return errors.Join(err, f.failure)
}

// tree is the files under a folder, by path.
type tree map[string]string

func (tr tree) write(t *testing.T) string {
	dir := t.TempDir()
	for name, content := range tr {
		path := filepath.Join(dir, name)
		check(t, os.MkdirAll(filepath.Dir(path), 0o700))
		check(t, os.WriteFile(path, []byte(content), 0o600))
	}
	return dir
}

func readTree(t *testing.T, dir string) tree {
	tr := tree{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			data, _ := os.ReadFile(path)
			tr[filepath.ToSlash(path[len(dir)+1:])] = string(data)
		}
		return err
	}))
	return tr
}

func wantTree(t *testing.T, dir string, want tree) {
	t.Helper()
	if got := readTree(t, dir); !maps.Equal(got, want) {
		t.Fatalf("the folder holds %.40q, want %.40q", got, want)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// restore returns the code of each path's result.
func restore(t *testing.T, m *memory, dir string, items ...Item) (codes []string) {
	job := &Restore{Source: m, Report: func(r Result) { codes = append(codes, r.Path+":"+string(client.CodeOf(r.Err))) }}
	check(t, job.Run(t.Context(), items, dir))
	if p := &job.Progress; p.BytesDone.Load() != p.Total() || p.FilesDone.Load() != int64(len(codes)) {
		t.Errorf("progress ended at %d of %d bytes", p.BytesDone.Load(), p.Total())
	}
	slices.Sort(codes)
	return codes
}

func TestFolderComesBackFromEitherFormOfList(t *testing.T) {
	files := tree{"a": "one", "empty": "", "-": "dash", "deep/er/ two  spaces ": "two", "line\nbreak\\n": "three", `back\n`: "four", "{": "five",
		cidOf("").String() + "  like a line": "seven", `{"path":"like JSON`: "eight"}
	dir, m := files.write(t), &memory{}
	if os.WriteFile(filepath.Join(dir, "\xff"), []byte("six"), 0o600) == nil { // Not every system allows the name.
		files["\xff"] = "six"
	}
	check(t, os.WriteFile(filepath.Join(dir, "bad"), []byte("refused"), 0o600))
	check(t, os.Symlink("a", filepath.Join(dir, "link")))
	var plain, inJSON bytes.Buffer
	var skipped []string
	job := &Store{Sink: m, Skipped: func(path string) { skipped = append(skipped, path) }, Report: func(r Result) error {
		if r.Err == nil {
			plain.WriteString(r.Line() + "\n")
		}
		return json.NewEncoder(&inJSON).Encode(r)
	}}
	t.Chdir(dir)
	job.Run(t.Context(), []string{"."})
	if len(skipped) > 0 || !strings.Contains(inJSON.String(), `{"path":"link","code":"failed"`) || !strings.Contains(inJSON.String(), `{"path":"bad","code":"busy","error":"no room"`) {
		t.Fatalf("skipped %v, and listed\n%s", skipped, &inJSON)
	}
	for _, list := range []io.Reader{&plain, &inJSON} {
		list, err := ReadList(list)
		check(t, err)
		into := t.TempDir()
		restore(t, m, into, list.Items...)
		wantTree(t, into, files)
	}
}

// Whatever a crash or a full disk leaves of a line, and whether or not a later
// run writes after it, no file is given a path that is not its own.
func TestACutListNamesNoFileWrongly(t *testing.T) {
	inJSON := func(r Result) string { line, _ := json.Marshal(r); return string(line) }
	first, second, third := Result{Path: "a", CID: cidOf("a")}, Result{Path: "operators.md", CID: cidOf("b")}, Result{Path: "c", CID: cidOf("c")}
	for _, cutLine := range []string{second.Line(), inJSON(second)} {
		for _, later := range []string{"", third.Line() + "\n", inJSON(third) + "\n"} {
			for n := 1; n < len(cutLine); n++ {
				text := first.Line() + "\n" + cutLine[:n] + later
				list, err := ReadList(strings.NewReader(text))
				if err != nil || !slices.Equal(list.Items, []Item{{Path: "a", CID: first.CID}}) || len(list.Bad) != 1 || list.Bad[0].Number != 2 {
					t.Fatalf("%q gave %+v, %v", text, list, err)
				}
			}
		}
	}
}

func TestAListFileTakesLinesOnlyWhereTheyWillBeFound(t *testing.T) {
	dir := tree{"cut": "no list", "ids": "one\n"}.write(t)
	if _, err := OpenListFile(filepath.Join(dir, "cut")); client.CodeOf(err) != client.Usage {
		t.Errorf("a file that does not end as a list does gave %v", err)
	}
	list, err := OpenListFile(filepath.Join(dir, "ids"))
	check(t, err)
	defer list.Close()
	check(t, errors.Join(list.Append("two"), list.Sync()))
	wantTree(t, dir, tree{"cut": "no list", "ids": "one\ntwo\n"})
	if os.Remove(filepath.Join(dir, "ids")) == nil && list.Sync() == nil { // Windows does not let an open file go.
		t.Error("a list that had been deleted was synced")
	}
}

func TestRemoveTakesOnlyWhatIsSafe(t *testing.T) {
	dir := tree{"stored": "a", "refused": "refused", "changed": "b", "unlisted": "c"}.write(t)
	var failed []string
	job := &Store{Sink: &memory{}, Remove: true, Report: func(r Result) error {
		switch path := filepath.Join(dir, r.Path); {
		case r.Err != nil:
			failed = append(failed, r.Path)
		case r.Path == "changed": // and its size and time do not show it
			info, _ := os.Stat(path)
			return errors.Join(os.WriteFile(path, []byte("B"), 0o600), os.Chtimes(path, info.ModTime(), info.ModTime()))
		case r.Path == "unlisted":
			return errors.New("the list's disk is full")
		}
		return nil
	}}
	job.Run(t.Context(), []string{dir})
	wantTree(t, dir, tree{"refused": "refused", "changed": "B", "unlisted": "c"})
	if slices.Sort(failed); !slices.Equal(failed, []string{"changed", "refused"}) {
		t.Fatalf("reported %v as failed", failed)
	}
}

func TestQuietStdinCanBeInterrupted(t *testing.T) {
	stdin, w := io.Pipe()
	defer w.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var got error
	(&Store{Sink: &memory{}, Stdin: stdin, Report: func(r Result) error { got = r.Err; return nil }}).Run(ctx, []string{Stdin})
	if !errors.Is(got, context.Canceled) {
		t.Fatalf("got %v", got)
	}
}

func TestRestoreStaysInItsFolderAndCarriesOn(t *testing.T) {
	outer, m := tree{"into/stale": "old"}.write(t), &memory{}
	into, x, y := filepath.Join(outer, "into"), m.add("x"), m.add("y")
	check(t, os.Symlink(outer, filepath.Join(into, "link")))
	got := restore(t, m, into,
		Item{Path: "../up", CID: x}, Item{Path: "link/through", CID: x}, Item{Path: "/abs/path", CID: x}, Item{Path: "stale", CID: x},
		Item{Path: "missing/file", CID: cidOf("z")}, Item{Path: "twice", CID: x}, Item{Path: "twice", CID: x}, Item{Path: "./twice", CID: y})
	want := []string{"../up:usage", "./twice:", "/abs/path:", "link/through:failed", "missing/file:not_found", "stale:failed", "twice:usage"}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	wantTree(t, outer, tree{"into/abs/path": "x", "into/stale": "old", "into/twice": "y"})
}

func TestRestoreResumes(t *testing.T) {
	const reach = 5 << 20
	big := strings.Repeat("0123456789abcdef", worthResuming/16)
	for name, spoil := range map[string]bool{"after an interruption": false, "after a crash that spoiled the part": true} {
		t.Run(name, func(t *testing.T) {
			dir, m := tree{"done": "done"}.write(t), &memory{reach: reach, failure: context.Canceled}
			items := []Item{{Path: "big", CID: m.add(big)}, {Path: "done", CID: m.add("done")}}
			restore(t, m, dir, items...)
			parts, _ := filepath.Glob(filepath.Join(dir, ".holdfast-*.part"))
			if _, named := readTree(t, dir)["big"]; named || len(parts) != 1 {
				t.Fatalf("the interruption left %v", slices.Collect(maps.Keys(readTree(t, dir))))
			}
			want := int64(len(big))
			if spoil {
				check(t, os.WriteFile(parts[0], make([]byte, reach), 0o600))
				want += reach
			}
			m.failure = nil
			restore(t, m, dir, items...)
			if wantTree(t, dir, tree{"big": big, "done": "done"}); m.fetched.Load() != want {
				t.Fatalf("fetched %d bytes in all, want %d", m.fetched.Load(), want)
			}
		})
	}
}

func TestRestoreResumesAfterAnOutage(t *testing.T) {
	big := strings.Repeat("x", worthResuming+100)
	dir, m := t.TempDir(), &memory{reach: worthResuming, failure: rpc.Errorf(rpc.Unavailable, "too few")}
	item := Item{Path: "big", CID: m.add(big)}
	restore(t, m, dir, item)
	m.failure = nil
	restore(t, m, dir, item)
	if wantTree(t, dir, tree{"big": big}); m.fetched.Load() != int64(len(big)) {
		t.Fatalf("fetched %d bytes of a file of %d", m.fetched.Load(), len(big))
	}
}

// failing is a source in which every look-up fails.
type failing struct {
	err   error
	asked atomic.Int64
}

func (f *failing) Find(context.Context, client.Stored) (File, error) {
	f.asked.Add(1)
	return nil, f.err
}

func TestRestoreGivesUpOnKeepersButNotOnFiles(t *testing.T) {
	items := make([]Item, 10*restoreWidth)
	for i := range items {
		items[i] = Item{Path: strings.Repeat("x", i+1), CID: cidOf("x")}
	}
	for _, err := range []error{client.ErrNoKeeper, rpc.Errorf(rpc.Unavailable, "too few hosts")} {
		source, unavailable := &failing{err: err}, 0
		job := &Restore{Source: source, Report: func(r Result) {
			if client.CodeOf(r.Err) == client.Unavailable {
				unavailable++
			}
		}}
		check(t, job.Run(t.Context(), append(items, Item{Path: "had", CID: cidOf("y")}), tree{"had": "y"}.write(t)))
		asked := int(source.asked.Load())
		if unavailable != len(items) || err == client.ErrNoKeeper && asked >= 2*restoreWidth || err != client.ErrNoKeeper && asked != len(items) {
			t.Errorf("%v: %d of %d were looked up, and %d are unavailable", err, asked, len(items), unavailable)
		}
	}
}

func TestFailedFetchLeavesNothing(t *testing.T) {
	dir, m := tree{"out": "old"}.write(t), &memory{reach: 10}
	cid := m.add(strings.Repeat("x", worthResuming))
	for _, m.failure = range []error{context.Canceled, rpc.Errorf(rpc.Unavailable, "too few")} {
		if _, err := Save(t.Context(), m, cid, filepath.Join(dir, "out"), &Progress{}); !errors.Is(err, m.failure) {
			t.Fatalf("got %v", err)
		}
	}
	check(t, (&Restore{Source: m, Replace: true, Report: func(Result) {}}).Run(t.Context(), []Item{{Path: "out", CID: cid}}, dir))
	wantTree(t, dir, tree{"out": "old"})
}

func TestARestoredFilesNameIsSynced(t *testing.T) {
	dir, m := t.TempDir(), &memory{}
	var synced []string
	defer func(usual func(string) error) { syncFolder = usual }(syncFolder)
	syncFolder = func(path string) error {
		synced = append(synced, path)
		_, err := os.Stat(filepath.Join(dir, "a", "file"))
		return err
	}
	codes := restore(t, m, dir, Item{Path: "a/file", CID: m.add("x")})
	if !slices.Equal(codes, []string{"a/file:"}) || !slices.Equal(synced, []string{filepath.Join(dir, "a"), dir}) {
		t.Errorf("got %q after syncing %q", codes, synced)
	}
}

func FuzzReadList(f *testing.F) {
	r := Result{Path: "a\nb", CID: cidOf("")}
	inJSON, _ := json.Marshal(r)
	f.Add(r.Line() + "\n\n" + string(inJSON) + "\n" + `{"path":"x","code":"busy"}`)
	f.Add("nonsense  path")
	f.Fuzz(func(t *testing.T, list string) {
		read, err := ReadList(strings.NewReader(list))
		if err != nil && client.CodeOf(err) != client.Usage {
			t.Fatalf("a bad list gave %v", err)
		}
		for _, item := range read.Items {
			again, err := parseLine(Result{Path: item.Path, CID: item.CID}.Line())
			if err != nil || again.Path != item.Path || again.CID != item.CID {
				t.Fatalf("%+v came back as %+v, %v", item, again, err)
			}
		}
	})
}
