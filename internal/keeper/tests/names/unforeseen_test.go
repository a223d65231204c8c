package names_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestARestoreRefusesAnotherVersionThatHasNoRecord(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, first := rig.NewSwarm(t), t.TempDir()
		nights := []rig.Contents{{"CURRENT": "1", "1.log": "a"}, {"CURRENT": "2", "2.log": "b"}}
		for _, night := range nights {
			s.Must(mirror(s, t.Context(), nil, nil, folderOf(s, night)).err)
		}
		_, err := restoreOver(s, first, "n@2", 0)
		s.Must(err)
		moved := t.TempDir()
		s.Must(os.Rename(filepath.Join(first, "db"), filepath.Join(moved, "db")))
		for how, dir := range map[string]string{"moved": moved, "filled as by an earlier release": folderOf(s, inFolder("db/", nights[1]))} {
			var mixed error
			_, refusal := restoreOver(s, dir, "n@1", 0)
			if _, gone := os.Stat(filepath.Join(dir, "db/2.log")); refusal == nil && gone == nil {
				mixed = errors.New("version 1 was restored beside a file of version 2, in a folder that was " + how)
			}
			knownbug.Shows(t, "B5150", mixed)
		}
	})
}

func TestADryRunForetellsARefusalByTheQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		dir, name := folderOf(s, rig.Contents{"large": string(rig.Random(600_000))}), s.OpenName("n")
		s.Must(s.SetQuota(500_000))
		put := func(dry *bulk.DryRun) error {
			var refused error
			job := &bulk.Store{Sink: s.Client, DryRun: dry, Report: func(r bulk.Result) error { refused = errors.Join(refused, r.Err); return nil }}
			_, _, err := job.Mirror(t.Context(), s.Client, name, "db", []string{dir})
			return errors.Join(refused, err)
		}
		var told []bulk.Action
		foretold := put(&bulk.DryRun{Client: s.Client, Tell: func(a bulk.Action, _ string, _ int64) { told = append(told, a) }})
		if err := put(nil); client.CodeOf(err) != client.Denied {
			t.Fatalf("the real run gave %v", err)
		}
		var broken error
		if foretold == nil && len(told) == 1 && told[0] == bulk.WouldStore {
			broken = errors.New("the dry run would store a file that the quota refuses")
		}
		knownbug.Shows(t, "B5155", broken)
	})
}
