package names_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAMirrorOfAFolderThatChangesMakesNoVersion(t *testing.T) {
	for name, change := range map[string]func(dir string) error{
		"a file is added":            func(dir string) error { return os.WriteFile(filepath.Join(dir, "new/table"), nil, 0o600) },
		"one that was read is gone":  func(dir string) error { return os.Remove(filepath.Join(dir, "0")) },
		"one that was read is later": func(dir string) error { return os.Chtimes(filepath.Join(dir, "0"), time.Time{}, time.Unix(1, 0)) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, files := rig.NewSwarm(t), smallFiles(100) // which take two steps
			s.Write(s.OpenName("n"), rig.Contents{"db/gone": "1"})
			files["new/"], files["zkey"] = "", keyFile
			dir := folderOf(s, files)
			m := mirror(s, t.Context(), func() { s.Must(change(dir)) }, nil, dir)
			if m.err == nil || !strings.Contains(m.err.Error(), "changed during") || s.SnapshotOf("n").Version() != 1 {
				t.Errorf("the mirror gave %v", m.err)
			}
		})
	}
}

// restoreOver is `get --name NAME/PREFIX --replace`. It returns the files that it names as left over.
func restoreOver(s *rig.Swarm, dir, arg string, strip int) (leftOver []string, _ error) {
	name, prefix, _ := strings.Cut(arg, "/")
	label, _, _ := strings.Cut(name, "@")
	reader := s.NewReader(s.Hosts...)
	opened, err := reader.OpenName(s.OpenName(label).String() + name[len(label):])
	s.Must(err)
	version, err := opened.Snapshot(s.Context())
	s.Must(err)
	job := &bulk.NameRestore{
		Restore: &bulk.Restore{Source: bulk.From(reader), Replace: true, Report: func(r bulk.Result) { s.Must(r.Err) }},
		Client:  reader, Version: version, Prefix: prefix, Strip: strip, Into: dir,
		Moved:    func(bulk.Moved) {},
		LeftOver: func(path string) { leftOver = append(leftOver, path) },
	}
	_, err = job.Run(s.Context())
	return leftOver, err
}

func TestARestoreRefusesAFolderWithFilesOfAnotherVersion(t *testing.T) {
	for name, own := range map[string]rig.Contents{"in an attribute": {"db/notes": "mine"}, "in a file": {"db/notes": "mine", ".holdfast-restored": ""}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarm(t)
			for _, night := range []rig.Contents{{"CURRENT": "1", "1.log": "a"}, {"CURRENT": "2", "2.log": "b", "sub/2.ldb": "c"}} {
				s.Must(mirror(s, t.Context(), nil, nil, folderOf(s, night)).err)
			}
			s.Write(s.OpenName("n"), rig.Contents{"db2/CURRENT": "3"})
			s.Write(s.OpenName("other"), rig.Contents{"db/theirs": "4"})
			dir := folderOf(s, own)
			want := func(arg string, strip int, leftOver, current string) {
				t.Helper()
				got, err := restoreOver(s, dir, arg, strip)
				has, _ := os.ReadFile(filepath.Join(dir, []string{"db/CURRENT", "CURRENT"}[strip]))
				if strings.Join(got, " ") != leftOver || (err == nil) != (leftOver == "") || string(has) != current {
					t.Errorf("%s: CURRENT is %q, and %q are left over: %v", arg, has, got, err)
				}
			}
			want("other", 0, "", "")
			want("n", 0, "", "2")
			s.StopKeeperOnceHostsHaveTheRoster()
			want("n@1/db/", 0, "db/2.log db/sub/2.ldb", "2")
			s.Must(os.RemoveAll(filepath.Join(dir, "db/sub")))
			s.Must(os.Remove(filepath.Join(dir, "db/2.log")))
			want("n@1/db/", 0, "", "1")
			want("n@1", 0, "db2/CURRENT", "1")
			want("n@2/db/CURRENT", 0, "", "2")
			want("n@2/db/", 0, "db/1.log", "2")

			dir = t.TempDir()
			want("n@3/db/", 1, "", "2")
			want("n@3/db2/", 1, "2.log sub/2.ldb", "2")
		})
	}
}

func TestStripMergesNoFolders(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, dir := rig.NewSwarm(t), t.TempDir()
		s.Write(s.OpenName("n"), rig.Contents{"100/a": "1", "1000/b": "2"})
		for _, arg := range []string{"n", "n/100"} {
			_, err := restoreOver(s, dir, arg, 1)
			if entries, _ := os.ReadDir(dir); client.CodeOf(err) != client.Usage || len(entries) > 0 {
				t.Errorf("%s wrote %v: %v", arg, entries, err)
			}
		}
		_, err := restoreOver(s, dir, "n/100/", 1)
		if entries, _ := os.ReadDir(dir); err != nil || fmt.Sprint(entries) != "[- a]" {
			t.Errorf("one folder wrote %v: %v", entries, err)
		}
	})
}

func TestARestoreSeesAnotherVersionThatWasRestoredAboveBelowOrThroughALink(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for _, night := range []rig.Contents{{"1.log": "a"}, {"2.log": "b"}} {
			s.Must(mirror(s, t.Context(), nil, nil, folderOf(s, night)).err)
		}
		restore := func(dir, version, into string) string {
			arg, strip := "n@"+version, 0
			if into == "db" {
				arg, strip = arg+"/db/", 1
			}
			leftOver, err := restoreOver(s, filepath.Join(dir, into), arg, strip)
			if (err == nil) != (len(leftOver) == 0) {
				t.Errorf("%q are left over: %v", leftOver, err)
			}
			return strings.Join(leftOver, " ")
		}
		linked := folderOf(s, rig.Contents{"disk/db/": ""})
		s.Must(os.Symlink("disk/db", filepath.Join(linked, "db")))
		for _, c := range []struct{ dir, first, second, want string }{
			{t.TempDir(), ".", "db", "2.log"}, {t.TempDir(), "db", ".", "db/2.log"}, {linked, ".", ".", "db/2.log"}, {linked, ".", "db", "2.log"},
			{t.TempDir(), "backup", ".", ""}, {t.TempDir(), ".", "backup", ""},
		} {
			if got := restore(c.dir, "2", c.first) + restore(c.dir, "1", c.second); got != c.want {
				t.Errorf("into %s and then %s, %q is left over", c.first, c.second, got)
			}
		}
	})
}
