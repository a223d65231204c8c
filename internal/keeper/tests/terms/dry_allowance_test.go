package terms_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5155
func TestADryRunForetellsARefusalByTheAllowance(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, path := newSwarmForTwins(t), filepath.Join(t.TempDir(), "a")
		_, err := api.SetQuota.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), api.Quota{Operator: s.Operator.ID(), Bytes: 800_000, Temporary: true})
		s.Must(errors.Join(err, os.WriteFile(path, rig.Random(500_000), 0o600)))
		want := func(when string, code client.Code) {
			for _, dry := range []*bulk.DryRun{{Tell: func(bulk.Action, string, int64) {}}, nil} {
				var err error
				(&bulk.Store{Sink: s.Client, Term: twinTerm, DryRun: dry, Report: func(r bulk.Result) error { err = r.Err; return nil }}).Run(t.Context(), []string{path})
				if client.CodeOf(err) != code {
					t.Errorf("%s, in a dry run %v: %v", when, dry != nil, err)
				}
			}
		}
		want("at first", "")
		want("again at once", "")
		time.Sleep(twinTerm.Duration() / 4)
		want("once that copy has less than a term left", client.Denied)
	})
}
