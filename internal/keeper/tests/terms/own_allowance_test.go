package terms_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAnOperatorsUsageHasItsAllowanceForTemporaryFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const allowance = 1_100_000
		s := newSwarmForTwins(t)
		_, err := api.SetQuota.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), api.Quota{Operator: s.Operator.ID(), Bytes: allowance, Temporary: true})
		s.Must(err)
		storeTwin(s, rig.File{Data: rig.Random(500_000)}, twinTerm)
		usage, err := s.Client.Usage(t.Context())
		if err != nil || usage.Allowance != allowance || usage.Today < 500_000 || usage.Bytes != 0 {
			t.Errorf("the usage is %+v: %v", usage, err)
		}
		for _, c := range []struct {
			size int
			fits bool
		}{{700_000, false}, {300_000, true}} {
			path := filepath.Join(t.TempDir(), "file")
			s.Must(os.WriteFile(path, rig.Random(c.size), 0o600))
			for _, dry := range []*bulk.DryRun{{Client: s.Client, Tell: func(bulk.Action, string, int64) {}}, nil} {
				var refused error
				job := &bulk.Store{Sink: s.Client, Term: twinTerm, DryRun: dry, Report: func(r bulk.Result) error { refused = r.Err; return nil }}
				if job.Run(t.Context(), []string{path}); (refused == nil) != c.fits || refused != nil && client.CodeOf(refused) != client.Denied {
					t.Errorf("%d bytes, in a dry run %v: %v", c.size, dry != nil, refused)
				}
			}
		}
	})
}
