package bulk

import (
	"os"
	"path/filepath"
	"testing"
)

func TestRemoveLeavesAFileThatIsOpenForWriting(t *testing.T) {
	dir := tree{"open": "a", "opened late": "b", "read": "c"}.write(t)
	open := func(name string, flag int) {
		f, err := os.OpenFile(filepath.Join(dir, name), flag, 0)
		if err != nil {
			t.Error(err)
		}
		t.Cleanup(func() { f.Close() })
	}
	open("open", os.O_WRONLY|os.O_APPEND)
	open("read", os.O_RDONLY)
	failed := map[string]bool{}
	job := &Store{Sink: &memory{}, Remove: true, Report: func(r Result) error {
		if failed[r.Path] = r.Err != nil; r.Path == "opened late" && r.Err == nil {
			open(r.Path, os.O_RDWR)
		}
		return nil
	}}
	job.Run(t.Context(), []string{dir})
	wantTree(t, dir, tree{"open": "a", "opened late": "b"})
	if !failed["open"] || !failed["opened late"] || failed["read"] {
		t.Errorf("failed: %v", failed)
	}
}

func TestAWriterIsFoundWithoutALease(t *testing.T) {
	path := filepath.Join(tree{"file": "a"}.write(t), "file")
	reader, err := os.Open(path)
	check(t, err)
	defer reader.Close()
	if hasWriter(reader) {
		t.Error("a reader was taken for a writer")
	}
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	defer writer.Close()
	if !hasWriter(reader) {
		t.Error("the writer was not found")
	}
}

func TestAnotherUsersWritersCannotBeRuledOut(t *testing.T) {
	f, err := os.Open(filepath.Join(tree{"file": "a"}.write(t), "file"))
	check(t, err)
	defer f.Close()
	if seesWriters(f, os.Geteuid()+1) || !seesWriters(f, os.Geteuid()) {
		t.Error("only a file's owner, and root, see its writers")
	}
}
