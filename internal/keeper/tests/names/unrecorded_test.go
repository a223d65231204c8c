package names_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestARestoreRefusesAnotherVersionThatHasNoRecord(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const nights = 22 // so that the middle one is near neither the first nor the latest
		s := rig.NewSwarm(t)
		night := func(n int) rig.Contents {
			return rig.Contents{"CURRENT": fmt.Sprint(n), fmt.Sprint(n, ".log"): "log", fmt.Sprint("s", n, "/table"): "table"}
		}
		for n := 1; n <= nights; n++ {
			s.Must(mirror(s, t.Context(), nil, nil, folderOf(s, night(n))).err)
		}
		restored := func(arg string) string {
			dir := t.TempDir()
			_, err := restoreOver(s, dir, arg, 0)
			s.Must(err)
			return dir
		}
		withDB := func(dir, from string) string {
			s.Must(os.RemoveAll(filepath.Join(dir, "db")))
			s.Must(os.Rename(filepath.Join(from, "db"), filepath.Join(dir, "db")))
			return dir
		}
		want := func(how, dir, arg string, strip int, want string) {
			t.Helper()
			began := time.Now()
			leftOver, err := restoreOver(s, dir, arg, strip)
			if strings.Join(leftOver, " ") != want || (err == nil) != (want == "") || time.Since(began) > time.Minute {
				t.Errorf("%s: after %v, %q are left over: %v", how, time.Since(began), leftOver, err)
			}
		}
		want("moved", withDB(t.TempDir(), restored("n@2")), "n@1", 0, "db/2.log db/s2/table")
		want("moved into a restore", withDB(restored("n@1"), restored("n")), "n@1", 0, "db/22.log db/s22/table")
		want("no path in common", folderOf(s, rig.Contents{"db/21.log": "log"}), "n", 0, "db/21.log")
		other, stripped := t.TempDir(), t.TempDir()
		s.Write(s.OpenName("h"), rig.Contents{"100/a": "1", "1000/b": "2"})
		_, err := restoreOver(s, other, "h/1000/", 1)
		s.Must(errors.Join(err, os.Rename(filepath.Join(other, "b"), filepath.Join(stripped, "b"))))
		want("from another folder of the name", stripped, "h/100/", 1, "b")
		own := rig.Contents{"CURRENT": "mine", "0.log": "", "notes": "mine", "s2/other": "table", "lost+found/": ""}
		for _, keepers := range []string{"with a keeper", "with none"} {
			want("an earlier release, "+keepers, folderOf(s, inFolder("db/", night(11))), "n@1", 0, "db/11.log db/s11/table")
			want("stripped, "+keepers, folderOf(s, night(11)), "n@22/db/", 1, "11.log s11/table")
			want("changed since, "+keepers, folderOf(s, rig.Contents{"db/CURRENT": "11", "db/11.log": "longer"}), "n@1", 0, "db/11.log")
			want("far from both, and moved into a restore, "+keepers, withDB(restored("n@1"), restored("n@11")), "n@1", 0, "db/11.log db/s11/table")
			dir := folderOf(s, inFolder("db/", own))
			want("the user's own, "+keepers, dir, "n@1", 0, "")
			want("the user's own again, "+keepers, dir, "n@1", 0, "")
			if keepers == "with a keeper" {
				s.StopKeeperOnceHostsHaveTheRoster()
			}
		}
		var mixed error
		copied := withDB(restored("n@1"), folderOf(s, inFolder("db/", night(11))))
		if _, err := restoreOver(s, copied, "n@1", 0); err == nil {
			mixed = errors.New("version 1 was restored beside the files of version 11, which were copied with no marks into a folder that has a record")
		}
		knownbug.Shows(t, "B5150", mixed)
	})
}
