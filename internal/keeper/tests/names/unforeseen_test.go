package names_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestADryRunForetellsARefusalByTheQuota(t *testing.T) {
	files := func(count, size int) rig.Contents {
		all := rig.Contents{}
		for i := range count {
			all[fmt.Sprint(i)] = string(rig.Random(size))
		}
		return all
	}
	for _, how := range []string{"list", "name", "mirror"} {
		simtest.RunNamed(t, how, func(t *testing.T) {
			s := rig.NewSwarm(t)
			name, err := s.Client.OpenName("n")
			s.Must(err)
			put := func(dir, folder string, dry *bulk.DryRun) (err error) {
				var refused error
				job := &bulk.Store{Sink: s.Client, DryRun: dry, Report: func(r bulk.Result) error { refused = errors.Join(refused, r.Err); return nil }}
				switch how {
				case "list":
					job.Run(t.Context(), []string{dir})
				case "name":
					_, err = job.Publish(t.Context(), s.Client, name, folder, []string{dir})
				default:
					_, _, err = job.Mirror(t.Context(), s.Client, name, folder, []string{dir})
				}
				return errors.Join(refused, err)
			}
			large, small, twin := files(1, 900_000), files(10, 100_000), string(rig.Random(600_000))
			for _, c := range []struct {
				folder string
				files  rig.Contents
				room   int64
				fits   bool
			}{
				{"too large", files(1, 600_000), 500_000, false},
				{"too large together", files(3, 600_000), 1_500_000, false},
				{"too many small", files(20, 100_000), 1_500_000, false},
				{"too many rows", files(2000, 0), 50_000, false},
				{"small", small, 1_500_000, true},
				{"small and stored already", small, 600_000, true},
				{"twins", rig.Contents{"a": twin, "b": twin}, 1_150_000, true},
				{"large", large, 1_500_000, true},
				{"large", large, 1, true},
				{"stored already", large, 500_000, true},
			} {
				if how == "list" && c.folder == "too many rows" {
					continue
				}
				before, err := s.Client.Usage(t.Context())
				s.Must(errors.Join(err, s.SetQuota(before.Bytes+c.room)))
				dir := folderOf(s, c.files)
				foretold := put(dir, c.folder, &bulk.DryRun{Tell: func(bulk.Action, string, int64) {}})
				if after, err := s.Client.Usage(t.Context()); err != nil || after.Bytes != before.Bytes {
					t.Errorf("%s: the dry run was charged %d bytes: %v", c.folder, after.Bytes-before.Bytes, err)
				}
				came := put(dir, c.folder, nil)
				for _, err := range []error{foretold, came} {
					if (err == nil) != c.fits || err != nil && client.CodeOf(err) != client.Denied {
						t.Fatalf("%s, with room for %d: the dry run gave %.300v, and the real one %.300v", c.folder, c.room, foretold, came)
					}
				}
			}
		})
	}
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
		for _, dry := range []*bulk.DryRun{{Tell: func(bulk.Action, string, int64) {}}, nil} {
			job := &bulk.Store{Sink: s.Client, DryRun: dry, Report: func(bulk.Result) error { return nil }}
			if _, _, err := job.Mirror(t.Context(), s.Client, s.OpenName("n"), "db", []string{folderOf(s, inFolder("y/", files))}); err != nil {
				t.Errorf("in a dry run %v: %v", dry != nil, err)
			}
		}
	})
}
