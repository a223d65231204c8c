package names_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5562
func TestTwoRestoresIntoOneFolderDoNotMixTheirVersions(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Must(mirror(s, t.Context(), nil, nil, folderOf(s, rig.Contents{"CURRENT": "1", "1.ldb": string(rig.Random(2 << 20))})).err)
		s.Must(mirror(s, t.Context(), nil, nil, folderOf(s, rig.Contents{"CURRENT": "2"})).err)
		for _, c := range []struct {
			slowInto, quickInto   string
			slowStrip, quickStrip int
			want                  client.Code
		}{{"", "", 0, 0, client.Failed}, {"", "db", 0, 1, client.Busy}, {"db", "", 1, 0, client.Busy}} {
			dir, slowReader := t.TempDir(), s.ClientWith(s.Operator, nil, client.WithRate(100_000))
			name, err := slowReader.OpenName("n@1")
			s.Must(err)
			first, err := name.Snapshot(t.Context())
			s.Must(err)
			slow := make(chan error)
			go func() {
				var failed error
				job := &bulk.Restore{Source: bulk.From(slowReader), Replace: true, Report: func(r bulk.Result) { failed = errors.Join(failed, r.Err) }}
				_, err := (&bulk.NameRestore{Restore: job, Client: slowReader, Version: first, Strip: c.slowStrip, Into: filepath.Join(dir, c.slowInto)}).Run(t.Context())
				slow <- errors.Join(err, failed)
			}()
			time.Sleep(2 * time.Second)
			if _, err := restoreOver(s, filepath.Join(dir, c.quickInto), "n@2", c.quickStrip); client.CodeOf(err) != c.want {
				t.Errorf("%+v: the second restore gave %v", c, err)
			}
			s.Must(<-slow)
			locks, _ := fs.Glob(os.DirFS(filepath.Join(dir, c.slowInto)), "*.lock")
			if current, _ := os.ReadFile(filepath.Join(dir, "db", "CURRENT")); string(current) != "1" || len(locks) > 0 {
				t.Errorf("%+v: CURRENT is %q, and %q are left", c, current, locks)
			}
		}
	})
}

// B5562
func TestARestoreThatHasWaitedDoesNotUndoALaterVersion(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, dir := rig.NewSwarm(t), t.TempDir()
		s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
		s.Write(s.OpenName("n"), rig.Contents{"a": string(rig.Random(1 << 20))})
		slowReader := s.ClientWith(s.Operator, nil, client.WithRate(100_000))
		name, err := slowReader.OpenName("n")
		s.Must(err)
		latest, err := name.Snapshot(t.Context())
		s.Must(err)
		slow := make(chan error)
		go func() {
			job := &bulk.Restore{Source: bulk.From(slowReader), Report: func(bulk.Result) {}}
			_, err := (&bulk.NameRestore{Restore: job, Client: slowReader, Version: latest, Into: dir}).Run(t.Context())
			slow <- err
		}()
		time.Sleep(2 * time.Second)
		if _, err := restoreOver(s, dir, "n@1", 0); err == nil {
			t.Error("the folder went back to version 1")
		}
		s.Must(<-slow)
	})
}

// B5150
func TestAnotherFolderOfTheNameMayLieWithinARestore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, dir := rig.NewSwarm(t), t.TempDir()
		s.Write(s.OpenName("n"), rig.Contents{"state/f": "1", "config/g": "2"})
		_, err := restoreOver(s, filepath.Join(dir, "state"), "n/state/", 1)
		s.Must(err)
		_, err = restoreOver(s, dir, "n/config/", 1)
		s.Must(err)
	})
}
