package names_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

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

func TestADryRunPassesARenamingThatFits(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), rig.Contents{}
		for i := range 10 {
			files[fmt.Sprint(i)] = string(rig.Random(100_000))
		}
		s.Must(mirror(s, t.Context(), nil, nil, folderOf(s, inFolder("x/", files))).err)
		usage, err := s.Client.Usage(t.Context())
		s.Must(errors.Join(err, s.SetQuota(usage.Bytes+600_000)))
		for _, dry := range []*bulk.DryRun{{Client: s.Client, Tell: func(bulk.Action, string, int64) {}}, nil} {
			job := &bulk.Store{Sink: s.Client, DryRun: dry, Report: func(bulk.Result) error { return nil }}
			if _, _, err := job.Mirror(t.Context(), s.Client, s.OpenName("n"), "db", []string{folderOf(s, inFolder("y/", files))}); err != nil {
				t.Errorf("in a dry run %v: %v", dry != nil, err)
			}
		}
	})
}
